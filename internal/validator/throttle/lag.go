package throttle

import "time"

// lag measures how long trees take, as if they were decided in the order in which they came. Dividing the undecided calls by the
// rate would be right only while neither changes.
type lag struct {
	// arrivals has how many calls had come at each judgement, from the last one whose calls are all decided.
	arrivals []arrival
	decided  int
}

type arrival struct {
	at    time.Time
	calls int
}

// follow returns how long ago the call came that is next to be decided.
func (l *lag) follow(now time.Time, p period) time.Duration {
	l.decided += p.decided
	latest := arrival{now, l.decided + p.undecided}
	if len(l.arrivals) == 0 || p.undecided <= idleCalls {
		l.arrivals = append(l.arrivals[:0], arrival{now, l.decided})
	}
	if p.undecided <= idleCalls {
		return 0
	}
	if latest.calls > l.arrivals[len(l.arrivals)-1].calls {
		l.arrivals = append(l.arrivals, latest)
	}
	for l.arrivals[1].calls <= l.decided {
		l.arrivals = l.arrivals[1:]
	}
	before, after := l.arrivals[0], l.arrivals[1]
	spread := min(after.at.Sub(before.at), 2*Period) // An idle ledger is not judged.
	return now.Sub(after.at) + spread*time.Duration(after.calls-l.decided)/time.Duration(after.calls-before.calls)
}

const (
	// Trees have become slower if they take slower times as long as in any second since they became late, and are not recovering
	// while they take over recovering of that.
	slower, recovering = 1.03, 0.9
	// Stalls apart, a new delay makes them slower for less than outrunAfter.
	outrunAfter = 3500 * time.Millisecond
	// No delay that validators cannot measure is taken to add more than longestUnseen to a tree.
	longestUnseen = 1750 * time.Millisecond
)

// climb tells a ledger that has lost capacity from one that has met a delay. After a delay, trees are slower by so much, and no
// more. Without the capacity, they go on becoming slower.
type climb struct {
	// sum is the lag in seconds, summed over the time that has been sampled since the last whole second.
	sum     float64
	sampled time.Duration
	highest float64
	// lasted grows with each second that points to a queue, and shrinks slowly with the others.
	lasted time.Duration
}

// follow takes the present lag, the lag past which trees are late, and that past which no delay explains them.
func (c *climb) follow(passed, lag, late, unexplained time.Duration) {
	if lag < late {
		*c = climb{}
		return
	}
	c.sum, c.sampled = c.sum+lag.Seconds()*passed.Seconds(), c.sampled+passed
	if c.sampled < time.Second {
		return
	}
	mean := c.sum / c.sampled.Seconds()
	if mean > slower*c.highest || mean > max(unexplained.Seconds(), recovering*c.highest) {
		c.highest, c.lasted = max(c.highest, mean), min(c.lasted+c.sampled, outrunAfter+time.Second)
	} else {
		c.lasted = max(c.lasted-c.sampled/4, 0)
	}
	c.sum, c.sampled = 0, 0
}

func (c *climb) outrun() bool { return c.lasted > outrunAfter }
