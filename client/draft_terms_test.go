package client_test

import (
	"testing"
	"time"

	"harbourline.example/calltree/client"
)

func TestNoTermIsDroppedBesideADraft(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	c, terms := s.client(), pay("d", alice)
	draft := must(client.Prepare(s.genesis.ID, terms))
	for _, call := range []client.Call{
		{DryRun: true}, {ID: "other"}, {Method: "cash/bank.other"}, {Args: []byte("7")}, {ContractVersion: 9},
		{Expires: time.Now()}, {Deadline: time.Second},
	} {
		call.Draft, call.Signers = draft, terms.Signers
		_, err := c.Do(patient(t), call)
		wantError(t, err, client.ErrInvalid, "invalid")
	}
	if attempts, _ := s.count(); attempts > 0 {
		t.Errorf("the ledger ran %d calls", attempts)
	}
	terms.Draft = draft
	must(c.Do(patient(t), terms))
}
