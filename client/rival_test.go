package client_test

import (
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

// ignore makes the validators take some calls, and never order them.
func (s *script) ignore(ignored func(*request.Call) bool) {
	for _, d := range s.doors {
		d.take = func(requests []pool.Request) bool {
			for _, r := range requests {
				if r.Kind != pool.Call || !ignored(must(request.ParseCall(s.genesis.ID, r.Raw))) {
					s.order([]pool.Request{r})
				}
			}
			return true
		}
	}
}

func TestAnotherCallUnderWayIsNoVerdictOnAnID(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	s.ignore(func(call *request.Call) bool { return call.Method == "cash/bank.mistaken" })
	c := s.client()
	c.Submit(client.Call{ID: "d", Method: "cash/bank.mistaken", Signers: []client.Signer{bob}})
	right := c.Submit(pay("d", bob))
	if _, err := right.Saved(patient(t)); err != nil {
		t.Fatal(err)
	}
	// From here on, only the notice can end the wait.
	s.with(func() { s.outcomes["bob/d"].Intent = nil })
	s.apply("bob", "d")
	if _, err := right.Applied(patient(t)); err != nil {
		t.Error(err)
	}
}

func TestASecondSubmissionIsRetriedOnItsOwnTerms(t *testing.T) {
	t.Parallel()
	s, begun := newScript(t), make(chan struct{})
	first, second := pay("d", alice), pay("d", alice)
	first.Patience = client.OneAttempt
	second.Patience, second.ContractVersion, second.Expires = time.Minute, 2, time.Now().Add(time.Hour)
	var last *request.Call
	s.decide = func(call *request.Call) *wire.Fault {
		<-begun
		if last = call; call.Attempt == 1 {
			return &wire.Fault{Code: "conflict"}
		}
		return nil
	}
	c := s.client()
	c.Submit(first)
	pending := c.Submit(second)
	close(begun)
	must(pending.Applied(patient(t)))
	s.with(func() {
		if last.ContractVersion != 2 || last.ExpiresMs != second.Expires.UnixMilli() {
			t.Errorf("the attempt that committed is %v", last.Call)
		}
	})
}

func TestACommitIsNotTakenBackWhenItsKeyIsRetired(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.with(func() { s.slowApply = true })
	pending := s.client().Submit(pay("d", alice))
	must(pending.Saved(patient(t)))
	view := *s.view.Load()
	view.Members = map[string]*wire.Member{"alice": view.Members["bob"]}
	s.view.Store(&view)
	outcome, err := pending.Applied(patient(t))
	if outcome.Status != wire.Status_STATUS_COMMITTED || err == nil || !strings.Contains(err.Error(), "has committed") {
		t.Errorf("got %v, %v", outcome, err)
	}
}
