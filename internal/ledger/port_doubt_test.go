package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// purchases need the balance n of their roots, and pay through the port of b.
var purchases = map[string]string{"b": "add n -1 ask x", "a": "add n -1 call b [ ask x ]"}

// buyInLostBlocks funds and pays a purchase, and has its root and the port's ledger lose both calls.
func (w portWorld) buyInLostBlocks(root string) port.ID {
	keptByRoot, kept := w.ledger(root).Checkpoint(), w.ledger("b").Checkpoint()
	w.submit(w.call("fund", root, "open n add n 1"))
	id := w.payFor(root, purchases[root])
	w.cutWithPort(root, keptByRoot, kept)
	return id
}

func (w portWorld) payFor(root, script string) port.ID {
	w.submit(w.call("x", root, script))
	w.settle()
	order := w.report("bob")[0].ID
	w.carry()
	w.carry()
	w.wantBooking(order, wire.Booking_BOOKING_BOOKED)
	return order
}

func (w portWorld) cutWithPort(root string, keptByRoot, kept testbed.Checkpoint) {
	if root == "b" {
		w.cutPortsLedger(kept)
		return
	}
	ofRoot, ofPort := must(w.ledger(root).Cut(keptByRoot, ledger.CutTerms{})), must(w.ledger("b").Cut(kept, ledger.CutTerms{}))
	w.accept(ofRoot, "b", "c", "d")
	w.accept(ofPort, root, "c", "d")
}

// account is an audit that names some deals of alice's, and does not reconcile.
func (w portWorld) account(witness, root string, ids ...string) {
	account := new(wire.PortAccount)
	for _, id := range ids {
		account.Deals = append(account.Deals, &wire.NamedOrder{Root: root, Signers: []string{"alice"}, Call: id})
	}
	w.testify(witness, &wire.PortAudit{Review: w.status().Review, Account: account})
	w.run()
}

func (w portWorld) wantUndecided(outcome *wire.Outcome) {
	w.t.Helper()
	require.True(w.t, outcome != nil && request.AwaitsPorts(outcome) && !request.Over(outcome), "%v", outcome)
	require.Nil(w.t, outcome.Fault, "earlier programs would take it for a refusal")
}

func (w portWorld) wantSplit(outcome *wire.Outcome, root string) {
	w.t.Helper()
	require.Equal(w.t, wire.Status_STATUS_COMMITTED, outcome.GetStatus(), "%v", outcome)
	require.Equal(w.t, []string{root}, outcome.DroppedBy)
	others := map[string][]string{"a": {"b", "c", "d"}, "b": {"a", "c", "d"}}[root]
	require.Equal(w.t, others, outcome.Standing.GetDroppedBy(), "any of them may have rolled its part back")
}

// wantNeverDenied looks at everything that any block has said of an id.
func (w portWorld) wantNeverDenied(id string) {
	w.t.Helper()
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			for _, o := range append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()) {
				denies := o.GetStatus() == wire.Status_STATUS_REJECTED || o.GetStatus() == wire.Status_STATUS_REFUSED
				require.False(w.t, o.GetId() == id && denies, "%v", o)
			}
		}
	}
}

func (w portWorld) statusAt(root, id string) *wire.Outcome {
	query := &wire.Query{Ledger: root, Signer: "alice", ExpiresMs: w.nowMs + 1000}
	query.Calls = []*wire.CallRef{{Submitter: "alice", Id: id}}
	for _, leaf := range w.block(w.ledger(root), &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}}).Leaves {
		if outcomes := leaf.GetAnswer().GetOutcomes(); len(outcomes) > 0 {
			return outcomes[0]
		}
	}
	return nil
}

func TestACallThatAPortHasPaidIsNeverRejectedOrRefused(t *testing.T) {
	for root, script := range purchases {
		t.Run(root, func(t *testing.T) {
			w := newPortWorld(t)
			id := w.buyInLostBlocks(root)
			w.wantUndecided(w.sendAgain("x", root, script, 2))
			w.wantUndecided(w.sendAgain("x", root, script, 1))
			w.wantUndecided(w.sendAgain("x", root, "put other 1", 3))
			w.wantUndecided(w.statusAt(root, "x"))
			w.wantUndecided(w.sendAgain("fund", root, "open n add n 1", 2))
			w.nowMs += 1000
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain(datedID(w.nowMs), root, "put k 1", 1).GetStatus())

			w.account("bob", root, "x")
			w.wantUndecided(w.sendAgain("x", root, script, 3))
			require.Empty(t, w.enact("b", forgetting(id, root)))
			require.Nil(t, w.audit(w.status().Review, true).Fault)
			w.run()
			if root == "a" { // It is short of funds before it reaches the port, so nothing shows that it is b's.
				w.wantUndecided(w.sendAgain("x", root, script, 4))
			}
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("fund", root, "open n add n 1", 3).GetStatus())
			w.wantSplit(w.sendAgain("x", root, script, 5), root)
			w.wantSplit(w.statusAt(root, "x"), root)
			w.wantNeverDenied("x")
			require.Empty(t, w.report("bob"))
			w.wantNoHolds()
		})
	}
}

func TestACallThatAPortMayHavePaidCannotBeWithdrawn(t *testing.T) {
	w := newPortWorld(t)
	draft := w.joint("x", purchases["a"])
	id := w.buyInLostBlocks("a")
	w.wantUndecided(w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0])
	require.Empty(t, w.enact("b", forgetting(id, "a")))
	require.Nil(t, w.audit(w.status().Review, true).Fault)
	w.run()
	w.wantUndecided(w.answerTo(w.inboxQuery("bob", withdrawing(draft))).Outcomes[0])
	w.wantNeverDenied("x")
}

func TestWitnessesNarrowTheDoubtAndUseUpNoID(t *testing.T) {
	w := newPortWorld(t)
	require.Empty(t, w.enact("b", opening(&wire.Port{Name: "s", Witnesses: []string{"alice", "bob"}})))
	w.cutPortsLedger(w.ledger("b").Checkpoint())
	w.account("bob", "b", "x")
	w.account("alice", "b")
	w.wantUndecided(w.sendAgain("y", "b", "put k 1", 1))
	w.account("alice", "b", "x")
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("y", "b", "put k 1", 2).GetStatus())
	w.wantUndecided(w.sendAgain("x", "b", "put k 2", 1))

	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{AllNamed: true})))
	outcome := w.sendAgain("x", "b", "put k 2", 2)
	require.Equal(t, wire.Status_STATUS_COMMITTED, outcome.GetStatus())
	require.Empty(t, outcome.DroppedBy)
}

func TestOperatorsCanSpeakForASilentPortOrPeer(t *testing.T) {
	for name, speak := range map[string]func(portWorld) reason.Cause{
		"port": func(w portWorld) reason.Cause { return w.enact("b", repairing(&wire.PortRepair{AllNamed: true})) },
		"peer": func(w portWorld) reason.Cause { return w.enact("a", reconciled("b")) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newPortWorld(t)
			w.cutWithPort("a", w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint())
			require.True(t, w.ledger("a").Inspect().Peers[0].Untold)
			w.wantUndecided(w.sendAgain("y", "a", "put k 1", 1))
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("z", "c", "put k 1", 1).GetStatus(), "c has lost nothing")
			require.Empty(t, speak(w))
			w.run()
			require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("y", "a", "put k 1", 2).GetStatus())
			w.wantRefusal("stopped", reason.PortStopped)
		})
	}
}

func TestOperatorsTakeOrDropAPeersClaims(t *testing.T) {
	for _, expelled := range []bool{false, true} {
		t.Run(fmt.Sprint("expelled ", expelled), func(t *testing.T) {
			w := newPortWorld(t)
			w.cutWithPort("a", w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint())
			repair := &wire.PortRepair{AllNamed: true}
			for i := range 1000 { // They need several pages.
				repair.Paid = append(repair.Paid, &wire.NamedOrder{Root: "a", Signers: []string{"alice"}, Call: fmt.Sprint(i)})
			}
			require.Empty(t, w.enact("b", repairing(repair)))
			w.run()
			require.EqualValues(t, 1000, w.ledger("a").Inspect().Peers[0].Claims)
			require.Contains(t, fmt.Sprint(w.ledger("a").Estate().LeftBehind()), "undecided here: 1000.")
			w.wantUndecided(w.sendAgain("999", "a", "put k 1", 1))
			w.expect(map[string]bool{"a": false}, "k")
			if expelled {
				require.Empty(t, w.enact("a", expulsion("b")))
			}
			require.Empty(t, w.enact("a", reconciled("b")))
			require.Zero(t, w.ledger("a").Inspect().Peers[0].Claims)
			outcome := w.sendAgain("999", "a", "put k 1", 2)
			require.Equal(t, wire.Status_STATUS_COMMITTED, outcome.GetStatus())
			require.Equal(t, expelled, len(outcome.DroppedBy) == 0)
			w.expect(map[string]bool{"a": expelled}, "k")
		})
	}
}

func TestAnOrderThatIsOpenAtCutsKeepsItsDealUndecided(t *testing.T) {
	for root := range purchases {
		for _, paid := range []bool{true, false} {
			t.Run(fmt.Sprint(root, paid), func(t *testing.T) {
				w := newPortWorld(t)
				script := map[string]string{"a": "call b [ ask x ]", "b": "ask x call c [ put k 1 ]"}[root]
				keptByRoot := w.ledger(root).Checkpoint()
				w.submit(w.call("x", root, script))
				w.settle()
				tries := w.report("bob")
				w.report("bob", w.Carry(tries)...)
				kept := w.ledger("b").Checkpoint()
				if paid { // Only the outside system hears of the commit.
					w.Carry([]port.Order{{Verb: port.Confirm, ID: tries[0].ID, Terms: tries[0].Terms}})
				}
				w.cutWithPort(root, keptByRoot, kept)
				require.Nil(t, w.audit(w.status().Review, true).Fault)
				w.linger()
				w.wantUndecided(w.sendAgain("x", root, script, 2))
				w.carry()
				w.run()
				if paid {
					w.wantUndecided(w.sendAgain("x", root, script, 3))
					require.Empty(t, w.enact("b", ordering(port.Confirm, tries[0].ID[:])))
					w.carry()
					w.run()
					w.wantSplit(w.sendAgain("x", root, script, 4), root)
					w.wantNeverDenied("x")
				} else {
					w.sendAgain("x", root, script, 3)
					w.carry()
					w.carry()
					w.wantCommitted("x")
				}
				require.EqualValues(t, 1, w.Tally(port.Confirmed).Count)
			})
		}
	}
}

func TestAnIDThatWasDrawnTwiceSplitsTheDealThatWasPaid(t *testing.T) {
	for _, named := range []bool{true, false} {
		t.Run(fmt.Sprint("named ", named), func(t *testing.T) {
			w := newPortWorld(t)
			b, old := w.ledger("b"), w.ledger("b").Checkpoint()
			id := w.payFor("b", "ask x")
			require.NoError(t, b.Restart(old))
			w.submit(w.call("new", "b", "ask new"))
			require.Equal(t, id, w.report("bob")[0].ID)
			w.cutPortsLedger(b.Checkpoint())
			w.carry()
			if !named { // The operators take it for the open order's own payment.
				require.Empty(t, w.enact("b", ordering(port.Confirm, id[:])))
				w.carry()
				require.Nil(t, w.audit(w.status().Review, true).Fault)
				w.wantUndecided(w.sendAgain("x", "b", "ask x", 2))
				return
			}
			w.account("bob", "b", "x")
			require.Empty(t, w.enact("b", forgetting(id, "b")))
			require.Equal(t, w.Tally(port.Confirmed), port.TallyOf(w.status().Booked))
			require.Nil(t, w.audit(w.status().Review, true).Fault)
			w.wantSplit(w.sendAgain("x", "b", "ask x", 2), "b")
			w.sendAgain("new", "b", "ask new", 2)
			w.carry()
			w.wantCommitted("new")
			require.Empty(t, w.outcomes["new"].DroppedBy)
		})
	}
}

const collection = "attempt due 1500 [ either [ add n -1 call b [ ask x ] ] [ put defaulted 1 ] ]"

func TestAFiringThatAPortHasPaidNeverDefaults(t *testing.T) {
	w := newPortWorld(t)
	w.submit(w.call("lend", "a", "open n add n 1 "+collection))
	keptByRoot, kept := w.ledger("a").Checkpoint(), w.ledger("b").Checkpoint()
	firing := w.timersOf("alice")[0]
	w.pass(2000)
	w.settle()
	id := w.report("bob")[0].ID
	w.carry()
	w.carry()
	w.cutWithPort("a", keptByRoot, kept)
	w.nowMs += 1000
	w.submit(w.fresh(datedID(w.nowMs), "a", "add n -1"))
	w.releaseTimers()
	w.live(10_000)

	order := &wire.NamedOrder{Id: id[:], Root: "a", Signers: []string{firing.Submitter}, Call: firing.Id}
	require.Empty(t, w.enact("b", repairing(&wire.PortRepair{Forgotten: []*wire.NamedOrder{order}, AllNamed: true})))
	w.run()
	w.live(35_000)
	require.Len(t, w.timersOf("alice"), 1)
	w.submit(w.fresh("refill", "a", "add n 1"))
	w.live(35_000)
	w.requireNoTimers()
	w.expect(map[string]bool{"a": false}, "defaulted")
	w.wantNeverDenied(firing.Id)
	require.Positive(t, w.splitsTold(false))
	require.EqualValues(t, 1, w.Tally(port.Confirmed).Count)
}

// foundAgain begins a new consortium from some exports.
func foundAgain(t *testing.T, nowMs int64, exports map[string]map[string]string) cutWorld {
	w := cutWorld{newWorld(t, "", nil)}
	w.ledgers, w.restarts, w.nowMs = w.ledgers[:4], true, nowMs
	for name, lines := range exports {
		w.ledger(name).Config.Ledger.StateHash = []byte(name)
		for key, value := range lines {
			require.NoError(t, ledger.Import(w.ledger(name).Store, key, []byte(value)))
		}
	}
	for _, l := range w.ledgers {
		l.Ledger = must(ledger.New(l.Config))
		w.block(l, &wire.Payload{})
	}
	return w
}

func TestANewFoundingRunsNoCallThatAPeerHasApplied(t *testing.T) {
	old := newTimerWorld(t)
	old.submit(old.call("set", "a", `at x 2500 [ "charge" ]`))
	ofRoot := old.exportOf("a")
	old.live(5000)
	dated := datedID(old.nowMs)
	for _, id := range []string{"lost", dated} {
		old.submit(old.fresh(id, "a", "call b [ add n 1 ]"))
		old.run()
	}
	require.Equal(t, "3", old.count("b"))

	w := portWorld{cutWorld: foundAgain(t, old.nowMs, map[string]map[string]string{"a": ofRoot, "b": old.exportOf("b")})}
	w.cut["b>a"] = true
	w.wantUndecided(w.sendAgain("new", "a", "put k 1", 1))
	clear(w.cut)
	w.run()
	w.releaseTimers()
	w.live(10_000)
	w.requireNoTimers()
	require.Positive(t, w.splitsTold(false))
	w.wantSplit(w.sendAgain("lost", "a", "call b [ add n 1 ]", 1), "a")
	require.Equal(t, wire.Status_STATUS_TOO_OLD, w.sendAgain(dated, "a", "call b [ add n 1 ]", 1).GetStatus())
	require.Equal(t, wire.Status_STATUS_COMMITTED, w.sendAgain("new", "a", "put k 1", 2).GetStatus())
	require.Equal(t, "3", w.count("b"))
}

func TestANewFoundingWaitsForItsPorts(t *testing.T) {
	for root, script := range purchases {
		t.Run(root, func(t *testing.T) {
			old := newPortWorld(t)
			exports := map[string]map[string]string{"a": old.exportOf("a"), "b": old.exportOf("b")}
			old.submit(old.call("fund", root, "open n add n 1"))
			id := old.payFor(root, script)

			w := portWorld{foundAgain(t, old.nowMs, exports), old.System}
			w.run()
			w.wantUndecided(w.sendAgain("x", root, script, 1))
			require.Empty(t, w.enact("b", forgetting(id, root)))
			require.Nil(t, w.audit(w.status().Review, true).Fault)

			// What the repair has named outlasts another founding.
			exports = map[string]map[string]string{"a": w.exportOf("a"), "b": w.exportOf("b")}
			w = portWorld{foundAgain(t, w.nowMs, exports), old.System}
			require.Nil(t, w.audit(w.status().Review, true).Fault)
			w.run()
			w.sendAgain("fund", root, "open n add n 1", 1)
			require.True(t, request.Over(w.sendAgain("x", root, script, 1)))
			w.wantNeverDenied("x")
			require.Empty(t, w.report("bob"))
		})
	}
}

func TestAPeersCutHoldsTheTimersThatReachIt(t *testing.T) {
	for name, steps := range map[string]string{
		"directly": "call b [ add n -1 ]", "through another": "call c [ call b [ add n -1 ] ]",
		"by a later timer": "attempt next 0 [ either [ call b [ add n -1 ] ] [ put defaulted 1 ] ]",
	} {
		t.Run(name, func(t *testing.T) {
			w := newTimerWorld(t)
			w.submit(w.call("lend", "a", "attempt due 9000 [ either [ "+steps+" ] [ put defaulted 1 ] ] "+
				"at local 9000 [ add n 1 ] at other 9000 [ call d [ put k 1 ] ] at reads 9000 [ call b [ balance n ] add n 10 ]"))
			kept := w.ledger("b").Checkpoint()
			w.submit(w.call("deposit", "b", "add n 1"))
			w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
			w.live(20_000)
			w.expect(map[string]bool{"a": false}, "defaulted")
			w.expect(map[string]bool{"d": true}, "k")
			require.Equal(t, "1", w.count("a"))
			require.Len(t, w.timersOf("alice"), 2)
			for _, timer := range w.timersOf("alice") {
				require.EqualValues(t, reason.TimerAwaitsPeer, timer.Refusal.GetCause())
			}
			require.Nil(t, w.ledger("c").Inspect().HeldTimers, "it has no timers")

			w.submit(w.fresh("deposit", "b", "add n 1"))
			w.releaseTimers("s/reads")
			w.live(5000)
			require.Equal(t, []string{"reads"}, w.heldTimers())
			require.Len(t, w.timersOf("alice"), 1)
			require.Equal(t, "0", w.count("b"))
			w.expect(map[string]bool{"a": false}, "defaulted")
		})
	}
}
