package blockpath

import (
	"cmp"
	"slices"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Every block has a fixed cost on every validator, so the best gap between blocks depends on how much CPU there is to
// spare. Each validator learns that from how long blocks take, from proposal to execution. As the machines fill up, that
// grows, so blocks become fewer and larger, and the machines have room again. With a gap of three times that wait, a
// ledger spends two thirds of its time with no block under way.
//
// Two things make a block slow without a shortage of CPU, and a wider gap would help with neither, so they do not count.
// One is distance. The other is size: the CPU time of executing the block, and as much again for sending and decoding it.
//
// Every other wait in this package is a multiple of the gap and the round trip, so all of them stretch together.
const (
	gapPerWait  = 3
	greatestGap = 150 * time.Millisecond
	// farTrip is the round trip from which a hop through the leader costs more than the messages that it saves.
	farTrip = 10 * time.Millisecond
	// leastPatience covers the hiccups of a healthy machine.
	leastPatience = 100 * time.Millisecond
	// longestSample keeps one stall from teaching much.
	longestSample = 300 * time.Millisecond
)

// pace is what a validator has learned of how fast its ledger is. The first three are moving averages over blocks.
type pace struct {
	// waited is the part of a block's latency that neither distance nor size explains.
	waited time.Duration
	// effort is the time that this validator itself takes over a block, and work the CPU time of executing one.
	effort, work time.Duration
	// trip is the round trip within which a quorum can be reached.
	trip time.Duration
}

// Gap is the least time that this validator would leave between two proposals.
func (m *Machine) Gap() time.Duration {
	return max(min(gapPerWait*m.pace.waited, greatestGap), m.LeastGap)
}

func (m *Machine) far() bool { return m.pace.trip >= farTrip }

// patience is how long one step through an honest leader may take before the slow path begins.
func (m *Machine) patience() time.Duration {
	return leastPatience + 3*(m.Gap()+m.pace.trip) + 2*m.pace.work
}

// window is how many blocks a leader may have proposed that are not yet certified. Blocks that the ledger's own queue
// fills go one at a time, since a new request would otherwise wait behind them all.
func (m *Machine) window() int {
	if m.backlogged() {
		return 1
	}
	return 3 + int(min(2*m.pace.trip/m.Gap(), Window/8))
}

// backlogged reports whether the last block has left work over. The next will then be full however soon it comes.
func (m *Machine) backlogged() bool { return m.view.WakeAtMs != 0 && m.view.WakeAtMs == m.view.TimeMs }

// learn takes a block's latency, and returns the part of it that nothing but the leader can explain. That part teaches
// nothing, so a leader cannot win itself patience by being slow.
func (m *Machine) learn(b Block, latency time.Duration) (unexplained time.Duration) {
	const slack, effortsPerBlock = 50 * time.Millisecond, 6
	p := &m.pace
	var trips [limits.Seats]time.Duration
	for seat, key := range m.otherSeats() {
		trips[seat] = m.RoundTrip(key)
	}
	slices.Sort(trips[:])
	p.trip = trips[limits.Quorum-1]

	effort := b.Effort + m.now.Sub(b.Began)
	p.effort, p.work = smooth(p.effort, effort), smooth(p.work, b.Work)
	waited := max(latency-2*b.Work-2*p.trip, 0)
	explained := min(waited, slack+effortsPerBlock*max(effort, p.effort)+p.trip)
	p.waited = smooth(cmp.Or(p.waited, 1), explained)
	return waited - explained
}

func smooth(usual, sample time.Duration) time.Duration {
	sample = min(sample, longestSample)
	usual = cmp.Or(usual, sample)
	return usual + (sample-usual)/8
}
