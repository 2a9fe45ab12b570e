package client_test

import (
	"encoding/binary"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func refusingCut(named string) func(*request.Call) *wire.Fault {
	return func(*request.Call) *wire.Fault {
		return &wire.Fault{Code: contract.Conflict, Cause: string(reason.OtherCut), Details: []string{"cash", named}}
	}
}

func TestARefusalForTheCutIsNotRetried(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.decide = refusingCut("")
	_, err := s.client().Do(patient(t), pay("d1", alice))
	wantError(t, err, client.ErrRefused, client.CodeOtherCut)
	if attempts, _ := s.count(); attempts != 1 {
		t.Errorf("it was tried %d times", attempts)
	}
}

func TestABarredIDIsNotSignedAfterARestart(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.publish([]string{"kept", "lost"})
	trust := s.client().Trust()
	rejected := []receipt.CallID{{Root: "cash", Submitter: "alice", ID: "d1"}, {Root: "cash", ID: "d2"}}
	must(0, trust.Accept(s.cut(1), rejected...))
	c := s.client()
	must(0, c.Trust().Merge(must(receipt.FromCheckpoint(must(trust.Checkpoint())))))
	for _, call := range []client.Call{pay("d1", alice), pay("d1", alice, bob), pay("d2", bob)} {
		if err := c.Sign(call.Signers[0], must(c.Prepare(call))); err == nil || !strings.Contains(err.Error(), "not signed again") {
			t.Errorf("signing %s gives %v", call.ID, err)
		}
	}
	must(c.Do(patient(t), pay("d1", bob)))
}

func TestPortReportsGrantsAndCountersignaturesNameTheLatestCut(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	s.enterNewestFormat()
	s.with(func() { s.statesFormat = limits.Format })
	s.publish([]string{"kept", "lost"})
	before := must(s.client().Prepare(pay("d1", alice)))
	must(0, before.Sign(alice))
	c, asked := s.accepting(s.cut(1)), make(chan *request.Query, 64)
	for _, d := range s.doors {
		d.take = func(requests []pool.Request) bool {
			asked <- must(request.ParseQuery(s.genesis.ID, requests[0].Raw))
			return s.order(requests)
		}
	}
	cut := c.Trust().CutToSign("cash")
	require.NotEmpty(t, cut)
	must(c.ExchangeOrders(patient(t), alice, "cash/core", client.PortReport{}))
	require.Equal(t, cut, (<-asked).Port.GetReport().Cut)

	clerk := client.Delegate{
		Name: "clerk", PublicKey: must(identity.PublicKey(bob.Key)), Reads: []string{"cash/"}, Expires: time.Now().Add(time.Hour),
	}
	must(c.AddDelegate(patient(t), alice, "cash", clerk))
	query := <-asked
	for query.Delegates.GetAdd() == nil { // The report may have been sent twice, and the key is looked for first.
		query = <-asked
	}
	require.Equal(t, binary.BigEndian.Uint64(cut), query.Delegates.GetAdd().Branch)

	second := client.Signer{Name: "alice", Key: bob.Key}
	require.ErrorContains(t, c.Countersign(second, before), "not prepared under cut")
	after := must(c.Prepare(pay("d1", alice)))
	must(0, c.Sign(alice, after))
	require.ErrorContains(t, after.Countersign(second), "names cut")
	require.NoError(t, c.Countersign(second, after))
}
