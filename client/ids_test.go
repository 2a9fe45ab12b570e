package client_test

import (
	"errors"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// A client that has crashed sends its call again, with the same id and expiry. The call committed on its second attempt,
// and whichever validator the client asks first shows the true refusal of the first.
func TestAnOldRefusalIsNotFinalForACommittedCall(t *testing.T) {
	t.Parallel()
	for name, again := range map[string]func(*script, client.Call) client.Call{
		"one attempt": func(_ *script, call client.Call) client.Call {
			call.Patience = client.OneAttempt
			return call
		},
		"a signed draft, with the default patience": func(s *script, call client.Call) client.Call {
			draft := must(client.Prepare(s.genesis.ID, call))
			must(0, draft.Sign(alice))
			return client.Call{Draft: draft}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := newScript(t)
			s.decide = refuseBefore(2, "conflict")
			call := pay("d", alice)
			call.Expires, call.Patience = time.Now().Add(time.Hour), time.Hour
			once := call
			once.Patience = client.OneAttempt
			refusal, _ := s.client().Do(patient(t), once)
			must(s.client().Do(patient(t), call))
			var lies atomic.Int32
			for _, d := range s.doors {
				d.lie(func(item *wire.Item) *wire.Update {
					if lies.Add(1) <= 2 {
						return replayOf(refusal)
					}
					return must(d.server.Submit(t.Context(), connect.NewRequest(&wire.SubmitRequest{Items: []*wire.Item{item}}))).Msg
				})
			}
			if outcome, err := s.client().Do(patient(t), again(s, call)); err != nil || outcome.Attempt != 2 {
				t.Errorf("the call has committed, and the client is told %v, %v", outcome, err)
			}
		})
	}
}

func TestAReusedIDIsNoRejection(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = func(*request.Call) *wire.Fault {
		return &wire.Fault{Code: client.CodeIDReused, Cause: string(reason.IDReused), Details: []string{"alice", "d"}}
	}
	_, err := s.client().Do(patient(t), pay("d", alice))
	if wantError(t, err, client.ErrInvalid, client.CodeIDReused); !strings.Contains(err.Error(), "may have committed") {
		t.Errorf("got %v", err)
	}
}

func TestABriefRefusalIsRetriedAndABriefRejectionIsFinal(t *testing.T) {
	t.Parallel()
	wants := map[wire.Status]error{wire.Status_STATUS_REFUSED: nil, wire.Status_STATUS_REJECTED: client.ErrRejected}
	for status, want := range wants {
		s := newScript(t)
		call := pay("d", alice)
		intent := request.Intent(must(client.Prepare(s.genesis.ID, call)).Call())
		s.outcomes["alice/d"] = &wire.Outcome{
			Signers: []string{"alice"}, Id: "d", Intent: intent[:], Attempt: 4, Status: status, Height: 9, Brief: true,
		}
		outcome, err := s.client().Do(patient(t), call)
		if !errors.Is(err, want) || err == nil && outcome.Attempt != 5 || err != nil && !strings.Contains(err.Error(), "block 9") {
			t.Errorf("%v: got %v, %v", status, outcome, err)
		}
	}
}

func TestAnOverloadedQueryIsAskedAgain(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.overloadedQueries = 3
		values, err := s.client().Read(patient(t), alice, "cash/bank/1")
		if _, queries := s.count(); err != nil || queries != 4 || string(values[0]) != `"bank/1"` {
			t.Errorf("got %s, %v after %d queries", values, err, queries)
		}
	})
}

func TestADraftBindsAVersionAndHasAnIDThatLasts(t *testing.T) {
	t.Parallel()
	consortium, call := make([]byte, 32), pay("", alice)
	body := must(client.Prepare(consortium, call)).Call()
	if _, dated := request.IDDate(body.Id); dated || body.PreparedMs == 0 {
		t.Errorf("got %v", body)
	}
	call.ContractVersion = 3
	if body := must(client.Prepare(consortium, call)).Call(); body.ContractVersion != 3 || body.PreparedMs != 0 {
		t.Errorf("got %v", body)
	}
	body.PreparedMs = body.ExpiresMs
	postdated := must(client.ParseDraft(consortium, must(request.SignCall(body, 1, alice.Key))))
	if err := postdated.Sign(alice); err == nil || !strings.Contains(err.Error(), "binds no version") {
		t.Errorf("signing a postdated draft gave %v", err)
	}
}
