package ordertest

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/order"
)

func (l *ledger) observes(key order.NodeKey) bool {
	observer := l.observer.Load()
	return observer != nil && observer.key == key
}

// isNotMovedByAnObserver has one start, which a newcomer could not do without a block, and then claim to be far ahead.
func isNotMovedByAnObserver(l *ledger) {
	l.order(3)
	l.settle()
	observer, tip := l.newValidator(), l.tip()
	l.observer.Store(observer)
	observer.start(0)
	l.await("the observer to catch up", func() bool { return observer.current().Height == tip.Height })
	observer.stop()

	var amongSeats atomic.Int64
	l.setWatch(func(from *validator, to order.NodeKey) {
		if from != observer && to != observer.key {
			amongSeats.Add(1)
		}
	})
	observer.boast.Store(1000)
	observer.restart()
	time.Sleep(1500 * time.Millisecond)
	if l.tip().Height != tip.Height || amongSeats.Load() > 0 {
		l.t.Fatalf("an observer has caused %d blocks, and %d messages between seats", l.tip().Height-tip.Height, amongSeats.Load())
	}

	observer.wipe()
	observer.boast.Store(0)
	observer.start(0)
	l.order(10)
}
