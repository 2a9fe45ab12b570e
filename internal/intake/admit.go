package intake

import (
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/mesh"
	"harbourline.example/calltree/internal/pool"
	"harbourline.example/calltree/internal/throttle"
)

const (
	// strainLasts is how long another ledger's validator is taken to be overloaded after it has said so.
	strainLasts = 3 * throttle.Period / 2
	// A ledger that has sent nothing for fedLately is not the cause of an overload, and is not told of it.
	fedLately = 3 * time.Second
)

// admission holds clients back when this ledger, or one that its trees may need, is overloaded.
type admission struct {
	throttle *throttle.Throttle
	gauge    throttle.Gauge
	strain   throttle.Strain
	judgedAt time.Time
	// warned is when each seat of each other ledger last said that it is overloaded.
	warned map[string]*[limits.Seats]time.Time
	// fedAt is when each other ledger last sent this one a batch.
	fedAt map[string]time.Time
}

func newAdmission() admission {
	return admission{throttle: throttle.New(), warned: map[string]*[limits.Seats]time.Time{}, fedAt: map[string]time.Time{}}
}

// Load is how full a validator is.
type Load struct {
	// Waiting requests are not in a block yet.
	Waiting int
	// Limit is how many undecided calls it takes before it holds submitters to equal shares.
	Limit  int
	Strain throttle.Strain
}

// Load returns how full this validator is.
func (in *Intake) Load() Load {
	in.mu.Lock()
	defer in.mu.Unlock()
	return Load{in.pool.Len(), in.admission.throttle.Limit(), in.admission.strain}
}

// Submit takes requests from this validator's clients, and reports for each whether there was room for it.
func (in *Intake) Submit(requests []pool.Request) []bool {
	taken := make([]bool, len(requests))
	in.step(func(now time.Time) {
		var added []pool.Request
		for i, request := range requests {
			isCall := request.Kind == pool.Call
			if isCall && !in.admission.throttle.HasRoom(request.Submitter) || !in.pool.Add(now, pool.Client, request) {
				continue
			}
			if isCall {
				in.admission.throttle.Take(request.Submitter)
			}
			taken[i], added = true, append(added, request)
		}
		in.forward(added, in.toLeader())
	})
	return taken
}

// Executing marks the start of the work on a block, which Executed ends.
func (in *Intake) Executing() {
	in.mu.Lock()
	defer in.mu.Unlock()
	in.admission.gauge.Begin(time.Now())
}

func (a *admission) executed(now time.Time, before, after *ledger.View, waiting map[string]int) {
	a.gauge.End(now)
	a.throttle.Count(after.Undecided, waiting)
	for name, peer := range before.Peers {
		if after.Peers[name].Received > peer.Received {
			a.fedAt[name] = now
		}
	}
}

// judge moves the limits once a period, and warns the ledgers that are sending work here if it is too much.
func (in *Intake) judge(now time.Time, caughtUp bool) {
	a := &in.admission
	if now.Sub(a.judgedAt) < throttle.Period {
		return
	}
	own := a.gauge.Read(now)
	if !caughtUp {
		own = throttle.Calm
	}
	a.judgedAt, a.strain = now, own
	for name, peer := range in.view.Peers {
		if own == throttle.Overloaded && now.Sub(a.fedAt[name]) < fedLately {
			for _, validator := range peer.Validators.GetValidators() {
				in.Network.Send(mesh.Key(validator.GetNodeKey()), mesh.Strain, nil)
			}
		}
	}
	for _, seats := range a.warned {
		warnings := 0
		for _, at := range seats {
			if now.Sub(at) < strainLasts {
				warnings++
			}
		}
		if warnings > limits.Faulty {
			a.strain = throttle.Overloaded
		}
	}
	a.throttle.Judge(now, a.strain)
}

// ReceiveStrain takes a message from the mesh's Strain channel, which says only that its sender is overloaded.
func (in *Intake) ReceiveStrain(from mesh.Peer) {
	in.mu.Lock()
	defer in.mu.Unlock()
	peer := in.view.Peers[from.Ledger]
	if peer == nil {
		return
	}
	if seat := peer.Validators.Seat(from.Key[:]); seat >= 0 {
		if in.admission.warned[from.Ledger] == nil {
			in.admission.warned[from.Ledger] = new([limits.Seats]time.Time)
		}
		in.admission.warned[from.Ledger][seat] = time.Now()
	}
}
