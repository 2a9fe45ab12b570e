package blockpath

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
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

// mark returns a function that restores five seats from a backup of the ledger as it then is, whose checkpoint is of now.
func (l *toy) mark() (restore func()) {
	checkpoint, next := l.View(), len(l.blocks)
	return func() {
		l.restoreFive()
		l.each(func(v *validator) {
			v.Budget = nil
			v.Machine, v.next, v.certified = New(v.Config, checkpoint, nil), next, checkpoint.Height
			v.execute()
		})
	}
}

// The restored seats have blocks to replay, so they ask before they have made a new one. Six seats of fx have seen nothing.
func TestOneSeatsCertificateOfALostBlockOutweighsAQuorum(t *testing.T) {
	w := newWorld(t)
	l, holder := w.cash, w.fx.seat((w.fx.leader+1)%seven.Seats)
	restore := l.mark()
	w.run(5 * time.Second)
	rollBack, height := l.rollBack(), l.View().Height
	w.tamper = partition
	sender := l.seat(0)
	sender.submit("alice", "fx put")
	w.run(100 * ms)
	lost := encode(sender.tip.message(sender.Machine.peer("fx"), &seat{}))
	rollBack()
	w.tamper = func(from, to *validator, _ proto.Message) bool {
		return from.l != to.l || from != holder && to != holder
	}
	holder.busy = true
	holder.hearFrom(sender, mesh.Relay, lost)
	l.pause, l.proposedAt = time.Hour, w.now
	restore()
	if w.run(3 * time.Second); l.View().Height != height || !l.seat(0).restoration.holding || l.seat(0).confirmed {
		t.Fatalf("at block %d of %d, whether it is confirmed is %v", l.View().Height, height, l.seat(0).confirmed)
	}
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: l.Readings(w.now.UnixMilli())}))
	if w.run(time.Second); l.rolledBack() != seven.Quorum || l.seat(0).certified > height {
		t.Errorf("%d seats have stopped, at block %d of %d", l.rolledBack(), l.seat(0).certified, height)
	}
}

// The backup's log has so many blocks without a certificate that no new one is ordered, and fx has seen a later one.
func TestARestoredLedgerThatCanOrderNoMoreStopsIfNoSeatHasWhatAPeerHasSeen(t *testing.T) {
	for logsMore, want := range map[bool]int{false: seven.Quorum, true: 0} {
		w := newWorld(t)
		l := w.cash
		restore, certified := l.mark(), l.View().Height
		for range leastWindow {
			l.order(nil)
		}
		w.run(time.Second)
		rollBack := l.rollBack()
		w.cross(crossing)
		w.settle()
		rollBack()
		maps.DeleteFunc(l.certificates, func(height uint64, _ *wire.Certificate) bool { return height > certified })
		l.pause, l.proposedAt = time.Hour, w.now
		if restore(); logsMore {
			l.start(l.View().Validators.GetValidators()[5].GetName(), 0)
			l.seat(5).FirstUnlogged += Window
		}
		l.each(func(v *validator) { v.busy = true })
		if w.run(15 * time.Second); l.rolledBack() != want || l.seat(0).confirmed {
			t.Errorf("with a longer log %v, %d seats have stopped, want %d", logsMore, l.rolledBack(), want)
		}
		if log := w.log.String(); strings.Contains(log, "silent") || logsMore && !strings.Contains(log, "seen_by=fx") {
			t.Errorf("the log does not say what fx has seen:\n%s", log)
		}
	}
}

// The backup ends with a handover that fx has seen, and lacks the certificate before it. A driver passes it on only with that.
func TestARestoredLedgerSignsTheBlocksBeforeAHandoverThatAPeerHasSeen(t *testing.T) {
	for name, same := range map[string]bool{"it is the backup's": true, "it is another": false} {
		w := newWorld(t)
		l := w.cash
		checkpoint, next, old := l.View(), len(l.blocks), l.View().Validators.GetValidators()
		l.rotate(6)
		w.run(time.Second)
		at := slices.IndexFunc(l.blocks, func(b *Block) bool { return b.Result.Header.GetNext() != nil })
		handover, blocks := l.blocks[at].Result, l.blocks
		l.each(func(v *validator) { v.dead = true })
		clear(l.certificates)
		l.blocks, l.pause, l.proposedAt = blocks[:at], time.Hour, w.now
		for _, seat := range old[:seven.Quorum] {
			l.start(seat.GetName(), w.now.UnixMilli())
			v := l.all[len(l.all)-1]
			v.Budget, v.FirstNew = nil, handover.View.Height+1
			v.Machine, v.next, v.certified = New(v.Config, checkpoint, nil), next, checkpoint.Height
			v.execute()
		}
		if w.run(2 * time.Second); l.seat(0).certified != checkpoint.Height {
			t.Fatal("it has signed before it could compare")
		}
		header, want := blocks[at+1].Result.HeaderBytes, checkpoint.Height
		if same {
			header, want = handover.HeaderBytes, handover.View.Height-1
		}
		l.each(func(v *validator) { v.step(func() { v.HandsOver(w.now, header) }) })
		if w.run(2 * time.Second); l.seat(0).certified != want {
			t.Errorf("%s, and block %d is certified, want %d", name, l.seat(0).certified, want)
		}
	}
}
