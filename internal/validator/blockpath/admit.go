package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/throttle"
)

// crossingsPerTree is twice what a usual tree makes, each with a block.
const crossingsPerTree = 16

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

func (m *Machine) admit(b Block) {
	a := &m.admission
	a.gauge.Begin(b.Began)
	a.gauge.End(m.now)
	a.throttle.Count(len(b.Decoded.Calls), b.Result.View.Undecided, m.pool.Calls())
	if m.now.Sub(a.judgedAt) < throttle.Period {
		return
	}
	var farthest time.Duration
	for _, p := range m.peers {
		if p.out.leader >= 0 && len(b.Result.View.Undecided) > 0 {
			farthest = max(farthest, m.RoundTrip(keyOf(m.Validators(p.name), p.out.leader)))
		}
	}
	farthest = min(farthest, limits.SlowestRoundTrip*time.Millisecond)
	a.judgedAt, a.strain = m.now, a.gauge.Read(m.now)
	a.throttle.Size(int(b.Result.View.Limits.GetTrees()))
	a.throttle.Judge(m.now, a.strain, crossingsPerTree*(farthest/2+2*m.pace.trip), crossingsPerTree*m.Gap()/2)
}
