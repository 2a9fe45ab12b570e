package ledger_test

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func forgetting(id port.ID, root, call string) *wire.Proposal {
	order := &wire.NamedOrder{Id: id[:], Root: root, Signers: []string{"alice"}, Call: call}
	return repairing(&wire.PortRepair{Forgotten: []*wire.NamedOrder{order}, Resume: true})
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
	require.Contains(t, fmt.Sprint(w.ledger("b").Estate().LeftBehind()), "paid in lost blocks: 1.")
}

func TestALostOrdersPartiesHearOfItsRepair(t *testing.T) {
	for _, again := range []bool{false, true} {
		t.Run(fmt.Sprint("again ", again), func(t *testing.T) {
			w := newPortWorld(t)
			id := w.try("x")
			w.carry()
			w.carry()
			repair := &wire.PortRepair{Deals: []*wire.NamedOrder{{Id: id[:], Root: "a", Signers: []string{"alice"}, Call: "x"}}}
			want := []string{"booked", "split"}
			if again {
				repair.Orders, want = []*wire.PortOrder{{Verb: uint32(port.Try), Id: id[:]}}, append(want, "booked after a repair")
			} else {
				repair.WriteOff = [][]byte{id[:]}
			}
			require.Empty(t, w.enact("b", repairing(repair)))
			w.carry()
			w.carry()
			var heard []string
			for _, block := range w.executed {
				for _, leaf := range block.result.Leaves {
					if e := leaf.GetEvent(); e.GetId() == "x" && bytes.Contains(e.Data, []byte(`"repaired":true`)) {
						heard = append(heard, e.Name+" after a repair")
					} else if e.GetId() == "x" {
						heard = append(heard, e.Name)
					}
				}
			}
			require.Equal(t, want, heard)
		})
	}
}
