package client_test

import (
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// bookingsOf answers for a script's ledger, on which the count of an order's id is what has become of it.
func bookingsOf(query *wire.PortQuery) *wire.PortReply {
	reply := new(wire.PortReply)
	for _, id := range query.GetBookings().GetIds() {
		reply.Bookings = append(reply.Bookings, wire.Booking(port.ID(id).Count()))
	}
	return reply
}

func TestABriefCommitIsNotTakenForBooked(t *testing.T) {
	t.Parallel()
	s := newScript(t)
	mark := &wire.PlannedHold{
		Key: "cash/core/" + port.NewID(1, uint64(wire.Booking_BOOKING_SPLIT)).String(), Mode: request.OutsideHold,
	}
	s.enterNewestFormat()
	s.with(func() {
		whole := &wire.Outcome{Signers: []string{"alice"}, Id: "split", Status: wire.Status_STATUS_COMMITTED, Applied: true}
		for _, id := range []string{"split", "unread"} {
			brief := proto.CloneOf(whole)
			brief.Id, brief.Brief, brief.Height, s.outcomes["alice/"+id] = id, true, s.height+1, brief
		}
		whole.Trace = must(proto.Marshal(&wire.Trace{Spans: []*wire.Span{{Holds: []*wire.PlannedHold{mark}}}}))
		s.seal(nil, outcomeLeaf(whole))
	})
	c := s.client()
	booked := func(id string) error {
		return c.Booked(patient(t), alice, must(c.Status(patient(t), alice, "cash", "alice", id)))
	}
	wantError(t, booked("split"), client.ErrSplit, client.CodeSplit)
	wantError(t, booked("unread"), client.ErrUnknown, client.CodeNoDetail)
}
