package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestALeaseEndsOnTimeThoughTheTreeCameLate(t *testing.T) {
	const stepMs = 400
	slow, read := strings.Repeat("call d [ ] ", 15), "call b [ get rate ]"
	for where, script := range map[string]string{
		"at the root": slow + read, "at the caller": "call c [ " + slow + read + " ]",
		"above the caller": slow + "call c [ " + read + " ]",
	} {
		w := newWorld(t, "", nil)
		w.runIn(limits.Format)
		w.restarts = true
		w.greet(10) // Or else b would find out that it is cut off before the tree came.
		locked := func() bool {
			return slices.ContainsFunc(w.holds(), func(hold string) bool { return strings.HasPrefix(hold, "b:") })
		}
		w.submit(w.fresh("t", "a", script))
		leaseEnd := w.nowMs + limits.DefaultDeadlineMs + limits.LeaseGraceMs
		// Each step carries one call to d and its result, and the root is cut off once the tree has reached b.
		for w.cut["b>a"], w.cut["b>c"] = true, true; !locked() && w.nowMs < leaseEnd; {
			w.nowMs += stepMs
			for _, l := range w.ledgers {
				w.block(l, &wire.Payload{})
			}
			for _, link := range []string{"ad", "cd", "da", "dc", "ac", "ca", "ab", "cb"} {
				w.deliver(w.ledger(link), w.ledger(link[1:]))
			}
		}
		w.cut["a>b"] = true
		if w.pass(leaseEnd - limits.TickMs - w.nowMs); !locked() {
			t.Errorf("slow %s: the lock was gone before its lease had ended", where)
		}
		if w.pass(3 * limits.TickMs); locked() {
			t.Errorf("slow %s: the lock has outlived its lease", where)
		}
	}
}
