package intake

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
)

// admission holds clients back when this ledger, or one that its trees may need, is overloaded.
type admission struct {
	// throttle limits every call by this ledger's strain. Each neighbour has another, for the calls that need it.
	throttle *throttle.Throttle
	needs    needs
	gauge    throttle.Gauge
	// strain is the highest at the last judgement.
	strain   time.Duration
	judgedAt time.Time
	exchange
}

func newAdmission() admission {
	return admission{throttle: throttle.New(), needs: needs{}, exchange: exchange{peers: map[string]*neighbour{}}}
}

// Load is how full a validator is.
type Load struct {
	// Waiting requests are not in a block yet.
	Waiting int
	// Limit is how many undecided calls it takes before its own strain holds submitters to equal shares.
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

func (a *admission) executed(now time.Time, calls int, before *ledger.View, result *ledger.Result, waiting map[string]int) {
	a.gauge.End(now)
	a.needs.learn(now, result)
	for name, peer := range before.Peers {
		if result.View.Peers[name].Sent > peer.Sent {
			a.neighbour(name).fedAt = now
		}
	}
	a.eachThrottle(func(t *throttle.Throttle) { t.Count(calls, result.View.Undecided, waiting) })
}

func (a *admission) eachThrottle(do func(*throttle.Throttle)) {
	do(a.throttle)
	for _, peer := range a.peers {
		do(peer.throttle)
	}
}

// hasRoom reports whether a call fits this ledger, and the others that it is likely to need.
func (in *Intake) hasRoom(now time.Time, r pool.Request) bool {
	a := &in.admission
	for name, peer := range a.peers {
		if peer.throttle.HasRoom(r.Submitter) {
			continue
		}
		call, err := request.ParseCall(in.Consortium, r.Raw)
		if err == nil && a.needs.has(now, callKind{r.Submitter, call.Method}, name) {
			return false
		}
	}
	return a.throttle.HasRoom(r.Submitter)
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
	a.needs.forget(now)
	own := a.strain
	a.throttle.Judge(now, own)
	for _, peer := range a.peers {
		strain := max(own, peer.strain(now))
		peer.throttle.Judge(now, strain)
		a.strain = max(a.strain, strain)
	}
}
