package ledger_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// book takes some deals all the way.
func (w portWorld) book(deals ...string) (ids []port.ID) {
	for _, deal := range deals {
		ids = append(ids, w.try(deal))
		w.carry()
		w.carry()
	}
	return ids
}

// doubt reports an audit, which reconciles if it doubts nothing.
func (w portWorld) doubt(witness string, from []byte) {
	w.testify(witness, &wire.PortAudit{Review: w.status().Review, Reconciles: from == nil, DoubtedFrom: from})
}

func tryingAgain(ids ...port.ID) *wire.Proposal {
	repair := new(wire.PortRepair)
	for _, id := range ids {
		repair.Orders = append(repair.Orders, &wire.PortOrder{Verb: uint32(port.Try), Id: id[:], Terms: []byte("again")})
	}
	return repairing(repair)
}

func TestOnlyItsWitnessesHaveABookedOrdersTermsInTheirHistory(t *testing.T) {
	w := newPortWorld(t)
	id := w.try("x")
	w.carry()
	report := w.signedReport("bob", w.Carry(w.report("bob"))...)
	var journal port.Journal
	for _, leaf := range w.block(w.ledger("b"), &wire.Payload{Queries: [][]byte{report}}).Leaves {
		if request.IsJournal(leaf.GetEvent()) {
			require.Equal(t, []string{"bob"}, request.HistoryOf(leaf.Leaf))
			require.NoError(t, json.Unmarshal(leaf.GetEvent().Data, &journal))
		}
	}
	booked := port.Booked{Order: id, Turn: 2, Root: "a", Submitter: "alice", ID: "x", Terms: []byte("x")}
	require.Equal(t, port.Journal{Port: "b/s", Orders: []port.Booked{booked}}, journal)
}

func TestAnOrderThatMayBeLostIsNotCalledBooked(t *testing.T) {
	w := newPortWorld(t)
	ids := w.book("kept", "lost")
	for _, name := range []string{"third", "fourth"} {
		member := &wire.Member{Name: name, PublicKey: testbed.KeyOf(name)}
		require.Empty(t, w.enact("b", &wire.Proposal{Change: &wire.Proposal_Member{Member: member}}))
	}
	require.Empty(t, w.enact("b", bobsPort(&wire.Port{Witnesses: []string{"mallory", "third", "fourth"}})))
	w.doubt("bob", new(port.ID)[:])
	w.wantBooking(ids[1], wire.Booking_BOOKING_BOOKED)
	w.doubt("mallory", ids[1][:])
	w.wantBooking(ids[0], wire.Booking_BOOKING_BOOKED)
	w.wantBooking(ids[1], wire.Booking_BOOKING_DOUBTED)
	require.Empty(t, w.enact("b", bobsPort(nil)))
	w.wantBooking(ids[1], wire.Booking_BOOKING_DOUBTED)
	w.doubt("bob", nil)
	w.wantBooking(ids[1], wire.Booking_BOOKING_BOOKED)
}

func TestALossThatIsAcceptedIsNeverCalledBookedAgain(t *testing.T) {
	w := newPortWorld(t)
	ids := w.book("kept", "named", "unnamed")
	w.doubt("bob", ids[1][:])
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{ids[1][:]}})))
	require.Equal(t, reason.OrderNotOwed, w.enact("b", repairing(&wire.PortRepair{WriteOff: [][]byte{ids[1][:]}})))
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Lost: port.Tally{}.With(ids[2]).Message()})))
	w.doubt("bob", nil)
	require.Equal(t, port.Tally{}.With(ids[0]), port.TallyOf(w.status().Booked))
	w.wantBooking(ids[0], wire.Booking_BOOKING_BOOKED)
	w.wantBooking(ids[1], wire.Booking_BOOKING_SPLIT)
	w.wantBooking(ids[2], wire.Booking_BOOKING_SPLIT)
	w.wantBooking(w.book("later")[0], wire.Booking_BOOKING_BOOKED)
}

func TestLostOrdersAreCarriedOutAgainInTurnAndOnlyOnce(t *testing.T) {
	w := newPortWorld(t)
	ids := w.book("first", "unpayable", "last")
	clear(w.Found)
	var paid []port.ID
	w.Hold = func(order port.Order) port.Answer {
		require.Zero(t, w.Tally(port.Held), "an earlier payment has yet to arrive")
		return port.Answer{State: map[bool]port.State{false: port.Held, true: port.Rejected}[order.ID == ids[1]]}
	}
	w.End = func(order port.Order) bool {
		paid = append(paid, order.ID)
		return true
	}
	for range 2 {
		require.Empty(t, w.enact("b", tryingAgain(ids...)))
		for range 2 * limits.DefaultPortPatienceMs / limits.TickMs { // No patience ends such a try.
			w.nowMs += limits.TickMs
			w.report("bob")
		}
		w.doubt("bob", nil)
		require.Equal(t, wire.PortStop_PORT_STOP_BOOKS_DIFFER, w.status().Stop)
		for range 2 * len(ids) {
			w.carry()
		}
		require.Equal(t, []port.ID{ids[0], ids[2]}, paid)
		require.Equal(t, w.Tally(port.Confirmed), port.TallyOf(w.status().Booked))
		require.EqualValues(t, 1, w.status().Splits)
		w.wantBooking(ids[1], wire.Booking_BOOKING_SPLIT)
		w.wantBooking(ids[2], wire.Booking_BOOKING_BOOKED)
	}
}
