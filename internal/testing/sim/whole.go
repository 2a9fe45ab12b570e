package sim

import (
	"encoding/base64"
	"fmt"
	"io"
	"maps"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/fleet"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In a whole world, a fleet of validators makes the blocks and carries the batches. Each node is then one more copy of its
// ledger, which executes every block as the first validator does, and is the only one that reports to the checks.

// honestSkewMs is the most by which a fleet's honest clocks are wrong.
const honestSkewMs = 100

// RunWhole simulates one seed with whole validators. The story may be nil. The error is a *ViolationError.
func RunWhole(seed uint64, keys fleet.Keys, story io.Writer) (Tally, error) {
	return run(seed, &world{keys: keys, story: story})
}

// drawWholePlan keeps most worlds short, since each block now costs as much as a hundred.
func (w *world) drawWholePlan() plan {
	p := w.drawPlan()
	p.healthyCount, p.limits, p.faults = pick(w, 2, 2, 3), nil, nil
	p.faulty, p.wildClocks, p.jumps, p.lossPercent = false, false, false, 0
	p.callCount, p.loadMs = 3+w.IntN(10), pick[int64](w, 300, 1000, 3000)
	p.trial = w.chance(1)
	if p.trial || w.chance(6) { // A leader is judged over many blocks.
		p.callCount, p.loadMs, p.depth, p.stepCount, p.blockSteps = 200, pick[int64](w, 1000, 5000), w.IntN(2), 0, 0
	}
	if p.trial {
		p.healthyCount, p.callCount, p.loadMs, p.depth, p.transfers = 2, 1000, fleet.TrialLasts.Milliseconds(), 0, 0
	}
	p.siege = !p.trial && w.chance(2)
	if p.siege || !p.trial && w.chance(2) {
		p.healthyCount, p.loadMs, p.depth, p.transfers, p.stepCount, p.blockSteps = 2, pick[int64](w, 10, 500), 0, 0, 0, 0
		p.callCount, p.padding = pick(w, 40, 200), 60_000
		if w.chance(25) {
			p.callCount, p.padding = 1000, 2000
		}
	}
	if w.sharpBurst {
		p.healthyCount, p.loadMs, p.depth, p.transfers, p.stepCount, p.blockSteps = 2, 10, 0, 0, 0, 0
		p.trial, p.siege, p.callCount, p.padding = false, false, 200, 60_000
	}
	p.longestMs = pick[int64](w, 500, 3000, 3000, 3000, 8000)
	if !p.trial && p.padding == 0 && w.chance(5) { // Idle ledgers too must keep time, and hear of rotations.
		p.callCount, p.longestMs = 0, 12_000
	}
	p.calmMs = testbed.StartMs + p.loadMs + p.longestMs
	p.lies, p.recoveryMs = p.trial || p.siege || w.chance(55), 3*60_000
	if w.rotating && !p.trial && !p.siege {
		p.lies, p.faults = true, []func(){w.rotate}
		return p
	}
	if w.slowest {
		p.lies = false
		if w.chance(50) {
			p.callCount, p.padding = 1000, 2000
		}
		return p
	}
	if p.lies && !p.trial && !p.siege && w.chance(15) {
		p.faults = []func(){sync.OnceFunc(func() { w.fleet.Forget(milliseconds(w.faultMs())) })}
		return p
	}
	if p.trial || p.siege || w.sharpBurst || w.chance(45) {
		if !p.trial && !p.siege && w.chance(30) {
			p.faults = []func(){w.rotate}
		}
		return p
	}
	faults := []func(){w.cut, w.isolate, w.rotate, w.rotateUnderFire, w.rotateUnderFire, w.upgrade, w.dismiss}
	for _, fault := range fleet.Faults {
		faults = append(faults, func() { fault(w.fleet, pick(w, w.nodes...).Name, milliseconds(w.faultMs())) })
	}
	for _, i := range w.Perm(len(faults))[:pick(w, 1, 1, 2, 3, 6)] {
		p.faults = append(p.faults, faults[i])
	}
	if w.chance(40) {
		p.faults = append(p.faults, func() { w.fleet.HoldUpFinality(milliseconds(w.faultMs())) })
	}
	return p
}

// rotateUnderFire has validators crash around a handover.
func (w *world) rotateUnderFire() {
	for _, n := range w.nodes {
		w.fleet.Ambush(n.Name, milliseconds(w.faultMs()))
	}
	w.rotate()
}

// paddingMark parts the path in a call's arguments from their padding.
const paddingMark = "#"

// pad lengthens a call's arguments, with text that cannot be compressed much.
func (w *world) pad(args []byte) []byte {
	if w.padding == 0 {
		return args
	}
	noise := make([]byte, base64.StdEncoding.DecodedLen(w.padding))
	for i := range noise {
		noise[i] = byte(w.Uint32())
	}
	return append(base64.StdEncoding.AppendEncode(append(args[:len(args)-1], paddingMark...), noise), '"')
}

// scheduleBystanders sends calls that conflict with none, and so wait only for the validators. With few steps in a block
// they would also wait for the other calls, so those worlds have just the probes at their end.
func (w *world) scheduleBystanders() {
	count := pick(w, 0, 1, 3)
	if w.siege {
		count = 12
	}
	for i := 0; i < count && w.blockSteps == 0; i++ {
		c := w.newProbe(fmt.Sprint("bystander-", i), w.IntN(len(w.nodes)))
		w.after(w.Int64N(w.calmMs-w.nowMs), func() { w.submitProbe(c) })
	}
}

// checkPrompt demands that a probe commits in the time of its steps: it is ordered, goes to another ledger and comes back.
func (w *world) checkPrompt(c *call, since time.Duration) {
	const steps = 3
	if slices.ContainsFunc(c.attempts, func(a *attempt) bool { return a.committed }) {
		return
	}
	if w.fleet.Overdue(since, steps) {
		w.violate(Promise(fleet.Prompt), "%s has not committed since %v: %v", c.id, since, c.outcomes)
	}
	w.after(limits.TickMs, func() { w.checkPrompt(c, since) })
}

func (w *world) startFleet() {
	for _, described := range w.nodes[0].Config.Genesis.Ledgers {
		described.Validators.Scheme = w.keys.Scheme()
		for seat, validator := range described.Validators.Validators {
			described.Validators.Validators[seat], _ = w.keys.Member(validator.Name)
		}
	}
	var configs []ledger.Config
	fewest := map[string]int{}
	for i, n := range w.nodes {
		n.skewMs, n.Config.Ledger, n.Config.Verifier = 0, n.Config.Genesis.Ledgers[i], w.keys
		config := n.Config
		config.Store, config.Contracts = maps.Clone(n.Store), n.contracts(true)
		configs, fewest[n.Name] = append(configs, config), n.fewest
		var err error
		n.Ledger.Ledger, err = ledger.New(n.Config)
		must(err)
	}
	w.aheadMs = honestSkewMs
	if w.sited && !w.trial {
		w.layout = fleet.DrawLayout(w.Rand, slices.Sorted(maps.Keys(fewest)))
		if w.chance(50) {
			w.faults = append(w.faults, func() { w.fleet.Outage(pick(w, w.layout.SiteNames()...), milliseconds(w.faultMs())) })
		}
	}
	w.fleet = fleet.New(fleet.Config{
		Rand: w.Rand, Agenda: &w.agenda, Keys: w.keys, Ledgers: configs, Lies: w.lies, Trial: w.trial,
		Burst: w.callCount * w.padding, Siege: w.siege, Slowest: w.slowest, Heirs: w.heirs(), Fewest: fewest,
		Layout: w.layout, Tally: w.tally, Story: w.story, Earlier: w.lastFormat() < limits.Format,
		Execute: func(name string, payload []byte, block *ledger.Block) *ledger.Result {
			return w.nodeNamed(name).follow(payload, block)
		},
		Violate: func(rule fleet.Rule, format string, args ...any) { w.violate(Promise(rule), format, args...) },
	})
	w.scheduleBystanders()
	if w.observed {
		w.admitObservers()
	}
}

// follow executes a block that the validators have ordered.
func (n *node) follow(encoded []byte, block *ledger.Block) *ledger.Result {
	payload := &wire.Payload{}
	_ = proto.Unmarshal(encoded, payload) // A liar's may be malformed, and then has nothing in it.
	n.beginBlock()
	result, err := n.Ledger.Ledger.Execute(block)
	must(err)
	n.endBlock(payload, result)
	n.submitDecree()
	return result
}

// submitDecree sends the next decree once the set that must approve it is known.
func (n *node) submitDecree() {
	if view := n.View(); len(n.decrees) > 0 && n.submitted == n.enacted && view.Rotation == nil && view.Unsealed == nil {
		n.submitted++
		n.offer(&wire.Payload{Decrees: [][]byte{n.nextDecree()}})
	}
}

// excuseStalls leaves the timing of a fleet that is not calm to the fleet's own rules.
func (w *world) excuseStalls() {
	if w.fleet != nil && !w.fleet.Calm() {
		for _, n := range w.nodes {
			n.stalledUntilMs = w.nowMs
		}
	}
}

func milliseconds(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }
