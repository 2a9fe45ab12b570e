package intake

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/throttle"
)

// admission holds clients back when this ledger, or one that its trees may need, is overloaded.
type admission struct {
	throttle *throttle.Throttle
	gauge    throttle.Gauge
	// strain is the highest at the last judgement.
	strain   time.Duration
	judgedAt time.Time
	exchange
}

func newAdmission() admission {
	return admission{throttle: throttle.New(), exchange: exchange{peers: map[string]*neighbour{}}}
}

// Load is how full a validator is.
type Load struct {
	// Waiting requests are not in a block yet.
	Waiting int
	// Limit is how many undecided calls it takes before it holds submitters to equal shares.
	Limit int
	// Strain is how long a block takes to execute, here or on the busiest ledger that this one sends to.
	Strain time.Duration
}

// Load returns how full this validator is.
func (in *Intake) Load() Load {
	in.mu.Lock()
	defer in.mu.Unlock()
	return Load{in.pool.Len(), in.admission.throttle.Limit(), in.admission.strain}
}

// Executing marks the start of the work on a block, which Executed ends.
func (in *Intake) Executing() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.admission.gauge.Begin(time.Now())
}

func (a *admission) executed(now time.Time, calls int, before, after *ledger.View, waiting map[string]int) {
	a.gauge.End(now)
	a.throttle.Count(calls, after.Undecided, waiting)
	for name, peer := range before.Peers {
		if after.Peers[name].Sent > peer.Sent {
			a.neighbour(name).fedAt = now
		}
	}
}

// judge moves the limits once a period.
func (in *Intake) judge(now time.Time, caughtUp bool) {
	a := &in.admission
	if now.Sub(a.judgedAt) < throttle.Period {
		return
	}
	a.judgedAt, a.strain = now, a.gauge.Read(now)
	if !caughtUp {
		a.strain = 0
	}
	in.reportStrain(now, a.strain)
	in.askForStrain(now)
	a.strain = max(a.strain, a.highest(now))
	a.throttle.Judge(now, a.strain)
}
