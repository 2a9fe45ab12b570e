package driver

import (
	"errors"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/ledger"
)

func executedIn(work time.Duration) *Executed { return &Executed{Result: &ledger.Result{}, Work: work} }

func TestTheNextBlockIsExecutedWhileAnAnticipatedOneIsSealed(t *testing.T) {
	for _, finalWork := range []time.Duration{0, sealBehind} {
		synctest.Test(t, func(t *testing.T) {
			d, signer := &Driver{}, make(chan struct{})
			final, ahead := executedIn(finalWork), executedIn(sealBehind)
			jobs, turns := make(chan string, 4), make(chan string, 4)
			turn := func(block *Executed, name string) {
				_ = d.sealInTurn(block, func() error {
					if name == "sign 2" {
						<-signer
					}
					jobs <- name
					return nil
				})
				turns <- name
			}
			go func() {
				turn(final, "sign 1")
				turn(ahead, "sign 2")
				turn(final, "pass 1 on")
				turn(executedIn(sealBehind), "sign 3")
			}()
			if synctest.Wait(); len(turns) != 3 || len(jobs) != 1 {
				t.Errorf("while block 2 is being signed, the executor is past %d turns, and %d jobs are done", len(turns), len(jobs))
			}
			close(signer)
			order := []string{<-jobs, <-jobs, <-jobs, <-jobs}
			if !slices.Equal(order, []string{"sign 1", "sign 2", "pass 1 on", "sign 3"}) {
				t.Errorf("the jobs were %q", order)
			}
		})
	}
}

func TestNoBlockIsPassedOnAfterOneThatCouldNotBeSigned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var stopped error
		d, signer, unsigned := &Driver{stop: func(err error) { stopped = err }}, make(chan error), errors.New("no signature")
		ahead, passOn := executedIn(sealBehind), func() error { t.Error("a block was passed on"); return nil }
		_ = d.sealInTurn(ahead, func() error { return <-signer })
		_ = d.sealInTurn(ahead, passOn)
		signer <- unsigned
		if err := d.sealInTurn(executedIn(0), passOn); !errors.Is(err, unsigned) || !errors.Is(stopped, unsigned) {
			t.Errorf("the next block got %v, and the driver stopped with %v", err, stopped)
		}
	})
}
