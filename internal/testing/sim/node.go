package sim

import (
	"bytes"
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// staleMs is how old a block's clock readings may be.
const staleMs = 200

// node is one ledger. Unless its validators are whole, it stands in for them: it makes a block only when it has input or
// has asked to be woken, and the first two seats lie.
type node struct {
	*testbed.Ledger
	size
	world  *world
	skewMs int64
	jumped bool
	// readingMs is what the honest validators last reported, and timeMs the latest of that to have been executed.
	readingMs, timeMs int64
	// stoodMs is when its time was last seen to stand still, because wild clocks had gone back.
	stoodMs int64
	links   map[*node]*link // outgoing

	inbox *wire.Payload
	// dueMs is when the next block is scheduled, or zero. No block is made before stalledUntilMs.
	dueMs, stalledUntilMs int64
	// skipped says that the last block did nothing but move the time, as a lying leader's may.
	skipped bool
	// mirrored is the state as its change logs give it.
	mirrored map[string]string

	// Every block, and the points between blocks from which a restart may begin.
	log         []logged
	checkpoints map[int]testbed.Checkpoint
	replaying   bool
	// restarter is nil, or a second replica that restarts before every block.
	restarter *testbed.Ledger
	// threaded is nil, or one that has several threads.
	threaded *testbed.Ledger
	// epochs has every validator set so far.
	epochs []*wire.ValidatorSet
	// decrees wait their turn, since each must carry the next number.
	decrees              []*wire.Proposal
	submitted, enacted   uint64
	upgraded, dismissing bool
	switching            bool
	// dismissedMs is the real time at which it enacted the dismissal, or zero.
	dismissedMs int64
	// expelledAt is the stream from the rogue as it stood when this ledger expelled it, and doubts are the rogue's trees
	// that had holds here at the last audit.
	expelledAt *ledger.Peer
	doubts     []*attempt

	// unanswered has the digests of the queries and decrees that have been ordered and have no answer yet.
	unanswered map[string]bool

	// first is the state at genesis, and applied adds the trees that this ledger says it has applied.
	first, applied state
	// The ledger before the current block, that block's committed reads, and the trees that it began segments for.
	before *ledger.View
	reads  []read
	// debited has the balances that it has granted debits from.
	debited []string
	begun   []*attempt
	// numbered counts the entries of its log that it has told of.
	numbered int64
	// unordered counts the first of those, which may be out of the serial order. logOrdered is set once no later one may be.
	unordered  int64
	logOrdered bool
	// outside is nil if it has no port.
	outside *outsideSystem
	// balked has the changes to balances that have had to wait in it.
	balked []lender
	// presences are the trees that the last block left, and earlier those that it found.
	presences, earlier []*ledgerpb.Presence
	misses             []miss
	// The latest settlement is a commit that lacks the proof which its tree needs, or was proposed before evidence was needed.
	unproved, unshown bool
	// statedIn has the epoch of each ledger's statement in that settlement.
	statedIn map[string]uint64

	// seemedOldMs is the real time of the last block, on any ledger, that took this one to be in format 4.
	seemedOldMs int64
	// oldTimesMs are the times, by its own clock, of its blocks in format 4. That clock may go back below them afterwards.
	oldTimesMs []int64
}

type logged struct {
	payload *wire.Payload
	header  []byte
}

type read struct{ key, value string }

func (w *world) startNodes() {
	config := testbed.Config{
		Members: append([]string{dismissed}, members...), Verifier: cmp.Or[ledger.Verifier](w.flaws.verifier, verifier{}),
		QueueBytes: w.queueBytes,
	}
	if w.ports {
		config.Members = append(config.Members, outside.Witnesses...)
	}
	count := w.healthyCount
	if w.faulty {
		count++
	}
	for i := range count {
		n := &node{world: w, first: w.firstState(), inbox: &wire.Payload{}, links: map[*node]*link{}, skewMs: w.between(-300, 300)}
		n.unanswered = map[string]bool{}
		n.applied = maps.Clone(n.first)
		if w.wildClocks {
			n.skewMs = w.between(-15_000, 15_000)
		}
		w.aheadMs = max(w.aheadMs, n.skewMs)
		described := testbed.LedgerConfig{
			Name: fmt.Sprintf("l%d", i), State: map[string][]byte{}, Limits: &wire.Limits{BlockSteps: w.blockSteps},
		}
		proto.Merge(described.Limits, w.limits)
		n.size = w.drawSize()
		described.Format, described.Seats = w.firstFormat(), n.seats
		n.logOrdered = rule.RootsTakeTurnsAtLogs.In(described.Format)
		for key, value := range n.first {
			described.State[contractName+"/"+key] = []byte(value)
		}
		described.Contracts = n.contracts(false)
		w.ledgers, config.Ledgers = append(w.ledgers, n), append(config.Ledgers, described)
	}
	ledgers, err := testbed.New(config)
	must(err)
	w.nodes = w.ledgers[:w.healthyCount]
	for i, n := range w.ledgers {
		n.Ledger = ledgers[i]
		n.epochs, n.checkpoints = []*wire.ValidatorSet{n.View().Validators}, map[int]testbed.Checkpoint{0: n.Checkpoint()}
		for _, other := range w.ledgers {
			n.links[other] = &link{from: n, to: other}
		}
		if w.restarters && i < w.healthyCount {
			n.startRestarter()
		}
		if w.shuffle != 0 && i < w.healthyCount {
			n.startThreaded()
		}
	}
	if w.faulty {
		w.rogue = newRogue(w.ledgers[w.healthyCount])
	}
}

func (n *node) contracts(mute bool) (definitions []contract.Definition) {
	for _, version := range []uint32{1, 2} {
		definitions = append(definitions, contract.Definition{Name: contractName, Version: version, Program: program{n, version, mute}})
	}
	return definitions
}

func (w *world) nodeNamed(name string) *node {
	if i := slices.IndexFunc(w.ledgers, func(n *node) bool { return n.Name == name }); i >= 0 {
		return w.ledgers[i]
	}
	return nil
}

func (n *node) healthy() bool { return n.world.rogue == nil || n != n.world.rogue.node }

func (n *node) clockMs() int64 { return n.world.nowMs + n.skewMs }

func (n *node) state() state {
	s := state{}
	for key, value := range n.State() {
		s[strings.TrimPrefix(key, contractName+"/")] = value
	}
	return s
}

// offer adds inputs to the next block.
func (n *node) offer(inputs *wire.Payload) {
	if fleet := n.world.fleet; fleet != nil {
		n.expectAnswers(inputs)
		fleet.Submit(n.Name, inputs)
		return
	}
	n.inbox.Deliveries = append(n.inbox.Deliveries, inputs.Deliveries...)
	n.inbox.Calls = append(n.inbox.Calls, inputs.Calls...)
	n.inbox.Queries = append(n.inbox.Queries, inputs.Queries...)
	n.wakeAfter(0)
}

func (n *node) wakeAfter(delayMs int64) {
	w := n.world
	dueMs := max(w.nowMs+delayMs, n.stalledUntilMs) + w.between(1, w.blockMs)
	if n.dueMs != 0 && n.dueMs <= dueMs {
		return
	}
	n.dueMs = dueMs
	w.after(dueMs-w.nowMs, func() {
		if n.dueMs != dueMs || !n.healthy() && w.rogue.silent {
			return
		}
		n.dueMs = 0
		if w.nowMs < n.stalledUntilMs {
			n.wakeAfter(0)
			return
		}
		n.execute(n.propose())
	})
}

func (n *node) execute(payload *wire.Payload) {
	w := n.world
	n.beginBlock()
	result, err := n.Execute(payload)
	must(err)
	n.log = append(n.log, logged{payload, result.HeaderBytes})
	if n.restarter != nil {
		n.checkRestarter(payload, result)
	}
	if n.threaded != nil {
		n.checkThreaded(payload, result)
	}
	if !result.Skipped && len(payload.Readings) > 0 {
		n.timeMs = payload.Readings[0].TimeMs
	}
	n.endBlock(payload, result)
	if result.Skipped {
		w.tally["blocks without their handover"]++
		n.offer(payload)
		return
	}
	if w.nowMs < w.calmMs && (result.Checkpoint || w.chance(3)) {
		n.checkpoints[len(n.log)] = n.Checkpoint()
	}
	for _, peer := range w.ledgers {
		n.links[peer].push()
	}
	n.scheduleNextBlock(result.View)
	n.keepConnecting()
}

func (n *node) beginBlock() { n.before, n.begun, n.debited, n.balked = n.View(), nil, nil, nil }

// endBlock checks a block, and notes what it has changed.
func (n *node) endBlock(payload *wire.Payload, result *ledger.Result) {
	w := n.world
	w.tally["blocks"]++
	n.skipped = result.Skipped
	if result.View.WakeAtMs == result.View.TimeMs {
		w.tally["blocks that left work waiting"]++
	}
	if w.flaws.block != nil && n.healthy() {
		w.flaws.block(n, result)
	}
	if result.Skipped && w.fleet == nil { // A liar's payload in another format is skipped too, but its block runs as an empty one.
		return
	}
	if n.healthy() {
		n.checkDrops(result)
		n.checkBlock(payload, result)
		n.checkFormats(result)
		n.noteUnorderedAppends()
		n.checkChanges(result)
	}
	if set := result.View.Validators; set.Epoch == uint64(len(n.epochs)) {
		n.noteEpoch(set)
	}
	if len(payload.Decrees) > 0 && n.Inspect().NextProposal > n.enacted {
		n.checkWhole(payload, result)
		if expelled := n.decrees[0].GetExpulsion(); result.View.Peers[expelled] != nil {
			n.expelledAt = result.View.Peers[expelled]
		}
		if n.decrees[0].GetMember() != nil {
			n.dismissedMs = w.nowMs
		}
		n.decrees, n.enacted = n.decrees[1:], n.enacted+1
	}
	for _, peer := range w.ledgers {
		if peer != n && n.links[peer].tape == nil &&
			result.View.Peers[peer.Name].Acknowledged > n.before.Peers[peer.Name].Acknowledged {
			n.links[peer].acknowledge(result.View.Peers[peer.Name].Acknowledged)
		}
		if w.wildClocks && peer != n && result.View.Peers[peer.Name].WaitsUntilMs != 0 {
			peer.links[n].changedMs = w.nowMs // To a ledger whose clocks are behind, the link is as good as cut.
		}
	}
}

func (n *node) scheduleNextBlock(view *ledger.View) {
	switch {
	case len(n.decrees) > 0 || view.Rotation != nil || view.Unsealed != nil:
		n.wakeAfter(0)
	case view.WakeAtMs != 0:
		n.wakeAfter(max(view.WakeAtMs-n.clockMs(), 0))
	}
}

// propose takes the inbox, and adds what the validators themselves put in a block.
func (n *node) propose() *wire.Payload {
	w, view, payload := n.world, n.View(), n.inbox
	n.inbox = &wire.Payload{}
	room := limits.PayloadBytes / 2 // The rogue's padded deliveries may not all fit, and are sent again.
	payload.Deliveries = slices.DeleteFunc(payload.Deliveries, func(d *wire.Delivery) bool {
		size := d.SizeVT()
		room -= size
		return room < 0 && size >= paddedBytes
	})
	n.readingMs = max(n.readingMs+1, n.clockMs()-pick(w, 0, 0, w.between(0, staleMs)))
	if behindMs := view.TimeMs - n.readingMs; behindMs >= 0 && behindMs <= limits.SetBackMs {
		n.readingMs = view.TimeMs + 1 // The time would stand still, and the checks tell attempts apart by it.
	}
	seats := view.Validators.Quorum()
	if n.readingMs < view.TimeMs { // Time goes back only on the word of a quorum.
		seats = view.Validators.Seats()
	}
	for seat, validator := range slices.Backward(view.Validators.Validators[:seats]) {
		switch {
		case seat >= view.Validators.Faulty():
			payload.Readings = append(payload.Readings, n.Reading(validator, n.readingMs))
		case w.chance(2):
			payload.Readings = append(payload.Readings, n.Reading(validator, n.clockMs()+w.between(-dayMs, dayMs)))
		}
	}
	switch {
	case view.Unsealed != nil && w.chance(20):
		payload.Handover = testbed.Certify(view.Previous, oneShort(view.Previous), view.Unsealed)
	case view.Rotation != nil && w.chance(40):
		payload.Readings = append(payload.Readings, n.readiness(view.Rotation)...)
	case view.Rotation == nil && len(n.decrees) > 0:
		payload.Decrees = [][]byte{n.nextDecree()}
	}
	return payload
}

// restart goes back to a checkpoint and replays the log. Every header must come out as it did the first time.
func (n *node) restart(from int) {
	must(n.Restart(n.checkpoints[from]))
	n.replaying = true
	defer func() { n.replaying = false }()
	for i, block := range n.log[from:] {
		result, err := n.Replay(block.payload)
		must(err)
		if !bytes.Equal(result.HeaderBytes, block.header) {
			n.world.violate(Durable, "%s restarted after block %d, and block %d has another header", n.Name, from, from+i+1)
			return
		}
	}
}
