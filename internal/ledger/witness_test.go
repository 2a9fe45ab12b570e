package ledger_test

import (
	"fmt"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A restored ledger learns that its backup lacks a block only from a peer that holds a certificate of it.
func TestPeersWitnessFencesAndSettlements(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 0\nc f 0")
	serial := w.strand("t")
	w.wantAnswer("c", expulsion("a"), "")
	w.cut["d>c"] = true // A peer that c suspects may be back before the restore.
	w.submit(w.fresh("doubt", "c", "call d [ ]"))
	w.pass(leaseMs)
	if !w.ledger("c").View().Peers["d"].Suspected {
		t.Fatal("c does not suspect d")
	}
	for _, change := range []*wire.Proposal{
		fence("a", serial), settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true, Fenced: true}),
	} {
		before := w.ledger("c").View().Peers
		w.wantAnswer("c", change, "")
		w.settle()
		for _, name := range []string{"b", "d"} {
			if w.ledger(name).View().Peers["c"].Received <= before[name].Sent {
				t.Errorf("%s has seen nothing of the block with %v", name, change)
			}
		}
	}
}

func (w *world) wantWitnesses(serial uint64, want string) {
	w.t.Helper()
	fate := fateOn(w.ledger("c"), "a", serial)
	if got := fmt.Sprint(fate.Witnesses, fate.Awaited); got != want {
		w.t.Fatalf("the witnesses and the awaited are %s, want %s", got, want)
	}
}

func TestAStepIsWitnessedOnlyByThoseWhoHaveAcknowledgedIt(t *testing.T) {
	w := newWorldOfFormatFour(t, "b f 0\nc f 0")
	w.restarts = true
	serial := w.strand("t")
	w.wantAnswer("c", expulsion("a"), "")
	w.pass(leaseMs)
	w.cut["c>b"], w.cut["c>d"] = true, true
	w.wantAnswer("c", fence("a", serial), "")
	w.pass(1000)
	w.wantWitnesses(serial, "[] [b d]")
	w.cut["c>d"] = false
	w.pass(1000)
	w.wantWitnesses(serial, "[d] [b]")

	// b acknowledges the fence only once the guess has been made, which says nothing of that.
	w.cut["c>d"] = true
	w.deliver(w.ledger("c"), w.ledger("b"))
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: true, Fenced: true}), "")
	w.pass(1000)
	w.wantWitnesses(serial, "[] [b d]")
	w.cut["c>b"] = false
	w.pass(1000)
	w.wantWitnesses(serial, "[b] [d]")
}

func TestAPeerThatIsLetBackWitnessesAnEarlierGuess(t *testing.T) {
	for _, format := range []uint32{3, limits.Format} {
		w := newWorld(t, "b f 0\nc f 0", nil)
		w.upgrade(format)
		serial := w.strand("t")
		for _, name := range []string{"a", "b", "d"} {
			w.wantAnswer("c", expulsion(name), "")
		}
		w.pass(leaseMs)
		w.wantAnswer("c", settlement(&wire.Settlement{Root: "a", Serial: serial, Guess: format > 3}), "")
		w.upgrade(limits.Format)
		w.pass(1000)
		w.wantWitnesses(serial, "[] []")
		w.wantAnswer("c", registration(w.ledger("b").View().Validators), "")
		w.pass(1000)
		w.wantWitnesses(serial, "[b] []")
	}
}

func TestALedgerKeepsTheCertificateOfACommitThatItHasOnlyRead(t *testing.T) {
	w := newWorldOfFormatFour(t, "")
	d, c := newRogue(w), w.ledger("c")
	d.start(d.call(d.tree(1), "c/s.run", "put k v", 0))
	w.pass(leaseMs)
	w.wantAnswer("c", expulsion("d"), "")
	w.wantAnswer("c", fence("d", 1), "")
	w.restarts = true
	commit := testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Commits: []uint64{1}, Counted: []uint32{1}})
	first, both := c.Forged("d", [][]byte{commit}), c.Forged("d", [][]byte{commit, testbed.Encode(&ledgerpb.Batch{Stamp: 1})})
	deliver := func(delivery, want *wire.Delivery) {
		t.Helper()
		w.block(c, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
		if !proto.Equal(c.View().Peers["d"].Latest, want.Certificate) {
			t.Errorf("c has not kept the certificate of the last batch that it has read")
		}
	}
	deliver(first, first)
	deliver(both, both)
	deliver(first, both)
	w.wantAnswer("c", settlement(&wire.Settlement{Root: "d", Serial: 1, Guess: true, Fenced: true}), "")
	deliver(first, both)
}

func TestALedgerKeepsTheCertificateOfABatchThatItHasAppliedInPart(t *testing.T) {
	w := newWorld(t, "", nil)
	d, b := newRogue(w), w.ledger("b")
	commits := &ledgerpb.Batch{Version: limits.Version}
	for serial := range uint64(heavyTrees) {
		d.start(d.call(d.tree(serial), "b/s.run", heavyScript, 0))
		w.drain(b, &wire.Payload{})
		commits.Commits, commits.Counted = append(commits.Commits, serial), append(commits.Counted, 1)
	}
	w.restarts = true
	delivery := b.Forged("d", [][]byte{testbed.Encode(commits)})
	w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
	if b.Received("d") >= delivery.First {
		t.Fatal("one block had room for all the commits")
	}
	if !proto.Equal(b.View().Peers["d"].Latest, delivery.Certificate) {
		t.Error("b has not kept the certificate")
	}
}

// settleWithCertificate commits a stranded tree of a on c by its proof, and returns what c then shows to a.
func settleWithCertificate(t *testing.T, certificate func(*wire.ValidatorSet) *wire.Certificate) (sent, kept *wire.Certificate) {
	w := newWorldOfFormatFour(t, "c f 0")
	w.restarts = true
	d, c := newRogue(w), w.ledger("c")
	w.submit(w.fresh("t", "a", "start c [ add f 1 ] start d [ ] join 0 join 1"))
	w.settle()
	w.cut["a>c"] = true
	call := d.calls("a")[0]
	d.answer(call)
	w.wantAnswer("c", expulsion("a"), "")
	sent = certificate(c.View().Peers["a"].Validators)
	w.wantAnswer("c", settlement(&wire.Settlement{
		Root: "a", Serial: call.Tree.Serial, Commit: true, Proof: w.outcomes["t"].Nonce, Certificate: testbed.Encode(sent),
	}), "")
	if w.balance("c", "f") != 1 {
		t.Fatal("the tree was not committed")
	}
	w.restart("c")
	return sent, w.ledger("c").View().Peers["a"].Settled
}

func certificateOfA(set *wire.ValidatorSet, signers uint32, epoch uint64) *wire.Certificate {
	header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", Epoch: epoch, Height: 1000}
	return testbed.Certify(set, signers, testbed.Encode(header))
}

func TestASettlementKeepsTheCertificateOfItsReceiptOnlyIfTheRootSignedIt(t *testing.T) {
	sent, kept := settleWithCertificate(t, func(set *wire.ValidatorSet) *wire.Certificate {
		return certificateOfA(set, testbed.Quorum, 0)
	})
	if !proto.Equal(sent, kept) {
		t.Errorf("c has kept %v", kept)
	}
	_, kept = settleWithCertificate(t, func(set *wire.ValidatorSet) *wire.Certificate { return certificateOfA(set, 0b1111, 0) })
	if kept != nil {
		t.Errorf("c has kept a certificate of four seats")
	}
}
