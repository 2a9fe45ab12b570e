package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// restoreFive starts five seats of a ledger from a backup that has lost nothing. It returns a function that restarts one of
// them from that backup's checkpoint, with all the blocks that are in the log by then.
func (l *toy) restoreFive() (restart func(seat int) *validator) {
	l.restart(l.w.now.UnixMilli())
	l.seat(5).dead, l.seat(6).dead = true, true
	checkpoint, next := l.View(), len(l.blocks)
	return func(seat int) *validator {
		v := l.seat(seat)
		v.FirstUnlogged, v.Budget = l.View().Height+1, nil // The old accounts go by the old machine's time.
		v.Machine, v.next, v.behind = New(v.Config, checkpoint, nil), next, true
		v.execute()
		return v
	}
}

// Both ledgers wait with five seats up. One of each restarts and executes its whole log again, and then no new block can come.
func TestTwoRestoredLedgersConfirmEachOtherAfterARestartDuringTheWait(t *testing.T) {
	for name, c := range map[string]struct{ restarts, catchesUp bool }{
		"no restart": {false, true}, "the engine catches up": {true, true}, "the engine is held at the last block": {true, false},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.tamper = partition
			restartCash, restartFX := w.cash.restoreFive(), w.fx.restoreFive()
			if w.run(5 * time.Second); c.restarts {
				restartCash(4)
				restartFX(4)
			}
			w.run(time.Second)
			for _, l := range []*toy{w.cash, w.fx} {
				if v := l.seat(4); !v.restoration.holding || v.next != len(l.blocks) {
					t.Fatalf("%s is not waiting at the end of its log", v.peer.Name)
				}
				l.each(func(v *validator) { v.busy = true }) // A driver executes only so many uncertified blocks.
				l.seat(4).behind = !c.catchesUp
			}
			w.tamper = nil
			if w.run(10 * time.Second); !w.cash.seat(0).confirmed || !w.fx.seat(0).confirmed {
				t.Error("the ledgers wait for each other")
			}
		})
	}
}

func TestAValidatorOfAWaitingLedgerIsNotCurrentWhileALaterBlockMayHaveBeenSigned(t *testing.T) {
	for name, c := range map[string]struct {
		change  func(own, other *validator)
		current bool
	}{
		"no log has a later block":      {func(_, _ *validator) {}, true},
		"its own log has one":           {func(own, _ *validator) { own.FirstUnlogged = own.view.Height + 2 }, false},
		"one of the five has one":       {func(own, other *validator) { other.FirstUnlogged = own.view.Height + 2 }, false},
		"one has yet to open its log":   {func(_, other *validator) { other.FirstUnlogged = 0 }, false},
		"one of the five has gone away": {func(_, other *validator) { other.dead = true }, false},
	} {
		w := newWorld(t)
		w.tamper = partition
		restart := w.fx.restoreFive()
		w.run(5 * time.Second)
		v := restart(4)
		if w.run(time.Second); v.Current() {
			t.Fatal("it is current though its ledger is still making blocks, and it has not caught up")
		}
		w.fx.each(func(v *validator) { v.busy = true })
		c.change(v, w.fx.seat(1))
		if w.run(10 * time.Second); v.Current() != c.current {
			t.Errorf("%s, and whether it is current is %v", name, v.Current())
		}
	}
}

// The hold begins before the shares of the earlier blocks have gone, and the driver needs their certificates to go on.
func TestARestoredLedgerSignsUpToWhereItCanReachTheEndOfItsLogAndNoFurther(t *testing.T) {
	const earlier = 3
	w := newWorld(t)
	l := w.cash
	l.rollBack()()
	height := l.View().Height
	w.tamper = func(*validator, *validator, proto.Message) bool { return false }
	l.restart(w.now.Add(time.Hour).UnixMilli())
	l.each(func(v *validator) { v.FirstNew = height + earlier + MostUncertified + 1 })
	for range 2 * earlier {
		l.order(nil) // An empty block leaves the time as it was, so it shows no pause.
	}
	w.run(100 * ms)
	w.tamper = partition
	if w.run(3 * time.Second); l.seat(1).certified != height+earlier {
		t.Errorf("it has certified %d blocks, want %d", l.seat(1).certified-height, earlier)
	}
}

// The backup ends with a handover that has no certificate. Two seats are down, so that takes the leaver's share.
func TestARestoredLeaverIsConfirmedAndSignsItsHandover(t *testing.T) {
	w := newWorld(t)
	l, newcomer := w.cash, testbed.Validator("newcomer")
	w.tamper = partition
	l.restoreFive()
	rotation := &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 4, Newcomer: newcomer}}}
	leaver, old, now := l.seat(4), l.View().Validators, w.now.UnixMilli()
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: l.Readings(now), Decrees: [][]byte{l.Decree(rotation)}}))
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: append(l.Readings(now), l.Reading(newcomer, now))}))
	handover := l.View().Height
	l.pause = time.Hour
	known := map[string]*wire.ValidatorSet{"cash": old, "fx": w.fx.View().Validators}
	w.fx.each(func(v *validator) { v.Validators = func(name string) *wire.ValidatorSet { return known[name] } })
	if w.run(time.Second); leaver.seat >= 0 || leaver.certified >= handover {
		t.Fatalf("the leaver has seat %d, and has certified block %d of %d", leaver.seat, leaver.certified, handover)
	}
	w.tamper = nil
	w.until("the handover is certified", 5*time.Second, func() bool { return l.seat(0).certified >= handover })
}
