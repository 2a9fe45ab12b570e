package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/validator/throttle"
)

// admission holds clients back when this ledger is overloaded.
type admission struct {
	throttle *throttle.Throttle
	gauge    throttle.Gauge
	strain   time.Duration
	judgedAt time.Time
}

func newAdmission() admission { return admission{throttle: throttle.New()} }

// Load is how full a validator is.
type Load struct {
	// Waiting requests are not in a block yet.
	Waiting int
	// Limit is how many undecided calls it takes before it holds submitters to equal shares.
	Limit int
	// Strain is how long a block takes to execute.
	Strain time.Duration
}

// Load returns how full this validator is.
func (m *Machine) Load() Load {
	return Load{m.pool.Len(), m.admission.throttle.Limit(), m.admission.strain}
}

func (a *admission) executed(now time.Time, b Block, waiting map[string]int) {
	a.gauge.Begin(b.Began)
	a.gauge.End(now)
	a.throttle.Count(len(b.Decoded.Calls), b.Result.View.Undecided, waiting)
	if now.Sub(a.judgedAt) >= throttle.Period {
		a.judgedAt, a.strain = now, a.gauge.Read(now)
		a.throttle.Judge(now, a.strain)
	}
}
