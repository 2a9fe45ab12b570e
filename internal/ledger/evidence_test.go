package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const bothLegs = "call b [ add f 1 ] call c [ add f 1 ]"

func evidence(statements ...*wire.FateStatement) *wire.SettlementEvidence {
	e := new(wire.SettlementEvidence)
	for _, statement := range statements {
		e.Statements = append(e.Statements, testbed.Encode(statement))
	}
	return e
}

// question is what one ledger would have another asked about a tree of a's.
func (w *world) question(at, asked string, serial uint64) *wire.FateRequest {
	return fate.Question(asked, "a", serial, fateOn(w.ledger(at), "a", serial).LeaseEnd)
}

func (w *world) statements(at string, serial uint64, from string) (statements []*wire.FateStatement) {
	for name := range strings.FieldsSeq(from) {
		w.block(w.ledger(name), &wire.Payload{})
		statements = append(statements, w.ledger(name).Fate(w.question(at, name, serial)).Statement)
	}
	return statements
}

func guessOn(serial uint64, statements ...*wire.FateStatement) *wire.Proposal {
	return settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true, Evidence: evidence(statements...)})
}

func commitOn(serial uint64, statements ...*wire.FateStatement) *wire.Proposal {
	return settlement(&wire.Settlement{Root: "a", Serial: serial, Commit: true, Evidence: evidence(statements...)})
}

func commitBy(serial uint64, receipt *wire.Receipt) *wire.Proposal {
	carried := &wire.SettlementEvidence{Receipt: testbed.Encode(receipt)}
	return settlement(&wire.Settlement{Root: "a", Serial: serial, Commit: true, Evidence: carried})
}

// strandBoth commits a tree of a's that neither b nor c hears of, and returns its serial and its receipt.
func (w *world) strandBoth() (serial uint64, receipt *wire.Receipt) {
	w.submit(w.fresh("t", "a", bothLegs))
	for !w.committed("t") {
		for _, link := range []string{"ab", "ba", "ac", "ca"} {
			w.deliver(w.ledger(link), w.ledger(link[1:]))
		}
	}
	isOutcome := func(leaf ledger.Leaf) bool { return leaf.GetOutcome() != nil }
	receipt = w.ledger("a").Receipt(slices.IndexFunc(w.executed[len(w.executed)-1].result.Leaves, isOutcome))
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	return w.ledger("c").Holds("", "a")[0].Serial, receipt
}

func (w *world) expelRootEverywhere() {
	for _, name := range []string{"b", "c", "d"} {
		w.wantAnswer(name, expulsion("a"), "")
	}
	w.pass(leaseMs)
}

func TestLedgersGuessOnlyInTurnAndOnEveryOthersStatement(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	w.restarts = true
	serial, receipt := w.strandBoth()
	w.wantAnswer("b", expulsion("a"), "")
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "may yet commit it")
	w.pass(leaseMs)
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "c, d could still take part")
	w.expelRootEverywhere()
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "d")...), "no statement from c")
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d")...), "first be fenced on c")
	w.wantAnswer("c", fence("a", serial), "")
	undecided := w.statements("c", serial, "b d")
	w.wantAnswer("c", guessOn(serial, undecided...), "b must settle the tree first")
	w.wantAnswer("c", commitBy(serial, receipt), "no statement from b, d")
	w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "a c d")...), "its root has committed it")

	// b is never sent a batch, and is the witness of c's fence all the same.
	fenced := w.statements("b", serial, "c d")
	w.wantAnswer("b", guessOn(serial, fenced...), "")
	if kept := w.ledger("b").View().Peers["c"].Settled; !proto.Equal(kept, fenced[0].Certificate) {
		t.Errorf("b has kept %v", kept)
	}
	w.wantAnswer("c", commitOn(serial, append(undecided, w.statements("c", serial, "a")...)...), "b must settle the tree first")
	w.wantAnswer("c", commitOn(serial, w.statements("c", serial, "a b d")...), "settled as an abort on b")
	w.wantAnswer("c", guessOn(serial, w.statements("c", serial, "a b d")...), "")
	w.wantFates(serial, "COMMITTED ABORTED ABORTED")
}

func TestACommitNeedsMoreThanTheRootsProof(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	serial, receipt := w.strandBoth()
	w.expelRootEverywhere()
	proof := w.outcomes["t"].Nonce
	bare := &wire.Settlement{Root: "a", Serial: serial, Commit: true, Guess: true, Proof: proof}
	w.wantAnswer("c", settlement(bare), "no ledger has")
	claim := &wire.FateResponse{Fate: wire.Fate_FATE_COMMITTED, CommitProof: proof}
	for _, seats := range []uint32{0, 0b1111} {
		w.wantAnswer("c", commitOn(serial, w.ledger("b").SignFate(w.question("c", "b", serial), claim, seats)), "is not certified")
	}
	edited := proto.CloneOf(receipt)
	edited.Proof.Salt[0]++
	w.wantAnswer("c", commitBy(serial, edited), "the receipt does not show")

	w.wantAnswer("b", commitBy(serial, receipt), "")
	applied := w.statements("c", serial, "b")
	w.wantAnswer("c", expulsion("b"), "")
	w.wantAnswer("c", asGuess(commitOn(serial, applied...)), "no ledger has")
	w.wantAnswer("c", registration(w.ledger("b").View().Validators), "")
	w.wantAnswer("c", w.vouchedBy("b", commitOn(serial, applied...)), uncertified) // A receipt is not passed on.
	w.wantAnswer("c", asGuess(commitOn(serial, applied...)), "")
	if b, c := w.balance("b", "f"), w.balance("c", "f"); b != 1 || c != 1 {
		t.Errorf("b has %d, and c has %d", b, c)
	}
}

// d takes part in a's tree. Once a has committed it, d calls c again, and c votes a second time.
func TestAStatementCommitsOnlyTheVotesThatTheRootCounted(t *testing.T) {
	w := newWorld(t, "c f 0", nil)
	d := newRogue(w)
	w.submit(w.fresh("t", "a", "start c [ add f 1 ] start d [ ] join 0 join 1"))
	w.settle()
	w.cut["a>c"] = true
	call := d.calls("a")[0]
	d.answer(call)
	d.start(d.call(call.Tree, "c/s.run", "add f 10", 1, 0))
	w.wantAnswer("c", expulsion("a"), "")
	w.wantAnswer("c", commitOn(call.Tree.Serial, w.statements("c", call.Tree.Serial, "a")...), "")
	if got := w.balance("c", "f"); got != 1 {
		t.Errorf("c has %d", got)
	}
}

func TestAStatementIsOfTheEpochThatIsKnownOrOfALaterOne(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	w.restarts = true
	serial := w.strand("t")
	w.wantAnswer("c", expulsion("a"), "")
	before := w.statements("c", serial, "b")
	w.rotate(w.ledger("b"), 0)
	w.wantAnswer("c", registration(w.ledger("b").View().Validators), "")
	w.wantAnswer("c", commitOn(serial, before...), "propose again")
	w.cut["b>c"] = true
	w.rotate(w.ledger("b"), 1)
	w.wantAnswer("c", w.vouchedBy("b", commitOn(serial, w.statements("c", serial, "b")...)), "")
	if b := w.ledger("c").View().Peers["b"]; b.Validators.Epoch != 2 || b.Settled == nil {
		t.Errorf("c knows b in epoch %d, and has kept %v", b.Validators.Epoch, b.Settled)
	}
}

func TestRetiredValidatorsVouchOnlyForWhatTheyCouldHaveCertified(t *testing.T) {
	w := newWorld(t, "b f 0\nc f 0", nil)
	a, c := w.ledger("a"), w.ledger("c")
	first := a.View().Validators
	w.rotate(a, 0)
	w.pass(1000)
	second := a.View().Validators
	serial, receipt := w.strandBoth()
	w.rotate(a, 1)
	w.block(c, &wire.Payload{Deliveries: []*wire.Delivery{{Handovers: a.View().Handovers}}})
	w.wantAnswer("c", expulsion("a"), "")
	resigned := func(set *wire.ValidatorSet, height uint64) *wire.Receipt {
		forged, header := proto.CloneOf(receipt), new(wire.Header)
		must(0, proto.Unmarshal(forged.Certificate.Header, header))
		header.Epoch, header.Height = set.Epoch, height
		forged.Certificate = testbed.Certify(set, testbed.Quorum, testbed.Encode(header))
		return forged
	}
	w.wantAnswer("c", commitBy(serial, resigned(first, 1)), "the receipt does not show")
	w.wantAnswer("c", commitBy(serial, resigned(second, a.View().Height+1)), "the receipt does not show")
	if epoch := c.View().Peers["a"].Validators.Epoch; epoch != 2 {
		t.Fatalf("c knows a in epoch %d", epoch)
	}
	w.wantAnswer("c", commitBy(serial, receipt), "")
}

func TestEverySettledCommitLeavesSomethingToShowARestoredRoot(t *testing.T) {
	for _, rotated := range []bool{false, true} {
		for _, byReceipt := range []bool{false, true} {
			w := newWorld(t, "b f 0\nc f 0", nil)
			w.restarts = true
			serial, receipt := w.strandBoth()
			a := w.ledger("a")
			if rotated {
				w.rotate(a, 0)
			}
			w.wantAnswer("c", expulsion("a"), "")
			proposal, want := commitBy(serial, receipt), receipt.Certificate
			if !byReceipt {
				stated := w.statements("c", serial, "a")
				proposal, want = commitOn(serial, stated...), stated[0].Certificate
			}
			w.wantAnswer("c", proposal, "")
			if kept := w.ledger("c").View().Peers["a"].Settled; !proto.Equal(kept, want) {
				t.Errorf("rotated: %t, by receipt: %t; c has kept %v", rotated, byReceipt, kept)
			}
		}
	}
}

// A root that has lost a commit would run its id again, under another serial.
func TestTheIDOfASettledCommitNeverRunsAgain(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.restarts = true
	d := newRogue(w)
	send := func(serial uint64, id string, dryRun bool) (cause string) {
		tree := d.tree(serial)
		tree.Id, tree.DryRun = id, dryRun
		d.start(d.call(tree, "b/s.run", "add f 1", 0))
		for _, failure := range d.heard("b").Failures {
			if failure.Serial == serial {
				return failure.Fault.Code + " " + failure.Fault.Cause
			}
		}
		return ""
	}
	for serial, id := range []string{"paid", "dropped"} {
		send(uint64(serial), id, false)
		w.expelAndSettle("b", "d", uint64(serial), id == "paid")
		w.wantAnswer("b", registration(w.ledger("d").View().Validators), "")
		d.send("b", new(ledgerpb.Batch))
	}
	got := []string{send(2, "paid", false), send(3, "paid", true), send(4, "dropped", false)}
	if want := []string{"conflict settled_before", "", ""}; !slices.Equal(got, want) {
		t.Errorf("got %q, want %q", got, want)
	}
}

func TestALatecomerThatATreeNamesIsRegisteredOrExpelledBeforeAGuess(t *testing.T) {
	for _, registered := range []bool{false, true} {
		w := newWorld(t, "b f 0\nc f 0", nil)
		w.restarts = true
		w.wantAnswer("a", registration(w.ledger("e").View().Validators), "")
		serial, _ := w.strandBoth()
		w.expelRootEverywhere()
		w.wantAnswer("e", expulsion("a"), "")
		w.wantAnswer("c", fence("a", serial), "")
		without := guessOn(serial, w.statements("b", serial, "c d")...)
		without.GetSettlement().Without = []string{"e"}
		w.wantAnswer("b", without, "no statement from e")
		w.wantAnswer("b", guessOn(serial, w.statements("b", serial, "c d e")...), "ledger e is not certified")
		if w.wantAnswer("b", expulsion("e"), ""); registered {
			w.wantAnswer("b", registration(w.ledger("e").View().Validators), "")
			w.wantAnswer("b", without, "no statement from e")
			without = guessOn(serial, w.statements("b", serial, "c d e")...)
		}
		w.wantAnswer("b", without, "")
	}
}

func TestOnlyAPeerThatIsKnownToBeInFormatFourMayGoUnsigned(t *testing.T) {
	for _, switched := range []bool{false, true} {
		w := newWorldOfFormatFour(t, "b f 0\nc f 0")
		serial, _ := w.strandBoth()
		w.expelRootEverywhere()
		w.wantAnswer("c", fence("a", serial), "")
		upgrade := func(name string) {
			must(0, w.ledger(name).Upgrade(w.nowMs))
			w.ledger(name).Format = limits.Format
			w.pass(1000)
		}
		upgrade("b")
		want := ""
		if switched {
			upgrade("c")
			want = "ledger c is not certified"
		}
		stated := w.statements("b", serial, "a c d")
		for _, statement := range stated {
			statement.Signatures = nil
		}
		w.wantAnswer("b", commitOn(serial, stated[0]), "ledger a is not certified")
		w.wantAnswer("b", guessOn(serial, stated[1:]...), want)
	}
}

// d stands in for the part of a's past that a has lost.
func TestARootThatRunsASettledCallAgainRefusesItAndSaysWhy(t *testing.T) {
	for _, script := range []string{"call c [ add f 1 ]", "call b [ call c [ add f 1 ] ]"} {
		w := newWorld(t, "c f 0", nil)
		d, call := newRogue(w), w.fresh("t", "a", script)
		lost := d.tree(1)
		lost.Root, lost.Id = "a", call.Id
		w.cut["c>a"] = true
		d.start(d.call(lost, "c/s.run", "add f 1", 0))
		w.expelAndSettle("c", "a", 1, true)
		w.wantAnswer("c", registration(w.ledger("a").View().Validators), "")
		w.cut["c>a"] = false
		w.pass(5000)
		w.submit(call)
		w.pass(1000)
		got := w.outcomes["t"]
		if got.Status != wire.Status_STATUS_REFUSED || got.Fault.Cause != "settled_before" || w.balance("c", "f") != 1 {
			t.Errorf("%s: c has %d, and a says %v", script, w.balance("c", "f"), got)
		}
	}
}
