package receipt_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// cut goes back to a block of cash, ends an epoch with the same validators, and makes five more blocks.
func (w *world) cut(kept, epoch uint64, terms *wire.Cut) (*certifytest.Chain, *wire.Succession) {
	chain, file := w.chains["cash"].Cut(kept, terms, w.chains["cash"].Committees[epoch].Rotate())
	for range 5 {
		chain.Append(&wire.Header{TimeMs: 1.9e12, LeafRoot: w.root[:]})
	}
	return chain, file
}

// receiptOf has the handovers up to a number of epochs.
func (w *world) receiptOf(chain *certifytest.Chain, height uint64, epochs int) *wire.Receipt {
	return &wire.Receipt{
		Version: limits.Version, Ledger: "cash", Handovers: chain.Handovers[:epochs],
		Certificate: chain.Certificates[height-1], Proof: w.proof,
	}
}

func (w *world) trusting(handovers []*wire.Certificate) *receipt.Trust {
	trust := must(receipt.FromGenesis(w.genesis.Bytes))
	must(0, trust.Follow("cash", handovers))
	return trust
}

func wantError[E error](t *testing.T, what string, trust *receipt.Trust, r *wire.Receipt) {
	t.Helper()
	_, err := trust.Verify(r)
	if _, ok := errors.AsType[E](err); !ok {
		t.Errorf("%s: got %v, want a %T", what, err, *new(E))
	}
}

func wantGood(t *testing.T, what string, trust *receipt.Trust, r *wire.Receipt) {
	t.Helper()
	if _, err := trust.Verify(r); err != nil {
		t.Errorf("%s: %v", what, err)
	}
}

func TestACutIsFollowedOnlyOnceItIsAccepted(t *testing.T) {
	w := newWorld()
	chain, file := w.cut(25, 2, &wire.Cut{})
	lost, later, kept := w.receiptOf(w.chains["cash"], 28, 2), w.receiptOf(chain, 28, 3), w.receiptOf(chain, 23, 3)
	kept.Anchor = chain.Anchor(23)
	trust := w.trusting(nil)
	wantGood(t, "before the cut is known", trust, lost)
	wantError[*receipt.UnacceptedError](t, "a new block", trust, later)
	wantError[*receipt.BeyondCutError](t, "a lost block, once the cut has been seen", trust, lost)
	wantGood(t, "a kept block needs no acceptance", trust, kept)
	if saved := must(receipt.FromCheckpoint(must(trust.Checkpoint()))); saved.LatestCut("cash") != 0 {
		t.Error("a checkpoint has accepted the cut by itself")
	}

	must(0, trust.Accept(trust.Unaccepted("cash").File))
	must(0, trust.Accept(file))
	merged := w.trusting(w.handovers["cash"])
	must(0, merged.Merge(trust))
	for _, trust := range []*receipt.Trust{trust, merged, must(receipt.FromCheckpoint(must(trust.Checkpoint())))} {
		wantGood(t, "a new block", trust, later)
		wantGood(t, "a kept block", trust, kept)
		wantError[*receipt.BeyondCutError](t, "a lost block", trust, lost)
		if _, ends := trust.Epochs("cash"); !slices.Equal(ends, []uint64{10, 20, 26}) || trust.Unaccepted("cash") != nil {
			t.Errorf("the epochs end at %v", ends)
		}
	}
	if own := must(trust.OpenHeader("cash", &wire.Excerpt{Certificate: chain.Certificates[25]})); own.Cut == nil {
		t.Error("the cut's own block was not opened")
	}
}

func TestACutTakesThePlaceOfAHandoverThatOnlyTheMemberSaw(t *testing.T) {
	w := newWorld()
	chain, file := w.cut(15, 1, &wire.Cut{})
	stale, trust := w.trusting(w.handovers["cash"]), w.trusting(w.handovers["cash"])
	// Epoch 2 has been used twice, and these signers have their seats in both.
	signers := []int{0, 1, 2, 4, 5}
	later, lost := w.receiptOf(chain, 18, 0), w.receiptOf(w.chains["cash"], 22, 0)
	later.Certificate = chain.Committees[2].Certify(later.Certificate.Header, signers...)
	lost.Certificate = chain.Committees[2].Certify(lost.Certificate.Header, signers...)
	if _, err := trust.Verify(later); err == nil || !strings.Contains(err.Error(), "has not been accepted") {
		t.Errorf("a block from after the cut passed for one of the lost epoch: %v", err)
	}
	if err := trust.Follow("cash", file.Handovers); trust.Unaccepted("cash") == nil {
		t.Errorf("the cut was passed over: %v", err)
	}
	must(0, trust.Accept(file))
	must(0, trust.Merge(stale))
	must(0, stale.Merge(trust))
	for _, trust := range []*receipt.Trust{trust, stale} {
		wantGood(t, "a new block", trust, later)
		wantError[*receipt.BeyondCutError](t, "a block of the lost epoch", trust, lost)
		wantError[*receipt.BeyondCutError](t, "the same with its handovers", trust, w.receiptOf(w.chains["cash"], 22, 2))
	}
}

func TestACutVouchesForAnEpochWhoseHandoverWasLost(t *testing.T) {
	w := newWorld()
	chain, file := w.cut(15, 2, &wire.Cut{})
	kept := w.receiptOf(chain, 12, 3)
	kept.Anchor = chain.Anchor(12)
	trust := w.trusting(nil)
	wantError[*receipt.UnacceptedError](t, "a kept block", trust, kept)
	must(0, trust.Accept(file))
	if got := must(trust.Verify(kept)).Receipt(); len(got.Handovers) != 3 {
		t.Errorf("the receipt has %d handovers, which do not reach the cut", len(got.Handovers))
	}
	for _, height := range []uint64{16, 20, 25} {
		wantError[*receipt.BeyondCutError](t, "a lost block", trust, w.receiptOf(w.chains["cash"], height, 2))
	}
}

func TestAWholeCutStandsInForMissingCertificates(t *testing.T) {
	w := newWorld()
	last := w.chains["cash"].Certificates[24].Header
	digest := certify.HeaderDigest(last)
	chain, file := w.cut(25, 2, &wire.Cut{Whole: true, Uncertified: [][]byte{digest[:]}})
	covered, other := w.receiptOf(chain, 25, 3), w.receiptOf(chain, 24, 3)
	covered.Certificate = &wire.Certificate{Header: last, Signers: 1 << 30}
	other.Certificate, other.Anchor = &wire.Certificate{Header: other.Certificate.Header}, chain.Anchor(24)
	trust := w.trusting(nil)
	wantError[*receipt.UnacceptedError](t, "before the cut is accepted", trust, covered)
	must(0, trust.Accept(file))
	if statement := must(trust.Verify(covered)); statement.SignedBy() != nil || len(statement.Receipt().Handovers) != 3 {
		t.Errorf("it is said to be signed by %v", statement.SignedBy())
	}
	if _, err := trust.Verify(other); err == nil {
		t.Error("a block that the cut does not list passed without a certificate")
	}
}

func TestCutsThatAreRefused(t *testing.T) {
	w := newWorld()
	_, file := w.cut(25, 2, &wire.Cut{})
	_, rival := w.cut(26, 2, &wire.Cut{})
	_, ancient := w.cut(5, 0, &wire.Cut{})
	few := &wire.Succession{Handovers: slices.Clone(file.Handovers)}
	few.Handovers[2] = w.chains["cash"].Committees[2].SignCut(few.Handovers[2].Header, 3)
	trust := w.trusting(w.handovers["cash"])
	for name, shown := range map[string]*wire.Succession{"a minority": few, "retired keys": ancient} {
		if err := trust.Follow("cash", shown.Handovers); err == nil || trust.Unaccepted("cash") != nil {
			t.Errorf("a cut by %s stops the client: %v", name, err)
		}
	}
	if trust.Accept(few) == nil || trust.Accept(&wire.Succession{Handovers: w.handovers["cash"]}) == nil {
		t.Error("a minority's cut, or a handover, was accepted")
	}
	must(0, trust.Accept(file))
	if err := trust.Accept(rival); err == nil || !strings.Contains(err.Error(), "rival") {
		t.Errorf("a rival: %v", err)
	}
}

func TestABlockAfterARivalCutIsNotBelieved(t *testing.T) {
	w := newWorld()
	w.chains["cash"].NamesCuts = true
	chain, file := w.cut(25, 2, &wire.Cut{})
	other, rival := w.cut(26, 2, &wire.Cut{})
	own, foreign := w.receiptOf(chain, 29, 0), w.receiptOf(other, 29, 0)
	trust := w.trusting(nil)
	must(0, trust.Accept(file))
	wantError[*receipt.BeyondCutError](t, "a block after the rival", trust, foreign)
	shown, _ := errors.AsType[*receipt.RivalError](trust.Follow("cash", rival.Handovers))
	wantGood(t, "once the rival has only been shown", trust, own)
	trust.Contest(shown)
	wantError[*receipt.BeyondCutError](t, "once the rival has been entered", trust, own)
	if unaccepted := trust.Unaccepted("cash"); unaccepted == nil || trust.Accept(unaccepted.File) == nil {
		t.Errorf("the rival is %v, or has been accepted", unaccepted)
	}
}
