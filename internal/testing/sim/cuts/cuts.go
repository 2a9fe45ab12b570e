// Package cuts simulates, from one seed, ledgers that lose blocks or their quorums while they trade.
//
// Package sim checks each block against one history, which a cut takes back. So this one runs the same ledger code under the
// same kind of links, and judges only what is left in the end: every deal is whole, or absent, or named as split.
//
// A ledger is cut back by any number of blocks, alone or with all the others, even while an earlier cut is being levelled. Its
// old validators may run on, and be heard by whoever has not fenced them. Operators accept cuts late and in any order. They
// also expel ledgers, let them back and register one that has joined later, in blocks that may then be lost. Hazards adds
// ledgers of format 6, records that expire, rival cuts, settlements, other governance, a faulty peer, a thief,
// timers, ports and delegates.
package cuts

import (
	"bytes"
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	tickMs = 50
	// shortStorm is how many ticks a storm with no hazards lasts. All must have ended after lastTick.
	shortStorm = 160
	lastTick   = 3000
)

// Tally counts what happened in a run, so that a test can tell that the seeds reach every case.
type Tally map[string]int

type world struct {
	*rand.Rand
	Hazards
	// Deals begin and faults happen in the first stormTicks.
	stormTicks int
	// abandoned is the root whose trees the others settle.
	abandoned *node

	// config is how the consortium was founded.
	config testbed.Config

	tick  int
	nodes []*node
	deals []*deal
	tally Tally
	// The percentages of ticks in which a ledger makes a block, and in which a link carries anything.
	busy, linked int
	// tamper, if it is set, lets a test plant a bug in what a block says.
	tamper func(*ledger.Result)
	// stale lets a test take the rules of the newest format out. No ledger switches, and yet every check is made.
	stale bool
	// breach is the first thing to have gone wrong that the end might not show.
	breach error

	// In a world with timers, firings has the deal of each of their ids. The clocks leap at the tick leapAt, unless it is 0.
	firings map[string]string
	leapAt  int
}

// node is one ledger.
type node struct {
	name string
	*replica
	// zombie is what its old validators run, if they were only cut off.
	zombie *replica
	// handovers is the longest chain that anyone has seen, and file its latest cut.
	handovers []*wire.Certificate
	file      *wire.Succession
	// kept is how many blocks of its history that cut has kept, and rivals are the cuts that its next one must supersede.
	kept   int
	rivals []*wire.Certificate
	// lossy says that a cut has lost some of its blocks, or those that its old validators went on to make.
	lossy bool
	// firstCutMs is when it was first cut, or 0.
	firstCutMs int64
	// latecomer says that it is no founder.
	latecomer bool
	// expels says that its operators have expelled a peer in order to open.
	expels bool
	records
	loot
	staff
	// expelled has the ledgers that its operators have ever expelled, and the tick from which they let each back.
	expelled map[*node]int
	// slowUntil is the tick before which its operators accept no cut.
	slowUntil int
	// deaf has the tick until which it hears nothing from a peer.
	deaf map[*node]int
	// outside is nil if it has no port.
	outside *outsideSystem
}

// replica is one line of a ledger's history.
type replica struct {
	*testbed.Ledger
	history []block
	// branch tells this line from any other of the ledger's. Each cut begins one.
	branch int
	// acceptedBefore is what accepted returned before its latest block, in a world with timers.
	acceptedBefore map[string]uint32
}

type block struct {
	leaves []ledger.Leaf
	after  testbed.Checkpoint
	// handsOver is set while a handover lacks its certificate, when no state can be cut.
	handsOver bool
}

// Run simulates one seed.
func Run(seed uint64, hazards Hazards) (Tally, error) { return run(seed, &world{Hazards: hazards}) }

func run(seed uint64, w *world) (tally Tally, err error) {
	w.Rand, w.tally = rand.New(rand.NewPCG(seed, 0)), Tally{}
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("a ledger stopped: %v\n%s", cause, debug.Stack())
		}
		tally = w.tally
		if err != nil {
			err = fmt.Errorf("seed %d, tick %d: %w", seed, w.tick, err)
		}
	}()
	w.stormTicks = shortStorm
	if w.Hazards != (Hazards{}) {
		w.stormTicks *= 2
	}
	if w.Timers {
		w.firings, w.leapAt = map[string]string{}, pick(w, 0, 1+w.IntN(w.stormTicks))
	}
	w.found()
	faults := map[int]func(){}
	for range 1 + w.IntN(4) {
		faults[10+w.IntN(w.stormTicks-10)] = pick(w, w.cutOne, w.cutOne, w.cutOne, w.cutAll)
	}
	if len(w.nodes) > 2 && w.chance(50) {
		w.strand(faults)
	}
	w.addHazards(faults)
	if w.Founding { // An export from the middle of a recovery needs work by hand.
		clear(faults)
	}
	for ; w.stormy(); w.tick++ {
		if fault := faults[w.tick]; fault != nil {
			fault()
		}
		if w.chance(30) {
			w.addDeal()
		}
		w.step()
	}
	for _, n := range w.nodes {
		n.zombie = nil
	}
	if w.Founding {
		w.foundAgain()
	}
	if err = w.finish(); err == nil {
		for range w.nodes {
			w.addDeal()
		}
		err = w.finish()
	}
	if err = cmp.Or(w.breach, w.judgeCommits(), err); err != nil {
		return nil, err
	}
	if w.Founding {
		return nil, w.judgeFounding()
	}
	return nil, w.judge()
}

func (w *world) found() {
	w.busy, w.linked = pick(w, 40, 70, 100), pick(w, 30, 60, 95)
	config := testbed.Config{Members: []string{submitter}}
	if w.Ports || w.Governance {
		config.Members = append(config.Members, outside.Witnesses...)
	}
	window, steps := pick[uint32](w, 0, 0, 4000), pick[uint32](w, 0, 100) // A small budget leaves segments waiting at a cut.
	for i := range pick(w, 2, 3, 3, 4, 6) {
		config.Ledgers = append(config.Ledgers, testbed.LedgerConfig{
			Name: fmt.Sprintf("l%d", i), Contracts: w.contracts(),
			Limits: &wire.Limits{StreamWindowBytes: window, BlockSteps: steps}, Seats: pick(w, 4, 7, 7, 10),
			Latecomer: i == 2 && w.chance(40) && !w.Faulty,
		})
		if w.OldFormats {
			config.Ledgers[i].Format = oldFormat
		}
		if w.Expiry {
			config.Ledgers[i].Limits.IdRetentionMs = retentionMs
		}
	}
	w.config = config
	honest := len(config.Ledgers)
	if w.Faulty {
		config.Ledgers = append(config.Ledgers, testbed.LedgerConfig{Name: rogue})
	}
	for _, l := range must(testbed.New(config))[:honest] {
		n := &node{name: l.Name, replica: &replica{Ledger: l}, deaf: map[*node]int{}, expelled: map[*node]int{}}
		n.latecomer = config.Ledgers[len(w.nodes)].Latecomer
		n.records, w.nodes = newRecords(), append(w.nodes, n)
		w.execute(n, n.replica, &wire.Payload{})
		if w.Ports {
			w.openPort(n)
		}
	}
}

func (w *world) finish() error {
	for ; w.breach == nil && w.unfinished() != nil && w.tick < lastTick; w.tick++ {
		w.step()
	}
	return w.unfinished()
}

func (w *world) stormy() bool { return w.tick < w.stormTicks }

func (w *world) nowMs() int64 {
	if w.leapAt != 0 && w.tick >= w.leapAt {
		return testbed.StartMs + int64(w.tick)*tickMs + leapMs
	}
	return testbed.StartMs + int64(w.tick)*tickMs
}

func (w *world) step() {
	for _, n := range w.nodes {
		if w.stormy() && w.chance(2) {
			n.deaf[pick(w, w.nodes...)] = w.tick + w.IntN(30)
		}
		for _, r := range []*replica{n.replica, n.zombie} {
			if r != nil && (w.chance(w.busy) || !w.stormy()) {
				payload := &wire.Payload{Deliveries: append(w.deliveries(n, r), w.lies(n, r)...), Calls: w.calls(n, r)}
				payload.Calls = append(payload.Calls, w.removals(n, r)...)
				if r == n.replica {
					w.lead(n, payload)
					w.judgeGrants(n)
				} else {
					w.execute(n, r, payload)
				}
			}
		}
	}
}

// lead makes a block of the ledger's present validators, with any proposal of their operators.
func (w *world) lead(n *node, payload *wire.Payload) {
	proposal := w.remedy(n)
	if settlement := proposal.GetSettlement(); settlement != nil {
		defer w.noteSettlement(n, settlement, n.Holds("", settlement.Root))
	}
	if proposal == nil {
		proposal = w.repeat(n)
	}
	if proposal == nil {
		proposal = w.draw(n)
		if proposal != nil {
			defer w.record(n, proposal, n.allowance())
		}
	}
	payload.Calls = append(payload.Calls, w.replays(n)...)
	if proposal != nil {
		payload.Decrees = [][]byte{n.Decree(proposal)}
	} else {
		w.govern(n, payload)
	}
	if w.Ports {
		w.connect(n, payload)
	}
	if w.Delegates {
		w.manageStaff(n, payload)
		defer w.judgeStaff(n)
	}
	w.execute(n, n.replica, payload)
}

func (w *world) deliveries(n *node, r *replica) (deliveries []*wire.Delivery) {
	for _, from := range w.nodes {
		for _, source := range []*replica{from.replica, from.zombie} {
			if from != n && source != nil && w.tick >= n.deaf[from] && (w.chance(w.linked) || !w.stormy()) {
				deliveries = append(deliveries, r.Undelivered([]*testbed.Ledger{source.Ledger})...)
			}
		}
	}
	return deliveries
}

// execute also has the block run by a replica that has just restarted, now and then, which must agree.
func (w *world) execute(n *node, r *replica, payload *wire.Payload) {
	payload.Readings = append(payload.Readings, r.Readings(w.nowMs())...)
	var twin *testbed.Ledger
	if w.chance(10) {
		twin = must(r.Twin())
		must(0, r.CheckRestored())
	}
	if w.Timers {
		r.acceptedBefore = r.accepted()
	}
	result := must(r.Execute(payload))
	if twin != nil {
		again := must(twin.Replay(payload))
		if !bytes.Equal(again.HeaderBytes, result.HeaderBytes) || !bytes.Equal(twin.Save(), r.Save()) {
			panic(fmt.Sprintf("%s has another block %d after a restart", n.name, result.Header.Height))
		}
	}
	must(0, r.CheckNothingDropped(result, w.formatOfSound))
	if w.tamper != nil {
		w.tamper(result)
	}
	b := block{leaves: result.Leaves, handsOver: result.View.Unsealed != nil}
	if w.stormy() || result.View.Cut.GetClosed() || n.rivals != nil {
		b.after = r.Checkpoint()
	}
	r.history = append(r.history, b)
	if r == n.replica && len(result.View.Handovers) > len(n.handovers) {
		n.handovers = result.View.Handovers
	}
	w.hear(r, result)
	if n.outside != nil {
		w.hearOfPorts(n, r, result)
	}
}

// govern is the ledger's operators, who notice things late.
func (w *world) govern(n *node, payload *wire.Payload) {
	propose := func(p *wire.Proposal) { payload.Decrees = [][]byte{n.Decree(p)} }
	view, state := n.View(), n.Inspect()
	if view.Rotation != nil && w.chance(30) {
		payload.Readings = append(payload.Readings, n.Reading(view.Rotation.Newcomer, w.nowMs()))
	}
	other := pick(w, w.nodes...)
	peer := slices.IndexFunc(state.Peers, func(p *wire.PeerState) bool { return p.Ledger == other.name })
	switch verdict := w.judgeTimers(n); {
	case verdict != nil:
		propose(verdict)
	case n.Reopening() != nil && w.isRepeated(n) && w.chance(25):
		w.tally["reopenings"]++
		propose(n.Reopening())
	case other == n || !w.chance(40):
	case n.hasRival(other):
		w.tally["superseded rivals"]++
		w.cut(n, 0)
		*payload = wire.Payload{}
	case peer < 0:
		if w.tick > 20 && (w.chance(30) || !w.stormy()) {
			w.tally["registrations after a cut"] += min(int(view.Cuts), 1)
			propose(&wire.Proposal{Change: &wire.Proposal_Peer{Peer: other.Config.Ledger.Validators}})
		}
	case w.shuns(other):
	case state.Peers[peer].Cuts < other.View().Cuts && w.tick >= n.slowUntil:
		propose(w.acceptance(n, other))
	case state.Peers[peer].Unvouched:
		propose(testbed.Trust(other.name))
	case state.Peers[peer].Expelled && w.tick >= n.expelled[other]:
		propose(&wire.Proposal{Change: &wire.Proposal_Peer{Peer: view.Peers[other.name].Validators}})
	case state.HeldTimers != nil && !state.Cut.GetClosed() && w.chance(20):
		propose(w.release(n, state.HeldTimers))
	case w.stormy() && slices.Contains(state.Cut.GetAwaited(), other.name) && (w.tick < other.slowUntil || w.IntN(150) == 0):
		n.expelled[other], n.expels = w.tick+w.IntN(100), true
		w.tally["peers expelled in order to open"]++
		propose(expulsion(other.name))
	case w.stormy() && w.IntN(200) == 0:
		n.expelled[other] = w.tick + w.IntN(20)
		propose(expulsion(other.name))
	case w.stormy() && view.Rotation == nil && !w.Rivals && w.chance(2):
		w.tally["rotations"]++
		newcomer := testbed.Validator(fmt.Sprintf("newcomer-%d", w.tally["rotations"]))
		propose(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: w.Uint32N(4), Newcomer: newcomer}}})
	}
}

// strand has a root lose commits that one peer has not heard of, while another that has is slow to accept the cut.
func (w *world) strand(faults map[int]func()) {
	order, at := w.Perm(len(w.nodes)), 20+w.IntN(60)
	root, holder, told := w.nodes[order[0]], w.nodes[order[1]], w.nodes[order[2]]
	for before := range 6 {
		faults[at-before-1] = func() { w.addSale(root, holder, told) }
	}
	faults[at] = func() { holder.deaf[root] = at + 10 }
	faults[at+8] = func() {
		told.slowUntil = w.stormTicks
		w.cut(root, w.IntN(20))
	}
}

func (w *world) cutOne() {
	if n := pick(w, w.nodes...); w.chance(30) {
		w.cut(n, 0)
	} else {
		w.cut(n, w.IntN(pick(w, 3, 8, 60)))
	}
}

func (w *world) cutAll() {
	intact := w.chance(30)
	w.tally["cuts of every ledger at once"]++
	for _, n := range w.nodes {
		if intact {
			w.cut(n, 0)
		} else {
			w.cut(n, w.IntN(8))
		}
	}
}

// cut loses some blocks, and up to all but a majority of the seats.
func (w *world) cut(n *node, lost int) {
	if n.View().Unsealed != nil { // Peers may be about to see the handover, so operators would find it.
		w.execute(n, n.replica, &wire.Payload{})
	}
	n.zombie, n.firstCutMs = nil, cmp.Or(n.firstCutMs, w.nowMs())
	if w.stormy() && n.View().Rotation == nil && w.chance(30) {
		n.zombie = &replica{Ledger: must(n.Twin()), branch: n.branch}
		w.tally["old sets that ran on"]++
	}
	kept, old := max(len(n.history)-lost, 1), n.Format == oldFormat && (w.stale || w.chance(50))
	for n.history[kept-1].handsOver || n.history[kept-1].after.Saved == nil {
		kept--
	}
	next := slices.Clone(n.View().Validators.Validators)
	for seat := len(next)/2 + 1; seat < len(next) && w.chance(70); seat++ {
		w.tally["seats that a cut gave away"]++
		next[seat] = testbed.Validator(fmt.Sprintf("successor-%d", w.tally["seats that a cut gave away"]))
	}
	before := len(n.handovers)
	n.history, n.lossy = n.history[:kept:kept], n.lossy || kept < len(n.history) || n.zombie != nil || n.rivals != nil
	must(0, n.Restart(n.history[kept-1].after))
	if len(n.View().Handovers) < before {
		w.tally["cuts that lost a handover or a cut"]++
	}
	terms := ledger.CutTerms{Next: next, Handovers: n.handovers, Supersedes: n.rivals}
	if w.Rivals {
		terms.Nonce[0] = byte(w.tally["cuts"])
	}
	n.kept = kept
	if old {
		w.tally["cuts in format 6"]++
		n.file = must(n.CutInFormat6(n.history[kept-1].after, terms, false))
	} else {
		n.file = must(n.Cut(n.history[kept-1].after, terms))
	}
	n.handovers, n.history = n.file.Handovers, append(n.history, block{after: n.Checkpoint()})
	w.tally["cuts"]++
	n.branch = w.tally["cuts"]
	w.afterCut(n, !old || w.stale)
}

// afterCut is told whether the cut is one that the rules of the newest format bind.
func (w *world) afterCut(n *node, bound bool) {
	n.undone, n.reviewed, n.pending = nil, false, nil
	if bound {
		n.pending = slices.Clone(n.stolen)
	} else {
		clear(n.taken)
	}
}

func (w *world) chance(percent int) bool { return w.IntN(100) < percent }

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}
