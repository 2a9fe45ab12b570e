package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// weighedStore counts the bytes that are read and written.
type weighedStore struct {
	ledger.Store
	bytes *int
}

func (s weighedStore) Get(key string) []byte {
	value := s.Store.Get(key)
	*s.bytes += len(value)
	return value
}

func (s weighedStore) Set(key string, value []byte) {
	*s.bytes += len(value)
	s.Store.Set(key, value)
}

func TestSendingACallAgainDoesNotMoveItsWholeOutcome(t *testing.T) {
	const resultBytes, times = 60_000, 500
	for _, changed := range []bool{false, true} {
		w := newWorld(t, "", &wire.Limits{BlockSteps: 10_000})
		a, call, moved := w.ledger("a"), w.call("t", "a", "big 60000"), 0
		w.submit(call)
		a.Config.Store = weighedStore{a.Store, &moved}
		a.Ledger = must(ledger.Restore(a.Config, a.Save()))

		payload := &wire.Payload{}
		for range times {
			if call.ExpiresMs++; changed {
				call.Args = []byte("another")
			}
			payload.Calls = append(payload.Calls, testbed.SignCall(call, 1))
		}
		if w.drain(a, payload); moved > times*resultBytes/5 {
			t.Errorf("changed %t: %d calls read and wrote %d KB", changed, times, moved>>10)
		}
		if got := len(w.outcomes["t"].Result); !changed && got < resultBytes {
			t.Errorf("the repeated result has %d bytes", got)
		}
	}
}

func TestALargeOutcomeLeavesNothingButItsStub(t *testing.T) {
	w := newWorld(t, "", &wire.Limits{IdRetentionMs: 1000})
	a, call := w.ledger("a"), w.call("t", "a", "big 60000")
	w.submit(call)
	call.ExpiresMs += 5000
	w.submit(call)
	query := &wire.Query{Ledger: "a", Signer: "alice", Nonce: make([]byte, 16), ExpiresMs: call.ExpiresMs}
	query.Calls = []*wire.CallRef{{Submitter: "alice", Id: "t"}}
	answer := w.drain(a, &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}})[0].GetAnswer()
	if got := len(answer.Outcomes[0].Result); got < 60_000 || stored(a, "#b/") != 1 {
		t.Errorf("the status has a result of %d bytes, and %d are stored", got, stored(a, "#b/"))
	}
	for w.nowMs < call.ExpiresMs+5000 {
		w.nowMs += limits.TickMs
		w.block(a, &wire.Payload{})
	}
	if stored(a, "#b/") != 0 || stored(a, "#o/") != 1 {
		t.Errorf("%d results and %d stubs are left", stored(a, "#b/"), stored(a, "#o/"))
	}
}

func stored(l *testbed.Ledger, prefix string) (keys int) {
	l.Store.Scan(prefix, "", func(string, []byte) bool { keys++; return true })
	return keys
}
