package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w idWorld) keys(prefix string) (count int) {
	for key := range w.ledger("a").Store {
		if strings.HasPrefix(key, prefix) {
			count++
		}
	}
	return count
}

func TestMemosSharePagesAndLeaveOnlyStubs(t *testing.T) {
	const ids = 300
	w := newIDWorld(t)
	call := func(n int) *wire.Call {
		call := w.payment(fmt.Sprint("id", n))
		call.Args, call.ExpiresMs = []byte("add f 1"), call.ExpiresMs+int64(n%2)*1000
		return call
	}
	block := new(wire.Payload)
	for n := range 2 * ids { // The repeats find their memos on pages that are written, and on those that are still open.
		block.Calls = append(block.Calls, testbed.SignCall(call(n%ids), 1))
	}
	w.block(w.ledger("a"), block)
	if pages := w.keys("#p/"); pages < 4 || pages > ids/20 {
		t.Errorf("%d memos take %d pages", ids, pages)
	}
	for n := range ids {
		if got := w.ask("alice", call(n).Id); got.Id != call(n).Id || got.Brief || got.Status != wire.Status_STATUS_COMMITTED {
			t.Fatalf("%s has the outcome %v", call(n).Id, got)
		}
	}
	w.idle(10_000)
	if w.keys("#o/") != ids || w.idBytes() > ids*limits.StubBytes || w.keys("#p/")+w.keys("#x/")+w.keys("#i/") > 0 {
		t.Errorf("%d stubs and %d bytes are left", w.keys("#o/"), w.idBytes())
	}
	w.wantPaid(-ids)
}

func TestAnOldPageDoesNotRetireALaterMemo(t *testing.T) {
	w := newIDWorld(t)
	lasting := func(call *wire.Call) *wire.Call {
		call.ExpiresMs += 30_000
		return call
	}
	w.send(w.payment("prolonged"), 1, wire.Status_STATUS_COMMITTED)
	w.send(lasting(w.payment("prolonged")), 1, wire.Status_STATUS_COMMITTED)

	// The refusal and the commit expire in the same second.
	retried := w.payment("retried")
	retried.Args, retried.DeadlineMs, retried.ExpiresMs = []byte("add f -1 call b [ ]"), 100, w.nowMs+8000
	w.submit(retried)
	w.idle(2000)
	w.settle()
	w.send(retried, 1, wire.Status_STATUS_REFUSED)
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(retried, 2)}})
	w.settle()

	w.idle(16_000)
	if got := w.ask("alice", "prolonged"); got.Brief {
		t.Errorf("before its later expiry, the id has only %v", got)
	}
	w.idle(30_000)
	for _, id := range []string{"prolonged", "retried"} {
		if got := w.ask("alice", id); !got.Brief || got.Status != wire.Status_STATUS_COMMITTED {
			t.Errorf("%s ends as %v", id, got)
		}
	}
	w.wantPaid(2)
}

func TestAMemoOfFormatOneAnswersAndGrowsOld(t *testing.T) {
	w := newIDWorld(t)
	first := map[string]*wire.Outcome{}
	for _, id := range []string{"kept", "prolonged"} {
		first[id] = w.send(w.payment(id), 1, wire.Status_STATUS_COMMITTED)
	}
	state := w.ledger("a").Store
	drop := func(prefix string) {
		for key := range state {
			if strings.HasPrefix(key, prefix) {
				delete(state, key)
			}
		}
	}
	drop("#p/")
	drop("#x/")
	for id, outcome := range first {
		key, leaf := "#i/alice/"+id, testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_Outcome{Outcome: outcome}})
		state[key] = testbed.Encode(&ledgerpb.Memo{Leaf: leaf, ExpiresMs: outcome.ExpiresMs})
		list := fmt.Sprintf("#x/%016x%016x", outcome.ExpiresMs/1000+1, outcome.Height)
		state[list] = testbed.Encode(&ledgerpb.ExpiryList{Keys: []string{key, key}})
	}
	later := w.payment("prolonged")
	later.ExpiresMs += 30_000
	w.send(later, 1, wire.Status_STATUS_COMMITTED)
	for _, step := range []struct {
		idleMs      int64
		stubs       int
		kept, later bool
	}{{0, 0, false, false}, {10_000, 1, true, false}, {30_000, 2, true, true}} {
		w.idle(step.idleMs)
		kept, later := w.ask("alice", "kept"), w.ask("alice", "prolonged")
		if kept.Height != first["kept"].Height || kept.Brief != step.kept || later.Brief != step.later || w.keys("#o/") != step.stubs {
			t.Errorf("after %+v, got %v and %v", step, kept, later)
		}
	}
	w.wantPaid(2)
}

func TestRepeatsFromOnePageReadItOnce(t *testing.T) {
	const ids = 200
	w := newIDWorld(t)
	a := w.ledger("a")
	var calls [][]byte
	for n := range ids {
		call := w.payment(fmt.Sprint("id", n))
		call.Args = []byte("add f 1")
		calls = append(calls, testbed.SignCall(call, 1))
	}
	w.block(a, &wire.Payload{Calls: calls})
	var moved int
	a.Config.Store = weighedStore{a.Store, &moved}
	a.Ledger = must(ledger.Restore(a.Config, a.Save()))
	if repeated := w.block(a, &wire.Payload{Calls: calls}); repeated.Started > 0 || moved > 1000*ids {
		t.Errorf("%d repeats have started, and they have read %d bytes", repeated.Started, moved)
	}
	w.wantPaid(-ids)
}
