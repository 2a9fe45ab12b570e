package ledger_test

import (
	"encoding/json"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// journalOf reports some answers, and returns what the journal then says.
func (w portWorld) journalOf(answers ...port.Answer) (journal port.Journal) {
	for _, leaf := range w.block(w.ledger("b"), &wire.Payload{Queries: [][]byte{w.signedReport("bob", answers...)}}).Leaves {
		if request.IsJournal(leaf.GetEvent()) {
			require.NoError(w.t, json.Unmarshal(leaf.GetEvent().Data, &journal))
		}
	}
	return journal
}

func TestAConfirmKeepsItsTurnHoweverLateItIsAnswered(t *testing.T) {
	w := newPortWorld(t)
	answer := func(id port.ID, verb port.Verb, state port.State) port.Answer {
		return port.Answer{ID: id, Verb: verb, State: state}
	}
	ids := []port.ID{w.try("spends"), w.try("late"), w.try("split")}
	spends, late, split := ids[0], ids[1], ids[2]
	for _, id := range []port.ID{late, split, spends} {
		w.report("bob", answer(id, port.Try, port.Held))
		w.settle()
	}
	last := w.journalOf(answer(spends, port.Confirm, port.Confirmed)).Orders[0].Turn
	first := w.journalOf(answer(late, port.Confirm, port.Confirmed)).Orders[0].Turn
	w.report("bob", answer(split, port.Confirm, port.Unknown))
	brief := &wire.PortQuery{Port: "s", Action: &wire.PortQuery_OpenAfter{OpenAfter: []byte{}}, Brief: true}
	second := w.askPort(outside.QueryIn(w.ledger("b").View().Format, "b", "bob", w.nowMs, brief)).Port.Open[0].Turn

	require.Empty(t, w.enact("b", tryingAgain(split)))
	w.report("bob", answer(split, port.Try, port.Held))
	again := w.journalOf(answer(split, port.Confirm, port.Confirmed)).Orders[0].Turn
	require.IsIncreasing(t, []uint64{0, first, second, last, again})
}

func TestALostOrderIsTriedOnlyOnceTheOthersHaveEnded(t *testing.T) {
	w := newPortWorld(t)
	ids := w.book("orphan", "lost")
	underWay := w.try("under-way")
	repair := tryingAgain(ids[1])
	repair.GetPortRepair().Orders = append(repair.GetPortRepair().Orders, &wire.PortOrder{Verb: uint32(port.Cancel), Id: ids[0][:]})
	require.Empty(t, w.enact("b", repair))
	isListed := func() bool {
		return slices.ContainsFunc(w.report("bob"), func(o port.Order) bool { return o.ID == ids[1] })
	}
	for _, answer := range []port.Answer{
		{ID: ids[0], Verb: port.Cancel, State: port.Cancelled},
		{ID: underWay, Verb: port.Try, State: port.Held},
		{ID: underWay, Verb: port.Confirm, State: port.Confirmed},
	} {
		require.False(t, isListed(), "before %v", answer)
		w.report("bob", answer)
		w.settle()
	}
	require.True(t, isListed())
}

func TestWitnessesCanTellACancelledOrphanFromOneThatIsWrittenOff(t *testing.T) {
	w := newPortWorld(t)
	ids := w.book("cancelled", "written-off")
	for _, id := range ids {
		require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Orders: []*wire.PortOrder{{Verb: uint32(port.Cancel), Id: id[:]}}})))
	}
	w.report("bob", port.Answer{ID: ids[0], Verb: port.Cancel, State: port.Cancelled})
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{ids[1][:]}})))
	both := &wire.BookingQuery{Ids: [][]byte{ids[0][:], ids[1][:]}}
	query := &wire.PortQuery{Port: "s", Action: &wire.PortQuery_Bookings{Bookings: both}}
	reply := w.askPort(outside.QueryIn(w.ledger("b").View().Format, "b", "bob", w.nowMs, query)).Port
	require.Equal(t, []wire.Booking{wire.Booking_BOOKING_SPLIT, wire.Booking_BOOKING_SPLIT}, reply.Bookings)
	require.Equal(t, [][]byte{ids[0][:]}, reply.Cancelled)
}
