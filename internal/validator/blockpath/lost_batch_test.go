package blockpath

import (
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// restoreOverALostBatch puts a ledger back, to a point that its peer has not passed. It returns a function that
// brings a batch of a lost block to
// the peer's leader, as a validator would that had been alone in holding it.
func restoreOverALostBatch(w *world) (handIn func()) {
	rollBack := w.cash.rollBack()
	w.tamper = partition
	sender := w.cash.seat(0)
	sender.submit("alice", "fx put")
	w.run(100 * ms)
	lost := encode(sender.carrier.tip.message(sender.carrier.peer("fx"), &seat{}))
	rollBack()
	w.tamper = nil
	w.cash.restart()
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
	w.cash.restart()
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

func TestALostBlockIsComparedAgainIfTheArchiveLackedItsHeight(t *testing.T) {
	w := newWorld(t)
	handIn := restoreOverALostBatch(w)
	w.cash.restart()
	w.run(time.Second)
	written := false
	w.cash.each(func(v *validator) {
		archived := v.Archived
		v.Archived = func(from uint64, count int) ([]*wire.Certificate, int) {
			if !written {
				return nil, 0
			}
			return archived(from, count)
		}
	})
	handIn()
	for n := range 6 {
		written = n >= 3
		w.cash.seat(0).submit("alice", "fx put")
		w.run(3 * time.Second)
	}
	if seats := w.cash.rolledBack(); seats <= seven.Faulty {
		t.Errorf("the stream has forked, and %d seats have stopped", seats)
	}
}
