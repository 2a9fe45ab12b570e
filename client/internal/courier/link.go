package courier

import (
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// On a slow link, a validator that is sending a large answer, or is being sent a large backlog, has said nothing for a while.
// Asking others as well would only fill the link with copies. A liar can play at both, so each excuse is bounded. A
// download excuses only a query, and not for long. An upload excuses nothing until more validators than can be faulty have
// been slow to read at once, which shows that the link is the cause.
const (
	// An update is on its way while every arrivingGap brings arrivingBytes more of it.
	arrivingBytes = 2 << 10
	arrivingGap   = time.Second
	// DownloadCap is how long such an update is waited for.
	DownloadCap = 30 * time.Second
	// A writer is backed up once errands have waited for it for backedUpSweeps in a row. What it has written may take drainTime
	// more to arrive.
	backedUpSweeps = int(250 * time.Millisecond / Tick)
	drainTime      = 5 * time.Second
	// slowLife is how long one proof of a slow uplink is believed.
	slowLife = time.Minute
)

// link is what the loop has seen of a session's traffic.
type link struct {
	received *atomic.Int64
	// counted is what had been received at the last whole update, or at arrivedAt if that is later.
	counted   int64
	arrivedAt time.Time

	waited     int // sweeps for which the writer has had errands waiting
	backedUpAt time.Time
}

func (l *link) finishUpdate() {
	if l.received != nil {
		l.counted, l.arrivedAt = l.received.Load(), time.Time{}
	}
}

func (l *link) receiving(now time.Time) bool { return now.Sub(l.arrivedAt) < arrivingGap }
func (l *link) draining(now time.Time) bool  { return now.Sub(l.backedUpAt) < drainTime }

func (s *session) watchLink(now time.Time) {
	if s.received != nil && s.received.Load()-s.counted >= arrivingBytes {
		s.counted, s.arrivedAt = s.received.Load(), now
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waited++; len(s.unsent) == 0 {
		s.waited = 0
	} else if s.waited >= backedUpSweeps {
		s.backedUpAt = now
	}
}

func (c *Courier) watchLinks(now time.Time) {
	backedUp := 0
	for seat := range c.seats.records {
		if s := c.seats.records[seat].session; s != nil {
			if s.watchLink(now); s.draining(now) {
				backedUp++
			}
		}
	}
	if backedUp > limits.Faulty {
		c.slowUntil = now.Add(slowLife)
	}
}

func (c *Courier) uploading(now time.Time, s *session) bool {
	return now.Before(c.slowUntil) && s.draining(now)
}

// inTransit reports whether an overdue errand, or its answer, is probably still on the client's own link.
func (c *Courier) inTransit(now time.Time, e *Errand) bool {
	s := e.holder
	return s != nil && c.uploading(now, s) || e.Arriving(now)
}

// Arriving reports whether the answer to a query is probably on its way, and has not yet taken too long.
func (e *Errand) Arriving(now time.Time) bool {
	return e.holder != nil && e.item.GetQuery() != nil && e.holder.receiving(now) && now.Sub(e.since) < DownloadCap
}
