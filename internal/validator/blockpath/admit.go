package blockpath

import (
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
)

const (
	// hopsPerTree is how often a usual tree crosses between ledgers, each time with a block.
	hopsPerTree = 8
	// busyStrain is the strain at which a ledger has no time to spare, even if its machines have idle cores.
	busyStrain = 20 * time.Millisecond
)

// admission holds clients back when this ledger is overloaded.
type admission struct {
	throttle *throttle.Throttle
	queries  throttle.Queries
	gauge    throttle.Gauge
	strain   time.Duration
	judgedAt time.Time
}

func newAdmission() admission { return admission{throttle: throttle.New()} }

// hasRoom is for a call or a query. Only the pool bounds withdrawals, since the calls that they bar may be what fills the ledger.
func (a *admission) hasRoom(now time.Time, r pool.Request) bool {
	if r.Kind == pool.Query {
		return request.IsOfWithdrawals(r.Submitter) || a.queries.HasRoom(r.Submitter)
	}
	if r.Heeds {
		return a.throttle.HasRoomHeeded(now, r.Submitter)
	}
	return a.throttle.HasRoom(now, r.Submitter)
}

func (a *admission) take(r pool.Request) {
	switch r.Kind {
	case pool.Call:
		a.throttle.Take(r.Submitter)
	case pool.Query:
		a.queries.Take(r.Submitter)
	case pool.Decree:
	}
}

// Load is how full a validator is.
type Load struct {
	// Waiting requests are not in a block yet.
	Waiting int
	// Limit is how many undecided calls it takes before it holds submitters to equal shares.
	Limit int
	// Strain is how long a block takes to execute.
	Strain time.Duration
}

func (t *intake) admit(b Block) {
	a := &t.admission
	if t.view.Cut.GetClosed() { // It decides no tree, however much time it has to spare.
		*a = newAdmission()
		return
	}
	a.gauge.Begin(b.Began)
	a.gauge.End(t.now)
	for _, call := range b.Decoded.Calls {
		a.throttle.Begun(call.Signers[0])
	}
	a.throttle.Count(t.now, len(b.Decoded.Calls), b.Result.View.Undecided, t.pool.Calls())
	t.tellAllowance()
	a.queries.Count(t.now, t.traffic(b), t.pool.Queries())
	if t.now.Sub(a.judgedAt) < throttle.Period {
		return
	}
	t.tellPressure(a.throttle.Pressure(t.now))
	var farthest time.Duration
	for _, p := range t.carrier.peers {
		if p.out.leader >= 0 {
			farthest = max(farthest, t.RoundTrip(keyOf(t.Validators(p.name), p.out.leader)))
		}
	}
	farthest = min(farthest, limits.SlowestRoundTrip*time.Millisecond)
	a.judgedAt, a.strain = t.now, a.gauge.Read(t.now)
	a.throttle.Judge(t.now, throttle.Conditions{
		Strain: a.strain, Wires: hopsPerTree * (farthest/2 + t.pace.trip),
		Busy: !t.pace.spare() || a.strain > busyStrain, Places: int(b.Result.View.Limits.GetTrees()),
	})
}

func (t *intake) tellPressure(own throttle.Pressure) {
	if own.Holds && rule.ToldShedding.In(t.view.Format) {
		pulse := &nodepb.Pulse{Sheds: true, Overloaded: own.Overloaded && rule.ToldOverloads.In(t.view.Format)}
		t.sendWithin(t.pace.gap(), t.otherSeats(), mesh.Clock, pulse)
	}
}

func (t *intake) takePulse(from mesh.Peer, pulse *nodepb.Pulse) {
	if pulse.GetSheds() && t.view.Validators.Seat(from.Key[:]) >= 0 {
		t.admission.throttle.Hear(t.now, throttle.Pressure{Holds: true, Overloaded: pulse.Overloaded})
	}
}

func (t *intake) tellAllowance() {
	if allowance := t.admission.throttle.Allowance(); t.allowance.Load() == nil || !t.allowance.Load().Equal(allowance) {
		t.allowance.Store(new(allowance))
	}
}

// Overloaded reports whether calls wait for this validator, of which the oldest cannot be on time.
func (m *Machine) Overloaded(now time.Time) bool {
	return m.intake.admission.throttle.Pressure(now).Overloaded
}

// Report takes a client's word on the calls that it keeps back.
func (m *Machine) Report(now time.Time, backlogs []throttle.Backlog) {
	for _, backlog := range backlogs {
		m.intake.admission.throttle.Report(now, backlog)
	}
}

// Allowance returns how many undecided calls a submitter may have, or zero if that is not known. Any goroutine may call it.
func (m *Machine) Allowance(submitter string) int {
	if allowance := m.intake.allowance.Load(); allowance != nil {
		return allowance.Of(submitter)
	}
	return 0
}

func (t *intake) traffic(b Block) throttle.Traffic {
	traffic := throttle.Traffic{
		Calls: len(b.Decoded.Calls), Idleness: float64(t.pace.leastGap) / float64(t.pace.usualStretch()),
		Distance: 2 * float64(t.pace.trip) / float64(t.pace.gap()),
	}
	for _, call := range b.Decoded.Calls {
		traffic.DealBytes += len(call.Raw)
	}
	for _, delivery := range b.Decoded.Deliveries {
		for _, batch := range delivery.Batches {
			traffic.DealBytes += len(batch)
		}
	}
	return traffic
}
