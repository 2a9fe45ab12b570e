package client_test

import (
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A dry run sees every call that was saved before it was sent. Here it is run again once the funds are gone, and the first
// validator to be asked shows the true outcome of the earlier run.
func TestAnOldDryRunDoesNotAnswerANewOne(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	var replay atomic.Pointer[wire.Update]
	for _, d := range s.doors {
		d.lie(func(item *wire.Item) *wire.Update {
			if old := replay.Swap(nil); old != nil {
				return old
			}
			return must(d.server.Submit(t.Context(), connect.NewRequest(&wire.SubmitRequest{Items: []*wire.Item{item}}))).Msg
		})
	}
	call := pay("d", alice)
	call.DryRun, call.Expires = true, time.Now().Add(time.Hour)
	first := s.client()
	earlier := must(first.Do(patient(t), call))
	first.Close()

	s.with(func() { s.decide = func(*request.Call) *wire.Fault { return &wire.Fault{Code: "insufficient"} } })
	replay.Store(replayOf(earlier))
	if outcome, err := s.client().Do(patient(t), call); err == nil {
		attempts, _ := s.count()
		t.Errorf("the client was told %v, from block %d. The ledger has run %d more dry runs",
			outcome.Status, outcome.Statement.Header().Height, attempts)
	} else if !errors.Is(err, client.ErrRejected) {
		t.Error(err)
	}
}

func TestADryRunIsNotAnsweredByOneThatIsUnderWay(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	call := pay("d", alice)
	call.DryRun = true
	c := s.client()
	for _, pending := range []*client.Pending{c.Submit(call), c.Submit(call)} {
		must(pending.Saved(patient(t)))
	}
	if attempts, _ := s.count(); attempts < 2 {
		t.Errorf("two dry runs were answered by %d", attempts)
	}
}
