package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Every block has a fixed cost on every validator, so the best gap between blocks depends on how much CPU there is to
// spare. Contention shows that: the time for which a thread that is ready to run usually waits for a core. As
// the machines fill up it grows steeply, so blocks become fewer and larger, and the machines have room again. Neither
// distance nor the size of a block is in it, and a leader cannot draw it out.
//
// Validators tell each other their contention when it has changed by much, and each takes the highest but f. That is the
// slowest seat that a quorum needs, and f liars cannot move it. So all agree on the gap, and so do ledgers that
// share their machines.
//
// Every other wait in this package is a multiple of the gap and the round trip, so all of them stretch together.
const (
	// gapPerContention settles small machines at about a third idle, where a thread waits for about crowdedWait. Waking a
	// thread takes a quarter of that even with cores to spare, so shorter waits count for much less.
	gapPerContention = 100
	crowdedWait      = 800 * time.Microsecond
	// Contention hardly falls once the gap has passed greatestGap, since blocks then run longer as they become fewer. So the
	// gap goes further only while a block takes most of that to be certified. The waits stretch up to greatestStretch.
	greatestGap     = 70 * time.Millisecond
	greatestStretch = time.Second
	// greatestWork bounds the patience that a leader can win by filling its blocks with costly calls.
	greatestWork = 100 * time.Millisecond
	// leastPatience covers the hiccups of a healthy machine.
	leastPatience = 100 * time.Millisecond
)

// pace is what a validator has learned of how fast its ledger is.
type pace struct {
	// stretches are the gaps that the seats' contention calls for, and stretch is the highest but f.
	stretches [limits.MostSeats]time.Duration
	stretch   time.Duration
	// reported is unset when some validator may not have heard this one's contention.
	reported bool
	// effort is a moving average of the time that this validator takes over a block.
	effort time.Duration
	// work is the CPU time of executing one. It rises at once, since a backlog makes blocks large at once, and falls slowly.
	work    time.Duration
	cadence cadence
	// turnaround is a moving average of the time from proposing a block until it is certified. It is zero on a follower.
	turnaround time.Duration
	// trip is the round trip within which a quorum can be reached.
	trip time.Duration
}

// Gap is the usual time that this validator would leave between two proposals.
func (m *Machine) Gap() time.Duration {
	most := min(max(m.pace.turnaround*3/2, greatestGap), 3*greatestGap)
	return max(min(m.usualStretch(), most), m.LeastGap)
}

// spare reports whether the validators have cores to spare, which are then spent on shorter waits.
func (m *Machine) spare() bool { return m.pace.stretch < min(2*m.LeastGap, greatestGap) }

// Crowding is how much the validators' waits for cores have stretched the gap. It is about zero with cores to spare.
func (m *Machine) Crowding() time.Duration { return m.usualStretch() - m.LeastGap }

// Stretch is the gap without its upper limit, or more while a large block is on its way. Timeouts follow it.
func (m *Machine) Stretch() time.Duration { return max(m.usualStretch(), m.warnedStretch()) }

// Interval is how long an honest leader may take from one block to the next. The engine's timeout follows it. A leader proposes
// only a few blocks past the last that it has executed, so large ones hold it up for about as long as they take here.
func (m *Machine) Interval() time.Duration { return m.Stretch() + m.pace.work }

func (m *Machine) usualStretch() time.Duration { return max(m.pace.stretch, m.LeastGap) }

func (m *Machine) far() bool { return m.pace.trip >= order.FarTrip }

// patience is how long one step through an honest leader may take before the slow path begins.
func (m *Machine) patience() time.Duration {
	return leastPatience + 3*(m.Stretch()+m.pace.trip) + 2*m.pace.effort
}

const leastWindow = 3

// window is how many blocks a leader may have proposed that are not yet certified.
func (m *Machine) window() int { return leastWindow + int(min(2*m.pace.trip/m.Gap(), Window/8)) }

func (m *Machine) learn(b Block) {
	p := &m.pace
	p.cadence.learn(b)
	work := min(b.Work, greatestWork)
	p.effort, p.work = smooth(p.effort, b.Effort+m.now.Sub(b.Began)), max(smooth(p.work, work), work)
	var trips [limits.MostSeats]time.Duration
	for seat, key := range m.otherSeats() {
		trips[seat] = m.RoundTrip(key)
	}
	p.trip = ofQuorum(m.view.Validators, trips)
	if m.seat < 0 {
		return
	}
	contention := uint32(b.Contention.Microseconds())
	told, stretch := p.stretches[m.seat], m.stretchFor(contention)
	if p.reported && 4*(stretch-told).Abs() < told {
		return
	}
	p.reported = true
	m.takeContention(m.seat, contention)
	m.sendWithin(m.Gap(), m.audience(), mesh.Clock, &nodepb.Pulse{Contention: &contention})
}

func (m *Machine) learnTurnaround(r *round) {
	if p := &m.pace; m.leads() && m.caughtUp {
		p.turnaround = smooth(p.turnaround, m.now.Sub(r.seen))
	} else {
		p.turnaround = 0
	}
}

func (m *Machine) stretchFor(contention uint32) time.Duration {
	wait := time.Duration(contention) * time.Microsecond
	crowding := min(float64(wait)/float64(crowdedWait), 1)
	wait = time.Duration(float64(wait) * crowding * crowding)
	return min(m.LeastGap+gapPerContention*wait, greatestStretch)
}

func (m *Machine) takeContention(seat int, contention uint32) {
	m.pace.stretches[seat] = m.stretchFor(contention)
	stretches := m.pace.stretches
	for n, reported := range stretches {
		stretches[n] = cmp.Or(reported, greatestGap) // A machine is taken for a crowded one until it has said otherwise.
	}
	m.pace.stretch = ofQuorum(m.view.Validators, stretches)
}

// ofQuorum returns the least value that a quorum of the seats do not pass, which is the highest but f.
func ofQuorum(set *wire.ValidatorSet, values [limits.MostSeats]time.Duration) time.Duration {
	slices.Sort(values[:set.Seats()])
	return values[set.Quorum()-1]
}

func smooth(usual, sample time.Duration) time.Duration {
	sample = min(sample, max(greatestStretch, 2*usual)) // One stall should not teach much, but a disk that stays slow must.
	usual = cmp.Or(usual, sample)
	return usual + (sample-usual)/8
}
