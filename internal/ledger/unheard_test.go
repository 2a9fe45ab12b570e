package ledger_test

import (
	"crypto/sha256"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestALedgerThatWasExpelledBeforeTheLostBlocksKeepsNothingInDoubt(t *testing.T) {
	w := newCutWorld(t, nil)
	for _, name := range []string{"a", "b", "d"} {
		w.enact(name, expulsion("c"))
	}
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "d")
	w.linger()
	w.expect(map[string]bool{"b": false}, "k")
}

func TestAHolderInFormatFiveStaysInDoubtWhileItsRootHasNotHeardAParticipant(t *testing.T) {
	for _, undecided := range []bool{false, true} {
		w := newCutWorldOfFormatFive(t, nil)
		kept := w.ledger("a").Checkpoint()
		if w.submit(w.call("sale", "a", "start b [ put k 1 ] start c [ put k 1 ]")); undecided {
			kept = w.ledger("a").Checkpoint()
		}
		w.hops("ab", "ac", "ba", "ca", "ac")
		file := must(w.ledger("a").CutInFormat6(kept, ledger.CutTerms{}, false))
		w.accept(file, "b", "d")
		w.enact("a", expulsion("c"))
		w.run()
		// The root learns of b's part in this tree only once it has rejected it.
		id := datedID(w.nowMs)
		w.submit(w.call(id, "a", "call d [ call b [ put other 1 ] add none -1 ]"))
		w.hops("ad", "db", "bd", "da")
		w.wantEnding(id, "rejected")
		w.linger()
		if held := w.savedBy("b").Presences; len(held) != 1 || held[0].Tree.Id != "sale" {
			t.Fatal("b should hold only the sale, and has", held)
		}
		w.accept(file, "c")
		w.letIn("a", "c")
		w.linger()
		w.expect(map[string]bool{"b": true, "c": true}, "k")
	}
}

// forgetParticipant has a let a ledger in and commit a deal there, while b is in doubt. A cut then loses all that.
func (w cutWorld) forgetParticipant(name string, holderExpels bool) *wire.Succession {
	a := w.ledger("a")
	w.restarts = true
	if w.run(); name == "e" {
		w.trustFounders(name)
		w.letIn("b", name)
	} else {
		w.enact("a", expulsion(name))
		w.enact("d", expulsion(name))
	}
	w.run()
	kept := a.Checkpoint()
	w.letIn("a", name)
	w.run()
	w.sell(name)
	if holderExpels {
		w.enact("b", expulsion(name))
	}
	if err := w.check(name, true); err != nil || len(w.savedBy("b").Presences) != 1 {
		w.t.Fatal("only b should be in doubt:", err)
	}
	var file *wire.Succession
	if a.View().Format < limits.Format {
		file = must(a.CutInFormat6(kept, ledger.CutTerms{}, false))
	} else {
		file = must(a.Cut(kept, ledger.CutTerms{}))
	}
	w.accept(file, "b", "c", "d")
	w.linger()
	return file
}

func TestAHolderAbortsNoDealOfAParticipantThatItsRootHasForgotten(t *testing.T) {
	for _, name := range []string{"c", "e"} {
		w := cutWorld{newWorld(t, "", nil)}
		file := w.forgetParticipant(name, true)
		if w.wantDoubt(name); name == "e" {
			w.accept(file, name)
		}
		w.letIn("a", name)
		w.linger()
		w.expect(map[string]bool{"b": true, name: true}, "k")
	}
}

func TestAHolderInFormatFiveAbortsNoDealOfAParticipantThatItsRootHasForgotten(t *testing.T) {
	for _, name := range []string{"c", "e"} {
		w := cutWorld{newWorld(t, "", nil)}
		w.upgrade(5)
		if file := w.forgetParticipant(name, false); name == "e" {
			w.accept(file, name)
		}
		w.letIn("a", name)
		w.linger()
		w.expect(map[string]bool{"b": true, name: true}, "k")
	}
}

func TestAHolderInFormatFiveEndsATreeFromBeforeALossOnceItSwitches(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.hops("ab")
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.call("later", "a", "call b [ put other 1 ] add none -1"))
	w.linger()
	if held := w.savedBy("b").Presences; len(held) != 1 || held[0].Tree.Id != "sale" {
		t.Fatal("b should hold only the sale, and has", held)
	}
	w.switchFormat("b")
	w.expect(map[string]bool{"b": false}, "k")
}

func TestALedgerThatIsLetBackHasNoPartInAnEarlierTree(t *testing.T) {
	w := newCutWorld(t, nil)
	w.enact("a", expulsion("c"))
	w.submit(w.call("sale", "a", "call b [ put k 1 ] call c [ put k 1 ]"))
	w.letIn("a", "c")
	if w.run(); w.outcomes["sale"].Fault.GetCause() != string(reason.RegisteredSince) {
		t.Error(describe(w.outcomes["sale"]))
	}
	w.expect(map[string]bool{"b": false, "c": false}, "k")
}

// loseFence has b guess on c's statement of a fence, and then cuts c to before that. No batch of c's has told anyone.
func (w cutWorld) loseFence() (file *wire.Succession, serial uint64, receipt *wire.Receipt) {
	_, _, serial, receipt = w.commitUnheard()
	kept := w.ledger("c").Checkpoint()
	w.cut["c>a"], w.cut["c>b"], w.cut["c>d"] = true, true, true
	w.expelRootEverywhere()
	w.guessInTurn(serial)
	return must(w.ledger("c").Cut(kept, ledger.CutTerms{})), serial, receipt
}

func TestALedgerThatHasReliedOnAFenceGivesItBack(t *testing.T) {
	w := newCutWorld(t, nil)
	file, _, _ := w.loseFence()
	w.accept(file, "a", "b", "d")
	w.linger()
	if err := w.check("c", false); err != nil || w.ledger("c").View().Peers["a"].Fences != 1 {
		t.Error("c has no fence, and", err)
	}
}

func TestAClosedLedgerSettlesNothing(t *testing.T) {
	w := newCutWorld(t, nil)
	_, serial, receipt := w.loseFence()
	w.enact("c", expulsion("a"))
	if cause := w.enact("c", commitBy(serial, receipt)); cause != reason.NotOpenYet {
		t.Errorf("c answers %q, and %v", cause, w.check("c", false))
	}
}

func TestAFaultyHoldersDoubtDiscreditsNoOtherPeer(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	a, id := w.ledger("a"), datedID(w.nowMs)
	kept := a.Checkpoint()
	w.submit(w.call(id, "a", "start b [ put k 1 ] start c [ put k 1 ]"))
	w.hops("ab", "ac", "ba", "ca", "ac")
	serial := w.ledger("b").Holds("", "a")[0].Serial
	w.outliveRecords()
	file := must(a.Cut(kept, ledger.CutTerms{}))
	w.accept(file, "c", "d")
	w.enact("a", expulsion("b"))
	w.run()
	doubt := &ledgerpb.Doubt{Tree: &ledgerpb.Commit{Serial: serial, Signers: []string{"alice"}, Id: "x"}}
	lie := &ledgerpb.Batch{Version: limits.Version, Levelling: [][]byte{testbed.Encode(&ledgerpb.Levelling{Doubt: doubt})}}
	w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("d", [][]byte{testbed.Encode(lie)})}})
	w.ledgers = w.ledgers[:3]
	w.accept(file, "b")
	w.letIn("a", "b")
	w.linger()
	if got := w.statusOf(id); !slices.Equal(got.DroppedBy, []string{"a"}) || w.statusOf("x").Status == wire.Status_STATUS_COMMITTED {
		t.Error("the root says", got, "and", w.statusOf("x"))
	}
}

func TestACommitThatACutLeftUnconsumedIsNotCalledApplied(t *testing.T) {
	w := newCutWorld(t, &wire.Limits{IdRetentionMs: 1000})
	a, c := w.ledger("a"), w.ledger("c")
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	w.hops("ac")
	w.submit(w.call("other", "a", "call c [ ]"))
	w.hops("ca")
	part := c.Undelivered([]*testbed.Ledger{a})[0]
	for _, batch := range part.Batches[1:] {
		digest := sha256.Sum256(batch)
		part.Later = append(part.Later, digest[:])
	}
	part.Batches = part.Batches[:1]
	w.block(c, &wire.Payload{Deliveries: []*wire.Delivery{part}})
	kept := c.Checkpoint()
	w.run()
	w.outliveRecords()
	w.accept(must(c.Cut(kept, ledger.CutTerms{})), "a", "b", "d")
	w.linger()
	w.expect(map[string]bool{"c": false}, "k")
	if got := w.statusOf("sale"); got.Status != wire.Status_STATUS_COMMITTED || got.Applied {
		t.Error("the root says", got)
	}
}
