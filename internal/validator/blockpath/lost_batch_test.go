package blockpath

import (
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
)

// restoreOverALostBatch restores a ledger, whose peer confirms that. It returns a function that brings a batch of a lost block to
// the peer's leader, as a validator would that had been alone in holding it.
func restoreOverALostBatch(w *world) (handIn func()) {
	rollBack := w.cash.rollBack()
	w.tamper = partition
	sender := w.cash.seat(0)
	sender.submit("alice", "fx put")
	w.run(100 * ms)
	lost := encode(sender.tip.message(sender.Machine.peer("fx"), &seat{}))
	rollBack()
	w.tamper = nil
	w.cash.restart(w.now.UnixMilli())
	w.until("it is confirmed", 5*time.Second, func() bool { return w.cash.seat(0).confirmed })
	w.run(5 * time.Second)
	return func() {
		w.fx.seat(w.fx.leader).hearFrom(sender, mesh.Relay, lost)
		w.run(time.Second)
	}
}

func (l *toy) rolledBack() (seats int) {
	for _, v := range l.all {
		if errors.Is(v.err, ErrRolledBack) {
			seats++
		}
	}
	return seats
}

func TestARestartDoesNotHideThatAPeerHasConsumedALostBatch(t *testing.T) {
	w := newWorld(t)
	handIn := restoreOverALostBatch(w)
	w.cash.restart(0)
	w.run(time.Second)
	handIn()
	for range 3 {
		w.cash.seat(0).submit("alice", "fx put")
		w.run(3 * time.Second)
	}
	if seats := w.cash.rolledBack(); seats <= seven.Faulty {
		t.Errorf("the stream has forked, and %d seats have stopped", seats)
	}
}

func TestARestoreThatHasBeenConfirmedStands(t *testing.T) {
	w := newWorld(t)
	restoreOverALostBatch(w)()
	for range 3 {
		w.cash.seat(0).submit("alice", "fx put")
		w.run(3 * time.Second)
	}
	knownbug.Expect(t, w.cash.seat(0).err, "this ledger has been rolled back")
}

// The backup is of a ledger that had been restored before. Its log has blocks that were ordered while that restore waited.
func TestASecondRestoreSignsNoBlockThatTheFirstHadOrdered(t *testing.T) {
	for _, ordered := range []uint64{66, 69, 96} { // Each change of leader adds one to the 66 that were executed.
		w := newWorld(t)
		l, rollBack := w.cash, w.cash.rollBack()
		w.cross(crossing)
		w.settle()
		rollBack()
		height := l.View().Height
		w.tamper = partition
		l.restart(w.now.Add(time.Hour).UnixMilli())
		l.each(func(v *validator) { v.FirstNew = height + 1 + ordered })
		if w.run(time.Second); l.View().Height == height || l.seat(1).certified > height {
			t.Errorf("with %d after %d, it has ordered to %d and certified to %d", ordered, height, l.View().Height, l.seat(1).certified)
		}
	}
}

// A power cut has taken the certificates since the checkpoint. Unless it signs, it cannot execute as far as its peers have seen.
func TestARestoredLedgerSignsTheBlocksAfterAPauseThatIsFarFromTheEndOfItsLog(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.rollBack()()
	height := l.View().Height
	w.tamper = partition
	l.restart(w.now.Add(time.Hour).UnixMilli())
	l.each(func(v *validator) { v.FirstNew = height + 1 + MostUncertified + 1 })
	w.until("it has signed", 2*time.Second, func() bool { return l.seat(1).certified > height })
}
