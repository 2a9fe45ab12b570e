package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// replaceMajorityInSightOfB gives a majority of the seats of ledger a to newcomers, has b follow that, and returns the new set.
func (w cutWorld) replaceMajorityInSightOfB() *wire.ValidatorSet {
	a := w.ledger("a")
	for seat := range certify.Majority(a.View().Validators) {
		w.rotate(a, uint32(seat))
		w.run()
	}
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	require.Equal(w.t, a.View().Validators.Epoch, w.ledger("b").View().Peers["a"].Validators.Epoch)
	return a.View().Validators
}

// cutUntil has a thief cut its copy of a ledger again and again, until that has reached an epoch.
func cutUntil(thief *testbed.Ledger, epoch uint64) {
	for thief.View().Validators.Epoch < epoch {
		must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{}))
	}
}

func (w cutWorld) wantBToRefuse(forged *wire.Succession) {
	require.Equal(w.t, reason.CutByReplacedKeys, w.enactOnly("b", testbed.Acceptance(forged)))
}

func TestAPeerRefusesACutByNodeKeysThatNamesThePresentSeats(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	thief := must(w.ledger("a").Twin())
	present := w.replaceMajorityInSightOfB()
	cutUntil(thief, present.Epoch-1)
	w.wantBToRefuse(must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{Next: present.Validators})))
}

func TestAPeerRefusesACutByNodeKeysThatSupersedesAnEarlierOne(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	a := w.ledger("a")
	thief, before := must(a.Twin()), a.Checkpoint()
	genuine := must(a.Cut(before, ledger.CutTerms{}))
	w.accept(genuine, "b", "c", "d")
	present := w.replaceMajorityInSightOfB()

	var own []*wire.Validator
	for seat := range present.Seats() {
		own = append(own, testbed.Validator(fmt.Sprint("thief-", seat)))
	}
	must(thief.Cut(before, ledger.CutTerms{Next: own}))
	cutUntil(thief, present.Epoch)
	w.wantBToRefuse(must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{Supersedes: []*wire.Certificate{cut.Certificate(genuine)}})))
}

func TestAPeerRefusesACutByNodeKeysFromWhichHandoversLeadToThePresentSeats(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	thief := must(w.ledger("a").Twin())
	present := w.replaceMajorityInSightOfB()
	cutUntil(thief, present.Epoch-2)
	forged := must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{}))
	own := thief.View().Validators
	handover := &wire.Header{
		Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", Epoch: own.Epoch, Height: thief.View().Height + 1,
		Cuts: thief.View().Cuts, Next: present, LeafRoot: cut.Of(forged).LeafRoot, StateDigest: cut.Of(forged).StateDigest,
	}
	forged.Handovers = append(forged.Handovers, testbed.Certify(own, testbed.QuorumOf(own), testbed.Encode(handover)))
	w.wantBToRefuse(forged)
}

func TestAPeerAcceptsASupersedingCutThatEnoughOfThePresentSeatsHaveSigned(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	a := w.ledger("a")
	rival, before := must(a.Twin()), a.Checkpoint()
	first := must(a.Cut(before, ledger.CutTerms{}))
	w.accept(first, "b", "c", "d")
	w.rotate(a, 0)
	w.run()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	require.Equal(t, a.View().Validators.Epoch, w.ledger("b").View().Peers["a"].Validators.Epoch)

	must(rival.Cut(before, ledger.CutTerms{Nonce: [32]byte{1}}))
	cutUntil(rival, a.View().Validators.Epoch)
	last := must(rival.Cut(rival.Checkpoint(), ledger.CutTerms{Supersedes: []*wire.Certificate{cut.Certificate(first)}}))
	require.Empty(t, w.enactOnly("b", testbed.Acceptance(last)))
}
