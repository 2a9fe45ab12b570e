package sim

import (
	"fmt"
	"math"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// plan is the kind of world that a seed chose. Each seed leaves out some faults and some operations, since bugs hide
// in runs that have a lot of one thing.
type plan struct {
	healthyCount, records, balances int
	callCount                       int
	// The most levels and transfers that a tree has, and the most other steps in one of its scripts.
	depth, transfers, stepCount int
	// refundPercent of transfers go back to the balance that they came from.
	refundPercent int
	// Calls arrive and faults begin during loadMs. None lasts more than longestMs, so all have ended at calmMs.
	loadMs, longestMs, calmMs int64
	// Once the faults stop, every call must end within recoveryMs.
	recoveryMs int64
	// The longest that a block, and a message, usually takes.
	blockMs, latencyMs int64
	// Of deliveries.
	lossPercent int
	// Wild clocks disagree by more than a lease's grace, and may leap or stand still.
	wildClocks bool
	// jumps sends the clocks of one ledger far ahead and back.
	jumps bool
	// lies lets whole validators lie, and trial gives them wasteful leaders.
	lies, trial bool
	// Each call has padding bytes more of arguments. In a siege, liars then flood.
	padding int
	siege   bool
	// faulty adds a wholly faulty ledger.
	faulty     bool
	faults     []func()
	operations []operation
	limits     *wire.Limits
	// blockSteps is often so small that work waits across blocks and restarts.
	blockSteps uint32
}

const (
	longestFaultMs = 14_000
	// largestAmount is the most that one step of a script moves.
	largestAmount = 40
	faultyPercent = 50
)

// dismissed co-signs some calls. The first ledger may stop taking its key.
const dismissed = "dave"

var members = []string{"alice", "bob", "carol"}

func (w *world) drawPlan() plan {
	p := plan{
		healthyCount: pick(w, 2, 2, 3, 3, 4, 5), records: pick(w, 1, 2, 4, 12), balances: 1 + w.IntN(3), callCount: 5 + w.IntN(30),
		depth: pick(w, 1, 2, 3, 3), transfers: pick(w, 0, 2, 4), stepCount: pick(w, 0, 1, 2, 3),
		refundPercent: pick(w, 10, 25, 70), recoveryMs: 15 * 60_000,
		loadMs:  pick[int64](w, 100, 1000, 4000, 10_000),
		blockMs: pick[int64](w, 3, 20, 80), latencyMs: pick[int64](w, 1, 10, 60, 400),
	}
	p.longestMs, p.calmMs = longestFaultMs, testbed.StartMs+p.loadMs+longestFaultMs
	for kind := range plainOperations {
		if w.chance(70) {
			p.operations = append(p.operations, kind)
		}
	}
	p.operations = append(p.operations, getShared, put)
	if w.chance(30) {
		p.limits = &wire.Limits{
			IdRetentionMs: pick[int64](w, 0, 1000), Trees: pick[uint32](w, 0, 3), LocksPerRoot: pick[uint32](w, 0, 1, 2),
			HoldsPerRoot: pick[uint32](w, 0, 2, 5), StreamWindowBytes: pick[uint32](w, 0, 400),
			BytesPerRoot: pick[uint32](w, 0, 0, 20_000),
		}
	}
	p.blockSteps = pick[uint32](w, 0, 0, 2000, 300, 40)
	p.faulty = w.chance(faultyPercent)
	if w.chance(25) || p.faulty && w.chance(30) {
		return p
	}
	p.lossPercent, p.wildClocks = pick(w, 0, 5, 30), w.chance(30)
	for _, fault := range []func(){w.cut, w.isolate, w.stall, w.restart, w.forge, w.rotate, w.upgrade, w.dismiss} {
		if w.chance(60) {
			p.faults = append(p.faults, fault)
		}
	}
	p.jumps = !p.wildClocks && !p.faulty && w.chance(40)
	if p.wildClocks {
		p.faults = append(p.faults, w.leap, w.freeze)
	} else if p.jumps {
		p.faults = append(p.faults, w.jump)
	}
	return p
}

// quiet reports whether nothing goes wrong in this world, though its links may be slow.
func (p plan) quiet() bool { return len(p.faults) == 0 && p.lossPercent == 0 && !p.lies }

func recordKey(n int) string  { return fmt.Sprintf("record/%02d", n) }
func balanceKey(n int) string { return fmt.Sprintf("balance/%02d", n) }

// firstState leaves out some records, and the last balance, so that trees create them. Some balances are nearly empty
// and some nearly full.
func (w *world) firstState() state {
	first := state{}
	for n := range w.records {
		if w.chance(70) {
			first[recordKey(n)] = `"first"`
		}
	}
	for n := range w.balances {
		first.setAmount(balanceKey(n), pick[int64](w, largestAmount, 2*largestAmount, 1e6, math.MaxInt64-largestAmount))
	}
	if w.twinSeed != 0 {
		w.equalizeTwins(first)
	}
	return first
}
