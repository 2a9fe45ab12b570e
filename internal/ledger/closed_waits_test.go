package ledger_test

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestAChangeOfSeatsFromBeforeACutWaitsForTheDeposits(t *testing.T) {
	eve := testbed.Validator("eve")
	for name, change := range map[string]func(*wire.ValidatorSet) *wire.Rotation{
		"replacement": func(*wire.ValidatorSet) *wire.Rotation { return &wire.Rotation{Seat: 3, Newcomer: eve} },
		"growth":      func(set *wire.ValidatorSet) *wire.Rotation { return set.Growth(eve) },
		"shrinkage":   func(set *wire.ValidatorSet) *wire.Rotation { return set.Shrinkage(3) },
	} {
		for _, fate := range []string{"called off", "left", "enacted again"} {
			t.Run(name+" "+fate, func(t *testing.T) {
				w := newCutWorld(t, nil)
				a := w.ledger("a")
				set := a.View().Validators
				waiting := change(set)
				changes := func() bool { return w.showReady(a, set.After(waiting).Validators...) }
				w.enactAtA(resizing(waiting))
				kept := a.Checkpoint()
				if fate == "called off" && waiting.Resizes() {
					w.enactAtA(resizing(&wire.Rotation{Seat: waiting.Seat, Seats: uint32(set.Seats())}))
				} else if fate == "called off" {
					w.enactAtA(rotation(3, set.Validators[3]))
				}
				file := must(a.Cut(kept, ledger.CutTerms{}))
				if w.wantAnswer("a", rotation(99, eve), "seat"); changes() || !a.View().RotationHeld {
					t.Fatal("the closed ledger does not hold the change")
				}
				if fate == "enacted again" {
					w.enactAtA(resizing(waiting))
				} else {
					w.accept(file, "b", "c", "d")
				}
				if changed := changes(); changed == (fate == "called off") || a.View().RotationHeld {
					t.Errorf("the seats have changed: %t, with %v", changed, a.View().Cut)
				}
				if fate == "enacted again" { // The handover has come before any peer has accepted the cut.
					w.accept(file, "b", "c", "d")
				}
				w.submit(w.call("sale", "a", "put k 1 call b [ put k 1 ]"))
				w.run()
				w.expect(map[string]bool{"a": true, "b": true}, "k")
			})
		}
	}
}

func TestNoVersionFallsDueWhileALedgerIsClosed(t *testing.T) {
	const near, later, far = 100, 110, 1_000_000
	type proposals = []*wire.Proposal
	for name, c := range map[string]struct {
		lost, closed proposals
		version      uint32
		stopped      bool
	}{
		"left":                      {version: 2},
		"put off":                   {lost: proposals{builtInVersion(2, far)}, version: 1},
		"called off":                {lost: proposals{builtInVersion(1, 0)}, version: 1},
		"followed by a lost one":    {lost: proposals{builtInVersion(1, later)}, version: 2, stopped: true},
		"followed by a new one":     {closed: proposals{builtInVersion(1, later)}, version: 1},
		"put off, and then started": {lost: proposals{builtInVersion(2, far)}, closed: proposals{builtInVersion(2, 0)}, version: 2},
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			a := w.ledger("a")
			w.enactAtA(builtInVersion(2, near))
			kept := a.Checkpoint()
			w.enactAtA(c.lost...)
			file := must(a.Cut(kept, ledger.CutTerms{}))
			for w.enactAtA(c.closed...); a.View().Height <= later; {
				w.block(a, &wire.Payload{})
			}
			for _, peer := range []string{"b", "c", "d"} {
				w.accept(file, peer)
			}
			if got := a.Inspect(); got.Contracts[0].Version != c.version || w.runsAt(0) == c.stopped {
				t.Errorf("a has %v, with %v", got.Contracts, got.Cut)
			}
		})
	}
}
