package blockpath

import "time"

const (
	// waitedFor is half of what ledgers' times may differ by.
	waitedFor = time.Second
	// drainedAfter is how long it takes to read what has queued on a link.
	drainedAfter = 250 * time.Millisecond
)

// lateness is how far one seat's readings are behind this validator's clock when they arrive. Clocks differ, so that says nothing
// by itself. But if it grows at a stroke, the reading has been waiting, as it does while this validator is paused.
type lateness struct {
	known  bool
	usual  time.Duration
	grewAt time.Time
}

// waited takes a reading's lateness. One that lasts is not a queue, but a clock that has been set or a slower link.
func (l *lateness) waited(now time.Time, late time.Duration) bool {
	if l.known && late-l.usual > waitedFor {
		if l.grewAt.IsZero() {
			l.grewAt = now
		}
		if now.Sub(l.grewAt) < drainedAfter {
			return true
		}
	}
	*l = lateness{known: true, usual: late}
	return false
}
