package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// Blocks come more often than once in a delay, so each shortcut overtakes the certified batches of the block before it.
func TestShortcutsWorkAgainAfterSomeWereLost(t *testing.T) {
	w := newWorld(t)
	w.delay = 40 * ms
	w.tamper = func(_, _ *validator, message proto.Message) bool {
		relayed, _ := message.(*relaypb.Message)
		return relayed.GetShare() == nil
	}
	w.cash.load(3*time.Second, "fx put")
	w.tamper = nil
	w.cash.load(time.Second, "fx put")
	id := w.cash.seat(0).submit("alice", "fx put")
	w.cash.load(time.Second, "fx put")
	outcome := w.cash.outcomes[id]
	if took := time.Duration(outcome.GetDecidedMs()-outcome.GetStartedMs()) * ms; outcome == nil || took > 9*w.delay {
		t.Errorf("two crossings took %v", took)
	}
}
