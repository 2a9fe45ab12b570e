package blockpath

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// Both ledgers wait with five seats up. One of each restarts and executes its whole log again, and then no new block can come.
func TestTwoRestoredLedgersConfirmEachOtherAfterARestartDuringTheWait(t *testing.T) {
	for _, restarts := range []bool{false, true} {
		w := newWorld(t)
		w.tamper = partition
		var again []func()
		for _, l := range []*toy{w.cash, w.fx} {
			l.restart(w.now.UnixMilli())
			l.seat(5).dead, l.seat(6).dead = true, true
			v, checkpoint, next := l.seat(4), l.View(), len(l.blocks)
			again = append(again, func() {
				v.Machine, v.next, v.behind = New(v.Config, checkpoint, nil), next, true
				v.execute()
			})
		}
		w.run(5 * time.Second)
		if restarts {
			for _, restart := range again {
				restart()
			}
		}
		w.run(time.Second)
		for _, l := range []*toy{w.cash, w.fx} {
			if v := l.seat(4); !v.restoration.holding || v.next != len(l.blocks) {
				t.Fatalf("%s is not waiting at the end of its log", v.peer.Name)
			}
			l.each(func(v *validator) { v.busy, v.behind = true, false }) // A driver executes only so many uncertified blocks.
		}
		w.tamper = nil
		w.run(10 * time.Second)
		var verdict error
		if !w.cash.seat(0).confirmed || !w.fx.seat(0).confirmed {
			verdict = errors.New("the ledgers wait for each other")
		}
		if restarts {
			knownbug.Expect(t, verdict, "wait for each other")
		} else {
			w.must(verdict)
		}
	}
}

// A driver executes 66 blocks without a certificate, so it reaches the end of a longer log only if it signs.
func TestARestoredLedgerSignsAfterAPauseIfItCannotOtherwiseReachTheEndOfItsLog(t *testing.T) {
	for _, blocks := range []uint64{67, 68, 69} {
		w := newWorld(t)
		l := w.cash
		l.rollBack()()
		height := l.View().Height
		w.tamper = partition
		l.restart(w.now.Add(time.Hour).UnixMilli())
		l.each(func(v *validator) { v.FirstNew = height + 1 + blocks })
		var verdict error
		if w.run(2 * time.Second); l.seat(1).certified <= height {
			verdict = fmt.Errorf("it signs none of the %d blocks after the pause", blocks)
		}
		if blocks < 69 {
			knownbug.Expect(t, verdict, "it signs none")
		} else {
			w.must(verdict)
		}
	}
}
