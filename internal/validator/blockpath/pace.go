package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// Every block has a fixed cost on every validator, so the best gap between blocks depends on how much CPU there is to
// spare. Contention shows that: the time for which a thread that is ready to run usually waits for a core. As
// the machines fill up it grows steeply, so blocks become fewer and larger, and the machines have room again. Neither
// distance nor the size of a block is in it, and a leader cannot draw it out.
//
// Validators tell each other their contention when it has changed by much, and each takes the highest but f. That is the
// slowest seat that a quorum needs, and f liars cannot move it. So all agree on the gap, and so do ledgers that
// share their machines. A seat that is away counts as one of the f, since a quorum then needs a slower one.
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
	// rhythmSlack lets the least gap hold a rhythm of three hops on idle machines, which takes nearly twice that.
	rhythmSlack = 4 * time.Millisecond
	// A seat is silent once a quorum has gone on without it for silentAfter.
	silentAfter = time.Second
	// One that comes back still counts as away for steadyAfter, so that a seat which flaps does not make the pace swing.
	steadyAfter = 5 * time.Second
)

// pace is what a validator has learned of how fast its ledger is. It only does sums, and knows nothing of the other parts.
type pace struct {
	leastGap time.Duration
	// stretches are the gaps that the seats' contention calls for, and stretch is the highest but f.
	stretches [limits.MostSeats]time.Duration
	stretch   time.Duration
	// silentAt is when each seat was last found silent, and away says which are left out for that.
	silentAt [limits.MostSeats]time.Time
	away     [limits.MostSeats]bool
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

// gap is the usual time that this validator would leave between two proposals.
func (p *pace) gap() time.Duration {
	most := min(max(p.turnaround*3/2, greatestGap), 3*greatestGap)
	return max(min(p.usualStretch(), most), p.leastGap)
}

// longestGap is shorter where there are cores to spare, since a further block then costs less than a wait.
func (p *pace) longestGap() time.Duration {
	if p.spare() {
		return p.gap() * 3 / 2
	}
	return 2 * p.gap()
}

// longestLightGap is the same under a light load, where a further block saves few trees any time.
func (p *pace) longestLightGap() time.Duration { return max(p.longestGap(), 2*p.leastGap+rhythmSlack) }

// spacing spreads a distant leader's open slots over the round trip. It would otherwise use them all at once, and then wait.
func (p *pace) spacing() time.Duration { return p.trip / order.BlocksPerTrip }

// spare reports whether the validators have cores to spare, which are then spent on shorter waits.
func (p *pace) spare() bool { return p.usualStretch() < min(2*p.leastGap, greatestGap) }

func (p *pace) usualStretch() time.Duration { return max(p.stretch, p.leastGap) }

func (p *pace) far() bool { return p.trip >= order.FarTrip }

// settled is after how many blocks a new leader's are its own.
func (p *pace) settled() int {
	if p.far() {
		return settledAfar
	}
	return settledBlocks
}

const leastWindow = 3

// window is how many blocks a leader may have proposed that are not yet certified.
func (p *pace) window() int { return leastWindow + int(min(2*p.trip/p.gap(), Window/8)) }

// learn takes a block that has been executed by now, and the round trip to a quorum if all seats are up.
func (p *pace) learn(now time.Time, b Block, trip time.Duration) {
	p.cadence.learn(b)
	work := min(b.Work, greatestWork)
	p.effort, p.work = smooth(p.effort, b.Effort+now.Sub(b.Began)), max(smooth(p.work, work), work)
	p.trip = max(trip, b.Trip)
}

// learnTurnaround takes the time in which a block was certified. Three delays of that are distance, which no gap shortens.
func (p *pace) learnTurnaround(leads bool, took time.Duration) {
	if leads {
		p.turnaround = smooth(p.turnaround, max(took-p.trip*3/2, 1))
	} else {
		p.turnaround = 0
	}
}

func (p *pace) stretchFor(contention uint32) time.Duration {
	wait := time.Duration(contention) * time.Microsecond
	crowding := min(float64(wait)/float64(crowdedWait), 1)
	wait = time.Duration(float64(wait) * crowding * crowding)
	return min(p.leastGap+gapPerContention*wait, greatestStretch)
}

// takeOwnContention reports whether the others should be told of it, and takes it only then.
func (p *pace) takeOwnContention(set *wire.ValidatorSet, seat int, contention uint32) bool {
	told := p.stretches[seat]
	if p.reported && 4*(p.stretchFor(contention)-told).Abs() < told {
		return false
	}
	p.reported = true
	p.takeContention(set, seat, contention)
	return true
}

func (p *pace) takeContention(set *wire.ValidatorSet, seat int, contention uint32) {
	p.stretches[seat] = p.stretchFor(contention)
	p.chooseStretch(set)
}

// takeSilences takes how long ago each seat was heard. Only distant validators all hear each other, and so can agree on that.
func (p *pace) takeSilences(now time.Time, set *wire.ValidatorSet, silences [limits.MostSeats]time.Duration) {
	usual := ofQuorum(set, silences)
	var silent, unsteady [limits.MostSeats]bool
	for seat, silence := range silences[:set.Seats()] {
		silent[seat] = p.far() && silence-usual > silentAfter
		if silent[seat] {
			p.silentAt[seat] = now
		}
		unsteady[seat] = now.Sub(p.silentAt[seat]) < steadyAfter
	}
	p.away = unsteady
	if count(unsteady[:]) > set.Faulty() { // The quorum needs some of those that have come back.
		p.away = silent
	}
	p.chooseStretch(set)
}

func count(flags []bool) (set int) {
	for _, flag := range flags {
		if flag {
			set++
		}
	}
	return set
}

func (p *pace) chooseStretch(set *wire.ValidatorSet) {
	stretches := p.stretches
	for seat, reported := range stretches[:set.Seats()] {
		if p.away[seat] {
			stretches[seat] = greatestStretch // At most f are.
		} else if reported == 0 { // A machine is taken for a crowded one unless it says otherwise.
			stretches[seat] = greatestGap
		}
	}
	p.stretch = ofQuorum(set, stretches)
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
