package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func forgetting(id port.ID, root, call string) *wire.Proposal {
	order := &wire.ForgottenOrder{Id: id[:], Root: root, Signers: []string{"alice"}, Call: call}
	return repairing(&wire.PortRepair{Forgotten: []*wire.ForgottenOrder{order}, Resume: true})
}

func TestADealThatWasPaidInLostBlocksIsNotPaidAgain(t *testing.T) {
	for name, held := range map[string]bool{"its order is lost": false, "only its commit is lost": true} {
		t.Run(name, func(t *testing.T) {
			w := newPortWorld(t)
			kept := w.ledger("b").Checkpoint()
			w.submit(w.call("x", "b", "ask x"))
			w.settle()
			id := w.report("bob")[0].ID
			if held {
				kept = w.ledger("b").Checkpoint()
			}
			w.carry()
			w.carry()
			w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
			w.cutPortsLedger(kept)
			w.carry()
			repair := forgetting(id, "b", "x")
			if held {
				require.Equal(t, reason.OrderNotForgotten, w.enact("b", repair))
				repair = repairing(&wire.PortRepair{Orders: []*wire.PortOrder{{Verb: uint32(port.Confirm), Id: id[:]}}, Resume: true})
			}
			require.Empty(t, w.enact("b", repair))
			w.carry()
			require.Equal(t, port.Tally{}.With(id), port.TallyOf(w.status().Booked))
			require.Equal(t, reason.OrderNotForgotten, w.enact("b", forgetting(id, "b", "x")))

			w.block(w.ledger("b"), &wire.Payload{Calls: [][]byte{w.sign(w.call("x", "b", "ask x"), 2)}})
			w.settle()
			require.Empty(t, w.report("bob"))
			require.Contains(t, w.splits()[len(w.splits())-1], "split of x")
		})
	}
}

func TestAPortRefusesAnotherRootsDealThatItHasPaidInLostBlocks(t *testing.T) {
	w := newPortWorld(t)
	kept := w.ledger("b").Checkpoint()
	id := w.try("other")
	w.cutPortsLedger(kept)
	require.Empty(t, w.enact("b", forgetting(id, "a", "x")))
	w.wantRefusal("x", reason.PortPaid)
}
