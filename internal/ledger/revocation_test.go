package ledger_test

import (
	"crypto"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestASeatIsVoidOnceItsObserverHasLostItsPlaceOrItsKeys(t *testing.T) {
	rekeyed, renamed := testbed.Validator("fresh"), testbed.Validator("standby")
	rekeyed.Name, renamed.Name = "standby", "alias"
	for _, revocation := range []*wire.Validator{{Name: "standby"}, rekeyed} {
		for _, newcomer := range []*wire.Validator{testbed.Validator("standby"), renamed} {
			for _, waiting := range []bool{false, true} {
				w := newWorld(t, "", nil)
				a, want := w.ledger("a"), reason.ChangedSince
				w.wantVerdict(a, w.open(a, observation(testbed.Validator("standby"))), "")
				seat := w.open(a, rotation(3, newcomer))
				if waiting {
					want = "" // The answer is repeated.
					w.wantVerdict(a, seat, "")
				}
				w.wantVerdict(a, w.open(a, observation(revocation)), "")
				if w.wantVerdict(a, seat, want); a.View().Rotation != nil {
					t.Errorf("a seat waits for %s after %v", newcomer.Name, revocation)
				}
			}
		}
	}
}

// Releases up to e06120f6 gave each change of a round its own number.
func TestTheSwitchVoidsAProposalWhoseNumberComesRoundAfterIt(t *testing.T) {
	w := newWorldOfFormatFour(t, "")
	a, later := w.ledger("a"), admitting("eve")
	a.Decree(later)
	later.Number = 1
	var keys []crypto.Signer
	for _, validator := range a.View().Validators.Validators {
		keys = append(keys, testbed.Key(validator.NodeKey))
	}
	must(0, a.Upgrade(w.nowMs))
	w.wantVerdict(a, must(request.SignDecree(later, keys...)), reason.OtherEra)
	w.wantVerdict(a, a.Decree(admitting("eve")), "")
}

func TestANewLedgerRegistersOneOfAnySizeBeforeItHasHeardTheFounders(t *testing.T) {
	ledgers := must(testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{
		{Name: "a", Format: limits.SharedFormat}, {Name: "b", Seats: 4, Latecomer: true}, {Name: "c", Seats: 4, Latecomer: true},
	}}))
	w := &world{t: t, ledgers: ledgers, nowMs: testbed.StartMs}
	must(0, w.ledger("a").Upgrade(w.nowMs))
	c := w.ledger("c")
	w.wantVerdict(c, w.open(c, registration(w.ledger("b").View().Validators)), "")
}
