package intake

import (
	"encoding/binary"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/mesh"
	"harbourline.example/calltree/internal/throttle"
)

const (
	// A noticeable strain is reported to other ledgers this often, and sooner if it changes by more than a fifth.
	reportEvery = time.Second
	reportLasts = reportEvery + 2*throttle.Period
	// A ledger that has sent nothing for fedLately is not the cause of an overload, and is not told of it.
	fedLately = 3 * time.Second
)

// admission holds clients back when this ledger, or one that its trees may need, is overloaded.
type admission struct {
	throttle *throttle.Throttle
	gauge    throttle.Gauge
	// strain is the highest at the last judgement.
	strain   time.Duration
	judgedAt time.Time
	// told is what this validator last reported, and reports what each seat of each other ledger did.
	told    report
	reports map[string]*[limits.Seats]report
	// fedAt is when each other ledger last sent this one a batch.
	fedAt map[string]time.Time
}

type report struct {
	strain time.Duration
	at     time.Time
}

func newAdmission() admission {
	return admission{throttle: throttle.New(), reports: map[string]*[limits.Seats]report{}, fedAt: map[string]time.Time{}}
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
		if after.Peers[name].Received > peer.Received {
			a.fedAt[name] = now
		}
	}
}

// judge moves the limits once a period. Another ledger's strain is the third highest that its seats report.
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
	for _, reports := range a.reports {
		var strains [limits.Seats]time.Duration
		for seat, report := range reports {
			if now.Sub(report.at) < reportLasts {
				strains[seat] = report.strain
			}
		}
		slices.Sort(strains[:])
		a.strain = max(a.strain, strains[limits.Quorum-1])
	}
	a.throttle.Judge(now, a.strain)
}

// reportStrain tells the ledgers that are sending work here.
func (in *Intake) reportStrain(now time.Time, strain time.Duration) {
	a := &in.admission
	changed := 5*(strain-a.told.strain).Abs() > a.told.strain
	if max(strain, a.told.strain) < throttle.NoticeableStrain*3/4 || !changed && now.Sub(a.told.at) < reportEvery {
		return
	}
	a.told = report{strain, now}
	message := binary.BigEndian.AppendUint32(nil, uint32(min(strain, time.Minute).Microseconds()))
	for name, peer := range in.view.Peers {
		if now.Sub(a.fedAt[name]) < fedLately {
			for _, validator := range peer.Validators.GetValidators() {
				in.Network.Send(mesh.Key(validator.GetNodeKey()), mesh.Strain, message)
			}
		}
	}
}

// ReceiveStrain takes a message from the mesh's Strain channel: four big-endian bytes of microseconds.
func (in *Intake) ReceiveStrain(from mesh.Peer, message []byte) {
	in.mu.Lock()
	defer in.mu.Unlock()
	peer := in.view.Peers[from.Ledger]
	if peer == nil || len(message) != 4 {
		return
	}
	if seat := peer.Validators.Seat(from.Key[:]); seat >= 0 {
		if in.admission.reports[from.Ledger] == nil {
			in.admission.reports[from.Ledger] = new([limits.Seats]report)
		}
		strain := time.Duration(binary.BigEndian.Uint32(message)) * time.Microsecond
		in.admission.reports[from.Ledger][seat] = report{strain, time.Now()}
	}
}
