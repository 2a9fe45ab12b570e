package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
)

// A block's result is that of taking its inputs one after another. Only the ledger's first strand does that, and only it changes
// what trees share. But other strands may try inputs ahead of their turns, side by side, while nothing shared is changing.
//
// A trial runs the ordinary code. It changes one tree, which it has claimed and of which it has kept a copy. Whatever it would do
// to anything else it notes for later, and if it cannot, it is given up. So it does just what the input would do if it came next.
//
// When the input's turn does come, the first strand checks that the trial would still go the same way. It has read:
//
//   - the charter, the members, the clock and the standing of peers, which no input of a wave changes;
//   - its tree. The first strand undoes an open trial before it looks at that trial's tree. Trees that it could reach in another
//     way, through the queue for a hold, a lane or a shortfall, are not tried;
//   - committed keys, which are compared if they have been written since, and that its id and its serial were not in use;
//   - that there was room: for holds, for bytes and trees, in the meter and in streams. The checks of those imply every answer
//     that the trial has assumed, and fail near any limit.
//
// It then carries out the notes, in order. Otherwise it puts the tree back, and takes the input itself. Which inputs are tried,
// and where and when, therefore changes no result. journal/parallel-execution.md has the other designs.
//
// Code that changes something shared must call inTurn first, or note itself by later. A strand that runs ahead has no table of
// holds, and a store that only reads, so reaching for those gives a trial up too.

// trial is one input, taken ahead of its turn.
type trial struct {
	helper *helper
	tree   *presence
	// open is set while the trial awaits its turn, spoiled once it has been given up, and fresh if it began its tree.
	open, spoiled, fresh bool
	// settles is set if it has run segments, or would have run any that were ready.
	settles bool

	notes  []note
	leaves []Leaf
	claims hold.Claimed
	reads  []read
	draws  draws
	// What the notes will read, besides the tree.
	messages, outcome []byte
	commit            *committed
	queued            *segment

	// lane is that of its jobs. Either one of those has had its turn, or some have run as they came, the first after so many steps.
	lane                 *lane
	job                  *job
	prompts, stepsBefore int
	// queues is set instead if they have all had to wait for their turns.
	queues bool
	// outlastedMs is the lane's, as a job that had its turn found it.
	outlastedMs int64
	// What it has counted in the meter and in streams, and the most that its tree has asked to keep.
	steps, sentBytes, mostKept int

	// The tree's bytes, its number of peers and whether it was touched, before the trial.
	kept, peers int
	touched     bool
	copy        *treeCopy
}

// note is something that a trial has left for its turn, with how much else the trial had done by then.
type note struct {
	do                    func(*strand)
	steps, leaves, claims int32
}

// givenUp is the panic that ends a trial.
type givenUp struct{}

func (t *trial) giveUp() {
	t.spoiled = true // A contract may recover.
	panic(givenUp{})
}

// inTurn returns only on the first strand.
func (l *state) inTurn() {
	if l.trial != nil {
		l.trial.giveUp()
	}
}

// later has the first strand do something, if the trial is accepted.
func (t *trial) later(do func(*strand)) {
	h := t.helper
	h.notes = append(h.notes, note{do, int32(h.meter.spent), int32(len(h.leaves) - h.firstLeaf), int32(len(h.claims.Made()))})
}

// prompt takes for granted that a job will run as it comes if it might now, and otherwise that it will not.
func (t *trial) prompt(ln *lane) bool {
	if t.job != nil || t.lane != nil && t.lane != ln {
		t.giveUp()
	}
	if t.lane == nil {
		t.lane, t.stepsBefore, t.queues = ln, t.helper.meter.spent, !t.helper.first.prompt(ln)
	}
	t.prompts++
	return !t.queues
}

// treeIn returns nil if the tree is not present.
func (l *state) treeIn(f *forest, serial uint64) *presence {
	if t := l.trial; t != nil && t.fresh && t.tree.forest == f && t.tree.Tree.Serial == serial {
		return t.tree
	}
	return l.turnTo(f.bySerial.Get(serial))
}

// turnTo must come before a tree is looked at, while any trial may be open. It returns the tree, which may be nil.
func (l *state) turnTo(p *presence) *presence {
	switch {
	case p == nil:
	case l.trial != nil:
		l.trial.claim(p)
	case p.trial.Load() != nil:
		p.trial.Load().undo()
	}
	return p
}

// triedSegments is the most that a tree may have if it is to be copied.
const triedSegments = 8

func (t *trial) claim(p *presence) {
	if t.tree == p {
		return
	}
	if t.tree != nil || !p.trial.CompareAndSwap(&t.helper.placeholder, t) && !p.trial.CompareAndSwap(nil, t) {
		t.giveUp()
	}
	entangled := func(s *segment) bool { return s.job != nil && s.job != t.job || s.Short != nil || s.Call.InTurn }
	if p.Failed || p.Parked || p.Tree.DryRun || len(p.owner.Waiters()) > 0 ||
		len(p.segments) > triedSegments || slices.ContainsFunc(p.segments, entangled) {
		p.trial.Store(nil)
		t.giveUp()
	}
	t.tree, t.kept, t.peers, t.touched = p, int(p.BytesKept), len(p.peers), p.touched
	t.copy.take(p)
}

// begin is claim for a new tree.
func (t *trial) begin(p *presence) {
	if t.tree != nil || p.Tree.DryRun {
		t.giveUp()
	}
	t.tree, t.fresh = p, true
	p.trial.Store(t)
	if p.isRoot() {
		t.helper.reader.noteMissing(p.key)
	}
}

// mayRestore reports whether a segment is from before the trial.
func (t *trial) mayRestore(s *segment) bool {
	for i := range t.copy.segments {
		if !t.fresh && t.copy.segments[i].of == s {
			return true
		}
	}
	return false
}

func (t *trial) undo() {
	if p := t.tree; p != nil && !t.fresh {
		t.copy.restore(p)
		p.peers, p.touched = p.peers[:t.peers], t.touched
		p.trial.Store(nil)
	}
	t.open = false
}

// treeCopy is all that a trial can change of a tree. Lists that only grow need no copies of their own.
type treeCopy struct {
	state    ledgerpb.Presence
	events   int
	attempt  ledgerpb.Attempt
	votes    []uint32
	secrets  []uint64
	segments []segmentCopy
	children []ledgerpb.Child
}

type segmentCopy struct {
	of    *segment
	job   *job
	state ledgerpb.Segment
}

// assign copies a message that has never been given to the protobuf library's reflection, or goes back to the same place.
func assign[M any](to, from *M) { *to = *from }

// extend adds to a list an element that is not cleared, and returns it.
func extend[T any](list *[]T) *T {
	*list = slices.Grow(*list, 1)[:len(*list)+1]
	return &(*list)[len(*list)-1]
}

func (c *treeCopy) take(p *presence) {
	assign(&c.state, p.Presence)
	c.events, c.segments, c.children = len(p.events), c.segments[:0], c.children[:0]
	if a := p.Attempt; a != nil {
		assign(&c.attempt, a)
		c.votes, c.secrets = append(c.votes[:0], a.Votes...), append(c.secrets[:0], a.Secrets...)
	}
	for _, s := range p.segments {
		kept := extend(&c.segments)
		kept.of, kept.job = s, s.job
		assign(&kept.state, s.Segment)
		for _, child := range s.Children {
			assign(extend(&c.children), child)
		}
	}
}

func (c *treeCopy) restore(p *presence) {
	assign(p.Presence, &c.state)
	p.events, p.segments, p.owner.Votes = p.events[:c.events], p.room.segments[:0], p.Votes
	if a := p.Attempt; a != nil {
		assign(a, &c.attempt)
		copy(a.Votes, c.votes)
		copy(a.Secrets, c.secrets)
	}
	children := c.children
	for i := range c.segments {
		s := c.segments[i].of
		assign(s.Segment, &c.segments[i].state)
		p.segments, s.job, s.ready, s.ended = append(p.segments, s), c.segments[i].job, false, false
		for _, child := range s.Children {
			assign(child, &children[0])
			children = children[1:]
		}
	}
}
