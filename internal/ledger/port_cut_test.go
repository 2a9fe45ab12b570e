package ledger_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

func (w portWorld) cutPortsLedger(kept testbed.Checkpoint) {
	b := w.ledger("b")
	w.accept(must(b.Cut(kept, ledger.CutTerms{Handovers: b.View().Handovers})), "a", "c", "d")
}

func TestAPortIsInTheInventoryAndTakesNoReportBeforeItIsConfirmed(t *testing.T) {
	long.Test(t)
	w := newPortWorld(t)
	b, id := w.ledger("b"), w.try("x")
	w.End = func(port.Order) bool { return false }
	w.carry()
	w.acceptOnly(must(b.Cut(b.Checkpoint(), ledger.CutTerms{})), "a", "c", "d")
	for _, words := range []string{"with the witness bob", "with a quorum of 1", "open to new deals", "once its audit reconciles"} {
		w.wantGrant("b", "port s, "+words, true)
	}
	require.Nil(t, w.askPort(w.signedReport("bob", port.Answer{ID: id, Verb: port.Confirm, State: port.Confirmed})))
	require.Nil(t, w.audit(w.status().Review, true))
	require.EqualValues(t, 1, w.status().Endings)

	for _, change := range []*wire.Proposal{
		bobsPort(&wire.Port{Witnesses: []string{"alice"}}), bobsPort(nil), bobsPort(&wire.Port{Closed: true}),
		repairing(&wire.PortRepair{Resume: true}),
	} {
		stale := b.Reopening()
		w.wantAnswer("b", change, "")
		w.cutWorld.wantRefusal("b", stale, reason.OtherInventory)
	}
	w.End = nil
	w.run()
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
}

func TestNoCutGivesBackATermOfAPortThatAPeerKnowsToHaveChanged(t *testing.T) {
	for revoked, lost := range map[string]*wire.Port{
		"with the witness bob": {Name: "s", Witnesses: []string{"alice"}},
		"with a quorum of 1":   {Name: "s", Witnesses: []string{"bob", "alice"}},
		"open to new deals":    {Name: "s", Witnesses: []string{"bob"}, Closed: true},
		"at no named place":    {Name: "s", Witnesses: []string{"bob"}, Place: []byte("elsewhere")},
	} {
		t.Run(revoked, func(t *testing.T) {
			w := newPortWorld(t)
			kept := w.ledger("b").Checkpoint()
			require.Empty(t, w.enact("b", opening(lost)))
			w.run()
			for range 2 { // The second cut loses what the first has regained.
				w.cutPortsLedger(kept)
				require.Equal(t, []string{"port s, " + revoked}, w.status().Revoked)
				require.Contains(t, w.ledger("b").Inspect().Cut.Revoked, "port s, "+revoked)
				require.NotContains(t, w.ledger("b").Grants(), "port s, "+revoked)
			}
			require.EqualValues(t, reason.PortSuspended, w.audit(w.status().Review, true).Fault.GetCause())
			require.ErrorContains(t, ledger.Import(testbed.Store{}, "#port/s", []byte(w.exportOf("b")["#port/s"])), revoked)
			require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Resume: true})))
			w.wantRefusal("suspended", reason.PortSuspended)

			require.Empty(t, w.enact("b", bobsPort(nil)))
			w.try("x")
			w.carry()
			w.wantCommitted("x")
		})
	}
}

func TestNoCutGivesBackAPortsCaller(t *testing.T) {
	w := newPortWorld(t)
	passing := func(callers ...string) *wire.Proposal {
		return opening(&wire.Port{Name: "t", Witnesses: []string{"bob"}, Callers: callers})
	}
	require.Empty(t, w.enact("b", passing("a/s", "c/s")))
	kept := w.ledger("b").Checkpoint()
	require.Empty(t, w.enact("b", passing("a/s")))
	w.run()
	w.cutPortsLedger(kept)
	w.submit(w.call("x", "c", "call b/t.pay [ {} ]"))
	w.settle()
	require.EqualValues(t, reason.PortSuspended, w.outcomes["x"].GetFault().GetCause())
	require.NotContains(t, w.ledger("b").Grants(), "version 0 of contract t")
	require.Empty(t, w.status().Revoked, "the other port is as it was")
}

func TestAReportFromBeforeACutCountsForNothingAfterIt(t *testing.T) {
	w := newPortWorld(t)
	id := w.try("x")
	w.carry()
	booking := w.signedReport("bob", port.Answer{ID: id, Verb: port.Confirm, State: port.Confirmed})
	w.cutPortsLedger(w.ledger("b").Checkpoint())
	require.EqualValues(t, reason.ReportOfOtherCut, w.askPort(booking).Fault.GetCause())
	w.wantBooking(id, wire.Booking_BOOKING_PENDING)
}

// sale is a deal of a's for which b, with its outside system, and c have voted.
type sale struct {
	portWorld
	order  port.ID
	serial uint64
	// undecided is the root's state from before the votes.
	undecided testbed.Checkpoint
}

func newSale(t *testing.T) sale {
	w := sale{portWorld: newPortWorld(t)}
	w.submit(w.call("sale", "a", "start b [ ask sale ] start c [ put k 1 ]"))
	w.undecided = w.ledger("a").Checkpoint()
	w.hops("ab", "ac")
	tries := w.report("bob")
	w.report("bob", w.Carry(tries)...)
	w.order, w.serial = tries[0].ID, w.ledger("b").Holds("", "a")[0].Serial
	return w
}

// commitAndGo has the root commit, tell some ledgers, and go for good.
func (w sale) commitAndGo(told ...string) {
	w.hops(append([]string{"ba", "ca"}, told...)...)
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	w.expelRootEverywhere()
}

func (w sale) cutRoot(peers ...string) {
	w.accept(must(w.ledger("a").Cut(w.undecided, ledger.CutTerms{})), peers...)
	w.linger()
}

// Each case returns once the tree has ended on the port's ledger.
var endingsOfASale = map[string]struct {
	want port.Verb
	end  func(w sale)
}{
	"a denial after the root's cut": {port.Cancel, func(w sale) { w.cutRoot("b", "c", "d") }},
	"a commit that the root has lost": {port.Confirm, func(w sale) {
		w.hops("ba", "ca", "ac")
		w.cutRoot("b", "c", "d")
	}},
	"a commit that levelling brings": {port.Confirm, func(w sale) {
		kept := w.ledger("b").Checkpoint()
		w.run()
		w.cutPortsLedger(kept)
	}},
	"a voucher": {port.Confirm, func(w sale) {
		w.commitAndGo("ac")
		w.wantAnswer("b", w.vouchedBy("c", commitOn(w.serial)), "")
	}},
	"a commit that a fence has held up": {port.Confirm, func(w sale) {
		w.hops("ba", "ca")
		w.wantAnswer("b", expulsion("a"), "")
		w.wantAnswer("b", fence("a", w.serial), "")
		w.hops("ab")
		require.Empty(w.t, w.report("bob"))
		w.wantAnswer("b", commitOn(w.serial, w.statements("b", w.serial, "c d")...), "")
	}},
	"a guess that the root's commit then contradicts": {port.Cancel, func(w sale) {
		w.commitAndGo()
		w.guessInTurn(w.serial)
		clear(w.cut)
		w.letIn("b", "a")
		w.flow("a", "b")
	}},
	"a guess that a deposit returns": {port.Cancel, func(w sale) {
		kept := w.ledger("b").Checkpoint()
		w.commitAndGo()
		w.guessInTurn(w.serial)
		w.cutPortsLedger(kept)
	}},
}

func TestEveryEndingOfATreeListsOneConfirmOrCancel(t *testing.T) {
	long.Test(t)
	for name, ending := range endingsOfASale {
		t.Run(name, func(t *testing.T) {
			w := newSale(t)
			require.Empty(t, w.report("bob"))
			ending.end(w)
			listed := w.report("bob")
			require.Equal(t, []port.Order{{Verb: ending.want, ID: w.order, Terms: []byte("sale")}}, listed)
			w.report("bob", w.Carry(listed)...)
			w.linger()
			require.Empty(t, w.report("bob"))
			status := w.status()
			require.Zero(t, status.Held+status.Endings+status.Splits)
			require.Equal(t, w.Tally(port.Confirmed), port.TallyOf(status.Booked))
		})
	}
}

func TestATreeThatItsRootRunsAgainCancelsItsFirstOrder(t *testing.T) {
	w := newPortWorld(t)
	w.submit(w.call("funds", "b", "open f add f 10 open g add g 10"))
	const branches = "start b [ add g -1 call b [ add f -10 add f 10 ] ] start b [ add f -10 ]"
	w.submit(w.joint("x", "call b [ ask x ] "+branches))
	for range 5 {
		w.carry()
		w.pass(100)
	}
	w.wantCommitted("x")
	require.Equal(t, []uint64{1, 1}, []uint64{w.Tally(port.Cancelled).Count, w.Tally(port.Confirmed).Count})
	require.Len(t, w.Found, 2)
}

func TestAMendedDealIsBookedOnce(t *testing.T) {
	w := newPortWorld(t)
	poorer, early := w.ledger("b"), w.ledger("b").Checkpoint()
	id := w.try("sale")
	w.carry()
	fuller := must(poorer.Twin())
	w.carry()
	rival := must(poorer.Cut(early, ledger.CutTerms{}))
	w.accept(rival, "a", "c", "d")
	w.wantSaleDroppedBy("b")
	require.Empty(t, w.enact("b", ordering(port.Confirm, id[:])))
	w.carry()

	w.ledgers[1] = fuller
	must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{}))
	w.accept(must(fuller.Cut(fuller.Checkpoint(), ledger.CutTerms{Supersedes: rival.Handovers})), "a", "c", "d")
	require.True(t, slices.Contains(w.log, "a: event mended of sale"))
	w.carry()
	require.Empty(t, w.enact("b", ordering(port.Confirm, id[:])))
	w.carry()
	w.wantBooking(id, wire.Booking_BOOKING_BOOKED)
	require.Equal(t, port.Tally{}.With(id), port.TallyOf(w.status().Booked))
}
