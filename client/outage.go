package client

import (
	"cmp"
	"time"

	"harbourline.example/calltree/client/internal/courier"
	"harbourline.example/calltree/contract"
)

const (
	probeGap = 100 * time.Millisecond
	// The retries that waited for a ledger are paced, so that they do not crowd out new calls. They add releasedShare to the rate
	// of those. If new calls are few, about releasedAtOnce retries are kept undecided, up to releasedPerSweep.
	releasedShare    = 0.5
	releasedAtOnce   = 128
	releasedPerSweep = 25
	// Those refused this shortly before an outage ended are new calls too, and do not queue behind the rest.
	freshFor = 500 * time.Millisecond
)

// outages hold back the retries that need a missing ledger or port, but for one now and then that finds out whether it is back.
type outages map[string]*outage

type outage struct {
	overAt    time.Time // when the first tree that got through began; zero until then
	probeAt   time.Time
	allowance int
	// ran is how long the last retry that got through took.
	ran time.Duration
}

func (o *outage) over() bool { return !o.overAt.IsZero() }

// report takes in how a flight's attempt ended.
func (o outages) report(now time.Time, ran time.Duration, f *flight, failure *Error) {
	missed := f.missing
	f.missing = ""
	switch {
	case failure != nil && failure.Code == contract.Unavailable:
		f.missing, f.missedAt = cmp.Or(failure.Port, failure.Ledger), now
		if known := o[f.missing]; known == nil || known.over() {
			o[f.missing] = &outage{probeAt: now.Add(probeGap)}
		}
	case failure == nil && missed != "":
		o[missed].ran = ran
		if !o[missed].over() {
			o[missed].overAt = now.Add(-ran)
		}
	}
}

// sweep takes how many new calls there usually are in a sweep.
func (o outages) sweep(newCalls float64) {
	for _, known := range o {
		least := int(min(max(releasedAtOnce*courier.Tick/max(known.ran, 1), 1), releasedPerSweep))
		known.allowance = max(least, int(releasedShare*newCalls))
	}
}

// allow reports whether a resting flight may be retried now.
func (o outages) allow(now time.Time, f *flight) bool {
	switch known := o[f.missing]; {
	case known == nil:
		return true
	case known.over() && known.overAt.Sub(f.missedAt) < freshFor:
		return true
	case known.over():
		known.allowance--
		return known.allowance >= 0
	case now.Before(known.probeAt):
		return false
	default:
		known.probeAt = now.Add(probeGap)
		return true
	}
}
