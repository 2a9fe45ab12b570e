package ledger_test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func forgetting(id port.ID, root string) *wire.Proposal {
	order := &wire.NamedOrder{Id: id[:], Root: root, Signers: []string{"alice"}, Call: "x"}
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
			repair := forgetting(id, "b")
			if held {
				require.Equal(t, reason.OrderNotForgotten, w.enact("b", repair))
				repair = repairing(&wire.PortRepair{Orders: []*wire.PortOrder{{Verb: uint32(port.Confirm), Id: id[:]}}, Resume: true})
			}
			require.Empty(t, w.enact("b", repair))
			w.carry()
			require.Equal(t, port.Tally{}.With(id), port.TallyOf(w.status().Booked))
			require.Equal(t, reason.OrderNotForgotten, w.enact("b", forgetting(id, "b")))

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
	require.Empty(t, w.enact("b", forgetting(id, "a")))
	w.wantRefusal("x", reason.PortPaid)
	require.Equal(t, "true", w.exportOf("b")["#applied/a/alice/x"])
}

// payInLostBlocks has the deal x of a root paid and booked, and then lost by that root and by the port's ledger.
func (w portWorld) payInLostBlocks(root, script string) port.ID {
	keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
	id := w.payFor(root, script)
	w.cutWithPort(root, keptByRoot, kept)
	return id
}

// sendAgain returns the outcome of an attempt, which is nil while its order waits.
func (w portWorld) sendAgain(id, root, script string, attempt uint32) *wire.Outcome {
	delete(w.outcomes, id)
	w.block(w.ledger(root), &wire.Payload{Calls: [][]byte{w.sign(w.call(id, root, script), attempt)}})
	w.settle()
	return w.outcomes[id]
}

func TestNoDealThatCouldBeAnUnnamedPaymentIsPaid(t *testing.T) {
	repairs := map[string]func(port.ID) *wire.PortRepair{
		"an order without its deal": func(id port.ID) *wire.PortRepair {
			return &wire.PortRepair{Forgotten: []*wire.NamedOrder{{Id: id[:]}}}
		},
		"a difference of the tallies": func(id port.ID) *wire.PortRepair {
			return &wire.PortRepair{Lost: port.Tally{}.Without(id).Message()}
		},
		"a confirm": func(id port.ID) *wire.PortRepair {
			return &wire.PortRepair{Orders: []*wire.PortOrder{{Verb: uint32(port.Confirm), Id: id[:]}}}
		},
	}
	for name, repairOf := range repairs {
		for root, script := range map[string]string{"b": "ask x", "a": "call b [ ask x ]"} {
			t.Run(name+" of root "+root, func(t *testing.T) {
				w := newPortWorld(t)
				repair := repairOf(w.payInLostBlocks(root, script))
				repair.Resume = true
				idOf := func(ms int64) string { return fmt.Sprintf("%08x-%04x-7000-8000-000000000000", ms>>16, ms&0xffff) }
				earlier := idOf(w.nowMs - 1000)
				require.Empty(t, w.enact("b", repairing(repair)))
				w.carry()
				for _, id := range []string{"x", "y", earlier} {
					outcome := w.sendAgain(id, root, script, 2)
					w.wantUndecided(outcome)
					cause := map[string]reason.Cause{"a": reason.PeerMayHavePaid, "b": reason.PortMayHavePaid}[root]
					require.EqualValues(t, cause, outcome.Standing.Fault.Cause, id)
				}
				wantPaid := func(id, root, script string) {
					w.sendAgain(id, root, script, 3)
					w.carry()
					require.Equal(t, wire.Status_STATUS_COMMITTED, w.outcomes[id].GetStatus(), id)
					require.Empty(t, w.outcomes[id].DroppedBy)
					w.carry()
				}
				wantPaid(idOf(w.nowMs+1000), root, script)
				wantPaid("of-a-root-with-no-cut", "c", "call b [ ask x ]")

				paid := []*wire.NamedOrder{{Root: root, Signers: []string{"alice"}, Call: "x"}}
				require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Paid: paid, AllNamed: true})))
				w.run()
				wantPaid("y", root, script)
				for attempt := range uint32(2) {
					outcome := w.sendAgain("x", root, script, 3+attempt)
					require.Equal(t, wire.Status_STATUS_COMMITTED, outcome.GetStatus())
					require.Equal(t, []string{root}, outcome.DroppedBy)
					require.NotEmpty(t, outcome.Intent)
					require.Empty(t, w.report("bob"))
				}
				require.Empty(t, w.holds())
			})
		}
	}
}

func TestAForgottenOrderIsInThePortsJournal(t *testing.T) {
	w := newPortWorld(t)
	id := w.payInLostBlocks("b", "ask x")
	w.executed = nil
	repair := forgetting(id, "b")
	repair.GetPortRepair().Forgotten[0].Terms = []byte("terms")
	require.Empty(t, w.enact("b", repair))
	require.Zero(t, w.status().UnnamedMs)
	var journal port.Journal
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if request.IsJournal(leaf.GetEvent()) {
				require.NoError(t, json.Unmarshal(leaf.GetEvent().Data, &journal))
			}
		}
	}
	booked := port.Booked{Order: id, Turn: 1<<48 - 1, Root: "b", Submitter: "alice", ID: "x", Terms: []byte("terms")}
	require.Equal(t, []port.Booked{booked}, journal.Orders)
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
