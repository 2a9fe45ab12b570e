package blockpath

import "time"

const (
	// A leader may waste one part in wasteAllowed of the time.
	wasteAllowed  = 10
	mostDoublings = 10
	// calmFor is how long without much debt undoes one doubling.
	calmFor = time.Minute
)

// debt adds up the time that has been lost under one leader. A delay may be chance, so calm pays the debt off. If the delays were
// not the leader's after all, the next leader will seem as bad, so each one that goes in debt doubles what the next is allowed.
type debt struct {
	// least is what is allowed before any doubling. One delay counts for at most half of it.
	least     time.Duration
	doublings int
	owed      time.Duration

	calmSince, chargedAt, wastedAt time.Time
}

// charge adds a delay, and reports whether that takes the debt past what is allowed.
func (d *debt) charge(now time.Time, waste time.Duration) (over bool) {
	// One delay can show in several blocks, and in several ways.
	waste = max(min(waste, now.Sub(d.wastedAt), d.least/2), 0)
	if waste > 0 {
		d.wastedAt = now
	}
	d.owed = max(d.owed-now.Sub(d.chargedAt)/wasteAllowed, 0) + waste
	d.chargedAt = now
	if d.owed > d.least {
		d.calmSince = now
	} else if now.Sub(d.calmSince) >= calmFor {
		d.doublings, d.calmSince = max(d.doublings-1, 0), now
	}
	over = waste > 0 && d.owed > d.allowed()
	if over {
		d.owed = d.allowed()
	}
	return over
}

func (d *debt) allowed() time.Duration { return d.least << d.doublings }

// endTerm starts afresh for the next leader. One that has been put to the test and owes nothing shows that its predecessors were
// to blame. So a liar that gets the lead back is allowed no more than the first time.
func (d *debt) endTerm(tested bool) {
	switch {
	case d.owed > d.allowed()/2:
		d.doublings = min(d.doublings+1, mostDoublings)
	case d.owed == 0 && tested:
		d.doublings = 0
	}
	d.owed = 0
}
