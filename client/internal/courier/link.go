package courier

import (
	"sync/atomic"
	"time"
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
	// A page of a listing or an inbox may have over a megabyte. On a link that it fills, lost packets stall it for seconds.
	pageGap = 8 * time.Second
	pageCap = 5 * time.Minute
	// Only an update that is still growing after slowUpdate shows such a link.
	slowUpdate = 250 * time.Millisecond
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
	begunAt   time.Time // the first arrivedAt of the present update
	// pages counts the errands that wait for one here. busyAt is the latest arrivedAt of a slow update on any session, since
	// whatever fills the client's link holds up a page, and the greeting before it.
	pages  int
	busyAt time.Time
	// newestTag was the courier's when the wait for pages began. If a later errand ends elsewhere, this session has been
	// overtaken, and the link is not what holds it up.
	newestTag uint64
	overtaken bool

	waited     int // sweeps for which the writer has had errands waiting
	backedUpAt time.Time
}

func (l *link) finishUpdate() {
	if l.received != nil {
		l.counted, l.arrivedAt = l.received.Load(), time.Time{}
	}
}

func (l *link) receiving(now time.Time) bool {
	return now.Sub(l.arrivedAt) < arrivingGap || l.paging(now)
}
func (l *link) paging(now time.Time) bool {
	return l.pages > 0 && !l.overtaken && now.Sub(l.busyAt) < pageGap
}
func (l *link) draining(now time.Time) bool { return now.Sub(l.backedUpAt) < drainTime }

func (s *session) watchLink(now time.Time) {
	if s.received != nil && s.received.Load()-s.counted >= arrivingBytes {
		if s.arrivedAt.IsZero() {
			s.begunAt = now
		}
		s.counted, s.arrivedAt = s.received.Load(), now
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.waited++
	if len(s.unsent) == 0 {
		s.waited = 0
	} else if s.waited >= backedUpSweeps {
		s.backedUpAt = now
	}
}

func (c *Courier) watchLinks(now time.Time) {
	backedUp := 0
	for seat := range c.seats.set.Seats() {
		if s := c.seats.records[seat].session; s != nil {
			s.watchLink(now)
			if s.draining(now) {
				backedUp++
			}
			if s.greeted && s.arrivedAt.After(c.busyAt) && s.arrivedAt.Sub(s.begunAt) >= slowUpdate {
				c.busyAt = s.arrivedAt
			}
			s.busyAt = c.busyAt
		}
	}
	if backedUp > c.seats.set.Faulty() {
		c.slowUntil = now.Add(slowLife)
	}
}

// overtake notes that an errand has ended before the pages that other sessions owe.
func (c *Courier) overtake(e *Errand) {
	for seat := range c.seats.set.Seats() {
		if s := c.seats.records[seat].session; s != nil && s != e.holder && e.item.Tag > s.newestTag {
			s.overtaken = true
		}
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
	return e.holder != nil && e.item.GetQuery() != nil && e.holder.receiving(now) && now.Sub(e.since) < e.LongestDownload()
}

// LongestDownload is how long the errand's answer is waited for while it arrives.
func (e *Errand) LongestDownload() time.Duration {
	if e.pages > 0 {
		return pageCap
	}
	return DownloadCap
}

// ExpectPage says that the answer to a query which has just been sent is a page of a listing or an inbox.
func (e *Errand) ExpectPage() {
	e.pages = 1
	if e.holder != nil {
		e.holder.pages++
	}
}
