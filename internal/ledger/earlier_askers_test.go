package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func (w portWorld) reportOf(audit *wire.PortAudit) *wire.PortQuery {
	report := &wire.PortReport{Audit: audit, Limit: port.PageOrders, Cut: w.ledger("b").View().SignedCut}
	return &wire.PortQuery{Port: "s", Action: &wire.PortQuery_Report{Report: report}}
}

func (w portWorld) reconcileInFormat7() {
	w.askPort(outside.Query("b", "bob", w.nowMs, w.reportOf(&wire.PortAudit{Review: w.status().Review, Reconciles: true})))
}

func TestAQueryOfFormat7GetsNoLaterField(t *testing.T) {
	w := newPortWorld(t)
	w.try("open")
	w.End = func(port.Order) bool { return false }
	w.carry()
	w.cutPortsLedger(w.ledger("b").Checkpoint())
	unnamed := &wire.PortRepair{Lost: port.Tally{}.Without(port.NewID(1, 9)).Message()}
	for _, next := range []func(){
		func() {},
		func() { w.account("bob", "b", "x") },
		func() { require.Empty(t, w.enact("b", repairing(unnamed))) },
	} {
		next()
		for _, query := range []*wire.PortQuery{
			w.reportOf(nil),
			{Port: "s", Action: &wire.PortQuery_OpenAfter{}},
			{Port: "s", Action: &wire.PortQuery_OpenAfter{}, Brief: true},
			{Port: "s", Action: &wire.PortQuery_Bookings{Bookings: new(wire.BookingQuery)}},
		} {
			earlier := w.askPort(outside.Query("b", "bob", w.nowMs, query))
			require.NotNil(t, earlier.GetPort().GetStatus())
			require.Empty(t, released.Later(7, must(proto.Marshal(earlier)), earlier))
			whole := w.askPort(outside.QueryIn(limits.Format, "b", "bob", w.nowMs, query))
			require.NotEmpty(t, released.Later(7, must(proto.Marshal(whole)), whole))
		}
	}
}

func TestAWitnessOfFormat7EndsTheWaitAfterACutThatHasLostNothing(t *testing.T) {
	w := newPortWorld(t)
	w.submit(w.call("open", "b", "ask open"))
	w.cutPortsLedger(w.ledger("b").Checkpoint())
	w.wantUndecided(w.sendAgain("own", "b", "put k 1", 1))
	w.carry()
	w.carry()
	w.reconcileInFormat7()
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("own", "b", "put k 1", 2).GetStatus())
	require.Equal(t, wire.PortStop_PORT_STOP_UNSPECIFIED, w.status().Stop)
}

// Such a witness finds nothing wrong with an open try that is confirmed outside.
func TestAWitnessOfFormat7DoesNotVouchForAnIDThatWasDrawnTwice(t *testing.T) {
	for root, script := range map[string]string{"b": "ask new", "a": "call b [ ask new ]"} {
		t.Run(root, func(t *testing.T) {
			w := newPortWorld(t)
			b, old := w.ledger("b"), w.ledger("b").Checkpoint()
			id := w.payFor("b", "ask x")
			require.NoError(t, b.Restart(old))
			w.submit(w.call("new", root, script))
			w.settle()
			require.Equal(t, id, w.report("bob")[0].ID)
			w.cutPortsLedger(b.Checkpoint())
			for range 3 {
				w.reconcileInFormat7()
				w.wantUndecided(w.sendAgain("x", "b", "ask x", 2))
				w.carry()
				require.NotEqual(t, wire.Status_STATUS_COMMITTED, w.outcomes["new"].GetStatus())
			}
		})
	}
}
