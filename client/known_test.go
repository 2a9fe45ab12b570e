package client_test

import (
	"errors"
	"fmt"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// commitSplitByPort commits a call of alice's, and gives it an order that its port has split.
func (s *script) commitSplitByPort(c *client.Client, call client.Call) {
	_, err := c.Do(patient(s.t), call)
	require.NoError(s.t, err)
	id := port.NewID(1, uint64(wire.Booking_BOOKING_SPLIT))
	order := &wire.PlannedHold{Key: "cash/core/" + id.String(), Mode: request.OutsideHold}
	s.with(func() {
		s.outcomes["alice/"+call.ID].Trace = must(proto.Marshal(&wire.Trace{Spans: []*wire.Span{{Holds: []*wire.PlannedHold{order}}}}))
	})
	require.ErrorIs(s.t, must(c.Status(patient(s.t), alice, "cash", "alice", call.ID)).Err(), client.ErrSplit)
}

func expectCalledCommitted(t *testing.T, outcome *client.Outcome, err error) {
	t.Helper()
	var verdict error
	if err == nil && outcome.Status == wire.Status_STATUS_COMMITTED {
		verdict = errors.New("it is called committed")
	} else if !errors.Is(err, client.ErrSplit) {
		verdict = fmt.Errorf("it ends as %v: %w", outcome, err)
	}
	knownbug.Expect(t, verdict, "it is called committed")
}

func splitSale() client.Call {
	return client.Call{ID: "sale", Method: "cash/bank.pay", Args: []byte("1"), Signers: []client.Signer{alice}}
}

func TestARepeatOfACallThatAPortHasSplitIsCalledSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		s.commitSplitByPort(s.client(), splitSale())
		outcome, err := s.client().Do(patient(t), splitSale())
		require.True(t, outcome.Repeated)
		expectCalledCommitted(t, outcome, err)
	})
}

func TestAnInboxCallsADraftSplitThatAPortHasSplit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := newScriptOn(t, listenInMemory)
		c := s.client()
		s.commitSplitByPort(c, splitSale())
		call, unsigned := must(c.Prepare(splitSale())).Call(), []*wire.Signature{{}}
		shared := &wire.SharedDraft{Call: must(proto.Marshal(call)), Signatures: unsigned, Rehearsal: unsigned}
		synctest.Wait()
		for _, d := range s.doors {
			d.take = func(requests []pool.Request) bool {
				query := must(request.ParseQuery(s.genesis.ID, requests[0].Raw))
				if query.Inbox == nil {
					return s.order(requests)
				}
				go s.with(func() {
					answer := s.answer(query)
					answer.Inbox = &wire.InboxPage{Drafts: []*wire.SharedDraft{shared}}
					answer.Outcomes = []*wire.Outcome{s.outcomes["alice/sale"]}
					s.seal(nil, &wire.Leaf{Statement: &wire.Leaf_Answer{Answer: answer}})
				})
				return true
			}
		}
		drafts := must(c.Inbox(patient(t), alice, "cash", true))
		require.Len(t, drafts, 1)
		expectCalledCommitted(t, drafts[0].Outcome, drafts[0].Outcome.Err())
	})
}

// The command and the gateway list as this does.
func TestAListingGoesPastARecordOnWhichAReadRuleFails(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		b := newBankOn(newScriptOn(t, listenInMemory), 0)
		c, listing := b.client(), client.Listing{Prefix: "cash/bills/bill/"}
		b.endorse(`{"first":1,"count":1,"holder":"bob"}`)
		require.NoError(t, firstError(c.List(patient(t), bob, listing)))
		b.endorse(`{"count":1,"holder":"panic"}`)
		knownbug.Expect(t, firstError(c.List(patient(t), bob, listing)), "its read rule failed")
	})
}
