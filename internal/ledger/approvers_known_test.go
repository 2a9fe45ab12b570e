package ledger_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// enrolInSightOfB gives each seat of ledger a an approver, and has b follow that.
func (w cutWorld) enrolInSightOfB() {
	a := w.ledger("a")
	w.decree(a, approversOf("/first", a.View().Validators.Validators...))
	w.run()
	w.submit(w.call("sale", "a", "call b [ put k 1 ]"))
	w.run()
	require.Empty(w.t, w.ledger("b").View().Peers["a"].Validators.WithoutApprover())
}

func (w cutWorld) expectBToTake(forged *wire.Succession) {
	var verdict error
	if w.enactOnly("b", testbed.Acceptance(forged)) == "" {
		verdict = errors.New("b has accepted a cut by replaced keys")
	}
	knownbug.Expect(w.t, verdict, "by replaced keys")
}

func TestAPeerRefusesACutByNodeKeysThatNamesThePresentSeats(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	a := w.ledger("a")
	thief, before := must(a.Twin()), a.Checkpoint()
	w.enrolInSightOfB()
	w.expectBToTake(must(thief.Cut(before, ledger.CutTerms{Next: a.View().Validators.Validators})))
}

func TestAPeerRefusesACutByNodeKeysThatSupersedesAnEarlierOne(t *testing.T) {
	w := newCutWorld(t, nil)
	w.run()
	a := w.ledger("a")
	thief, before := must(a.Twin()), a.Checkpoint()
	genuine := must(a.Cut(before, ledger.CutTerms{}))
	w.accept(genuine, "b", "c", "d")
	w.enrolInSightOfB()

	var own []*wire.Validator
	for seat := range a.View().Validators.Seats() {
		own = append(own, testbed.Validator(fmt.Sprint("thief-", seat)))
	}
	must(thief.Cut(before, ledger.CutTerms{Next: own}))
	must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{}))
	w.expectBToTake(must(thief.Cut(thief.Checkpoint(), ledger.CutTerms{Supersedes: []*wire.Certificate{cut.Certificate(genuine)}})))
}
