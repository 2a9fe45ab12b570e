package client

import (
	"time"

	"github.com/google/btree"
)

const (
	windowMin = 4
	windowMax = 100_000
	// A window grows by an eighth each round trip, and doubles once there has been no bounce for calmAfter.
	calmAfter = time.Second
)

// lane limits one submitter's undecided attempts on one ledger, much as TCP limits packets. It is wide open until a
// validator says busy or the ledger says overloaded.
type lane struct {
	open      int
	window    float64
	bouncedAt time.Time
	// owed is how many more answers must come before the next cut. Until then, bounces say nothing about the last one.
	owed int
	// pausedUntil is when the attempts that were bounced are sent again. Newer ones would take their room.
	pausedUntil time.Time
	held        *backlog
}

// backlog has flights oldest first, however often they have been retried.
type backlog = btree.BTreeG[*flight]

func newBacklog() *backlog {
	const degree = 16
	return btree.NewG(degree, func(a, b *flight) bool { return a.number < b.number })
}

func newLane() *lane { return &lane{window: windowMax, held: newBacklog()} }

func (l *lane) hasRoom(now time.Time) bool {
	return l.open < int(l.window) && !now.Before(l.pausedUntil)
}

func (l *lane) bounced(now time.Time) {
	if l.bouncedAt = now; l.owed <= 0 {
		l.window, l.owed = max(min(l.window, float64(l.open))*7/8, windowMin), (l.open+1)/2
	}
}

func (l *lane) answered(now time.Time) {
	l.owed--
	if now.Sub(l.bouncedAt) > calmAfter {
		l.window++
	} else {
		l.window += 1.0 / 8
	}
	l.window = min(l.window, windowMax)
}
