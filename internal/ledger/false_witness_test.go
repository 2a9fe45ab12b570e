package ledger_test

import (
	"bytes"
	"encoding/binary"
	"strconv"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const uncertified = "nothing that the root has certified"

func asGuess(commit *wire.Proposal) *wire.Proposal {
	commit.GetSettlement().Guess = true
	return commit
}

func (w *world) voucherOf(ledger string, serial uint64) []byte {
	clue, _ := request.FateTokens(ledger, serial)
	return w.ledger(ledger).Fate(&wire.FateRequest{Root: "a", Clue: clue, WantsVoucher: true}).Voucher
}

func (w *world) vouchedBy(ledger string, commit *wire.Proposal) *wire.Proposal {
	commit.GetSettlement().Evidence.Voucher = w.voucherOf(ledger, commit.GetSettlement().Serial)
	return commit
}

func (w *world) savedBy(ledger string) *ledgerpb.Saved {
	saved := new(ledgerpb.Saved)
	must(0, saved.UnmarshalVT(w.ledger(ledger).Save()))
	return saved
}

// proofOfALiar is made from the secret of the one vote that a ledger has cast.
func (w *world) proofOfALiar(ledger string) (serial uint64, proof []byte) {
	tree := w.savedBy(ledger).Presences[0]
	return tree.Tree.Serial, request.CommitProof([]string{ledger}, tree.Secrets)
}

// Ledger d is faulty as a whole, and a liar on c has read the secret of c's vote for it.
func TestAFaultyLedgerAndOneLiarCannotCommitARejectedTree(t *testing.T) {
	w := newWorld(t, "c f 0", nil)
	w.submit(w.fresh("t", "a", "call c [ add f 1 ] add none -1"))
	w.deliver(w.ledger("a"), w.ledger("c"))
	w.cut["a>c"] = true
	w.wantEnding("t", "rejected")
	w.expelRootEverywhere()

	serial, proof := w.proofOfALiar("c")
	for _, claim := range []*wire.FateResponse{{Fate: wire.Fate_FATE_COMMITTED}, {CommitHeld: true}} {
		claim.CommitProof = proof
		lie := w.ledger("d").SignFate(w.question("c", "d", serial), claim, 0b1111111)
		commit := commitOn(serial, lie)
		w.wantAnswer("c", commit, uncertified)
		commit = commitOn(serial)
		commit.GetSettlement().Evidence.Voucher = testbed.Encode(&wire.Voucher{Statement: lie})
		w.wantAnswer("c", commit, "does not show that the root certified")
	}
	w.wantAnswer("c", expulsion("d"), "")
	w.wantAnswer("c", guessOn(serial, w.statements("c", serial, "b")...), "")
}

func TestAVoucherShowsOneCommitAndIsPassedOn(t *testing.T) {
	const deal = "start b [ claim ] start c [ claim ] start d [ claim ]"
	w := newCutWorld(t, nil)
	w.submit(w.call("one", "a", deal), w.call("other", "a", deal))
	w.hops("ab", "ac", "ad", "ba", "ca", "da")
	w.submit(w.call("later", "a", "call b [ ]"))
	w.hops("ab")
	w.cut["a>c"], w.cut["a>d"] = true, true
	w.expelRootEverywhere()
	held := w.savedBy("c").Presences
	serial, other := held[0].Tree.Serial, held[1].Tree.Serial
	encoded, voucher := w.voucherOf("b", serial), new(wire.Voucher)
	must(0, voucher.UnmarshalVT(encoded))
	if len(voucher.Later) == 0 || bytes.Contains(encoded, binary.BigEndian.AppendUint64(nil, other)) {
		t.Fatal("the voucher should lead past a later batch, and hide the other tree:", voucher)
	}
	forge := func(serial uint64, change func(*wire.Voucher)) {
		t.Helper()
		forged, commit := proto.CloneOf(voucher), commitOn(serial)
		change(forged)
		commit.GetSettlement().Evidence.Voucher = testbed.Encode(forged)
		w.wantAnswer("c", commit, "does not show that the root certified")
	}
	forge(other, func(*wire.Voucher) {})
	forge(other, func(v *wire.Voucher) { binary.BigEndian.PutUint64(v.Commit.Leaf, other) })
	forge(serial, func(v *wire.Voucher) { v.Commit.Path = v.Commit.Path[1:] })
	forge(serial, func(v *wire.Voucher) { v.Later = nil })
	forge(serial, func(v *wire.Voucher) { v.Head = nil })
	forge(serial, func(v *wire.Voucher) { v.Head.Proof.Salt[0]++ })
	forge(serial, func(v *wire.Voucher) {
		v.Head.Certificate = testbed.Certify(w.ledger("a").View().Validators, 0b11, v.Head.Certificate.Header)
	})
	w.wantAnswer("c", w.vouchedBy("b", commitOn(serial)), "")
	w.wantAnswer("d", w.vouchedBy("c", commitOn(serial)), "")
}

func TestALedgerVouchesForACommitThatItHoldsUpOrHasSettledOnTheRootsWord(t *testing.T) {
	for _, fenced := range []bool{false, true} {
		w := newCutWorld(t, nil)
		_, _, serial, _ := w.commitUnheard()
		if w.expelRootEverywhere(); fenced {
			w.wantAnswer("c", fence("a", serial), "")
			w.hops("ac", "ac")
		} else {
			w.wantAnswer("c", commitOn(serial, w.statements("c", serial, "a")...), "")
		}
		w.wantAnswer("b", w.vouchedBy("c", commitOn(serial)), "")
	}
}

func TestOnlyTheCertificatesOfUnfinishedCommitsAreKept(t *testing.T) {
	w := newCutWorld(t, nil)
	w.sell("c")
	for id := range 50 {
		w.submit(w.call(strconv.Itoa(id), "a", "start c [ claim ] start d [ claim ]"))
		w.hops("ac", "ad", "ca", "da", "ac", "ad", "ca", "da")
	}
	if kept := len(w.savedBy("c").Streams[0].Fates.Parcels); kept > 10 {
		t.Errorf("c keeps %d parcels", kept)
	}
	w.wantAnswer("b", expulsion("a"), "")
	w.wantAnswer("b", w.vouchedBy("c", commitOn(w.ledger("b").Holds("", "a")[0].Serial)), "")
}
