package client_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/wire"
)

func TestACoSignersKeyReplacesItsEarlierSignature(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	draft := must(client.Prepare(s.genesis.ID, pay("deal", alice, bob)))
	if err := draft.Sign(client.Signer{Name: bob.Name, Key: member("retired").Key}); err != nil {
		t.Fatal(err)
	}
	if _, err := s.client().Do(patient(t), client.Call{Draft: draft, Signers: []client.Signer{alice, bob}}); err != nil {
		t.Error(err)
	}
}

func TestADraftWithARetiredSignatureStillGetsItsOwnOutcome(t *testing.T) {
	long.Test(t)
	t.Parallel()
	s := newScript(t)
	c := s.client()
	s.decide = func(call *request.Call) *wire.Fault {
		if call.Id == "rejected" {
			return &wire.Fault{Code: "no_funds"}
		}
		return nil
	}
	// repeat runs a call, unless it has no signers, and then submits the draft under that id with a key that bob no longer has.
	repeat := func(id string, first ...client.Signer) (*client.Outcome, error) {
		draft := must(client.Prepare(s.genesis.ID, pay(id, alice, bob)))
		if call := pay(id, first...); len(first) > 0 {
			call.Expires = time.UnixMilli(draft.Call().ExpiresMs)
			_, _ = s.client().Submit(call).Saved(patient(t))
			s.with(func() { s.outcomes["alice/"+id].Method = call.Method })
		}
		if err := draft.Sign(client.Signer{Name: bob.Name, Key: member("retired").Key}); err != nil {
			t.Fatal(err)
		}
		return c.Do(patient(t), client.Call{Draft: draft, Signers: []client.Signer{alice}})
	}
	if outcome, err := repeat("committed", alice, bob); err != nil || !outcome.Applied {
		t.Errorf("a draft that had committed gave %v, %v", outcome, err)
	}
	_, err := repeat("rejected", alice, bob)
	wantError(t, err, client.ErrRejected, "no_funds")
	_, err = repeat("never-run")
	wantError(t, err, client.ErrUnknown, contract.Unauthorized)
	_, err = repeat("another-call", alice)
	wantError(t, err, client.ErrUnknown, contract.Unauthorized)

	s.with(func() { s.slowApply = true })
	outcome, err := repeat("unapplied", alice, bob)
	if wantError(t, err, client.ErrUnknown, contract.Unauthorized); outcome == nil || outcome.Err() != nil {
		t.Errorf("a commit that is yet to be applied gave %v", outcome)
	}
}
