package sim

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const (
	remindMs = 100
	// A proposal that has not been delivered after offerAgainMs gives its inputs back.
	offerAgainMs = 600
	complainMs   = 3000
	// A leaver stays this long after its handover.
	leaveMs = 1000
)

// committee orders one ledger's blocks with real Simplex replicas, where the other ledgers get theirs for free. So the
// ledger also meets empty, repeated and long-delayed blocks, and the engine meets real handovers. The first validator
// to deliver a block has it executed, and every other must deliver the same.
type committee struct {
	*node
	delayMs    int64
	validators []*validator
	// chain[h] is block h. snapshot is the latest height that is a checkpoint.
	chain    []ordered
	snapshot uint64
	wipes    int

	// wanted is set while there is something to propose.
	wanted    bool
	proposals []proposal
	reminding bool
	// waitingMs is when a block was last asked for or delivered.
	waitingMs int64
}

type ordered struct {
	payload []byte
	// next orders the block after this one.
	next       *wire.ValidatorSet
	checkpoint bool
}

type proposal struct {
	*wire.Payload
	encoded []byte
	atMs    int64
}

func newCommittee(n *node) *committee {
	c := &committee{node: n, delayMs: pick[int64](n.world, 0, 1, 10), chain: []ordered{{next: n.View().Validators}}}
	for _, member := range n.View().Validators.Validators {
		c.admit(member)
	}
	return c
}

func (c *committee) find(member *wire.Validator) *validator {
	if i := slices.IndexFunc(c.validators, func(v *validator) bool { return v.key == order.NodeKey(member.NodeKey) }); i >= 0 {
		return c.validators[i]
	}
	return nil
}

func (c *committee) admit(member *wire.Validator) {
	if c.find(member) == nil {
		v := &validator{committee: c, key: order.NodeKey(member.NodeKey)}
		c.validators = append(c.validators, v)
		v.wipe()
		v.start()
	}
}

// want asks the engine for a block.
func (c *committee) want() {
	c.wanted = true
	if !c.reminding {
		c.reminding, c.waitingMs = true, c.world.nowMs
		c.world.after(remindMs, c.remind)
	}
	for _, v := range c.validators {
		v.take(v.replica.Wake)
	}
}

// remind does what a validator's pool does while a block is overdue. The checks count such time as a stall.
func (c *committee) remind() {
	w := c.world
	for len(c.proposals) > 0 && w.nowMs-c.proposals[0].atMs > offerAgainMs {
		c.offer(c.proposals[0].Payload)
		c.proposals, c.wanted = c.proposals[1:], true
	}
	if c.reminding = c.wanted || len(c.proposals) > 0; !c.reminding {
		return
	}
	waitedMs := w.nowMs - c.waitingMs
	if waitedMs >= remindMs {
		c.stalledUntilMs = max(c.stalledUntilMs, w.nowMs)
	}
	if waitedMs > recoveryMs {
		w.violate(Liveness, "the validators of %s have ordered nothing for %d ms", c.Name, waitedMs)
	}
	for _, v := range c.validators {
		v.take(v.replica.Wake)
		if waitedMs >= complainMs && waitedMs%complainMs < remindMs {
			v.take(v.replica.Complain)
		}
	}
	w.after(remindMs, c.remind)
}

func (c *committee) nextPayload() []byte {
	if !c.wanted {
		return nil
	}
	payload := c.propose()
	encoded := testbed.Encode(payload)
	c.wanted, c.proposals = false, append(c.proposals, proposal{payload, encoded, c.world.nowMs})
	return encoded
}

// deliver takes a block from one validator.
func (c *committee) deliver(block order.Block) ordered {
	if block.Height < uint64(len(c.chain)) {
		if !bytes.Equal(block.Payload, c.chain[block.Height].payload) {
			c.world.violate(Durable, "two validators of %s disagree about block %d", c.Name, block.Height)
		}
		return c.chain[block.Height]
	}
	c.world.tally["blocks ordered by Simplex"]++
	c.waitingMs = c.world.nowMs
	c.proposals = slices.DeleteFunc(c.proposals, func(p proposal) bool { return bytes.Equal(p.encoded, block.Payload) })
	payload := &wire.Payload{}
	must(proto.Unmarshal(block.Payload, payload))
	result := c.execute(payload)
	c.chain = append(c.chain, ordered{block.Payload, result.View.Validators, result.Checkpoint})
	if result.Checkpoint {
		c.snapshot = block.Height
	}
	if rotation := result.View.Rotation; rotation != nil {
		c.world.after(0, func() { c.admit(rotation.Newcomer) })
	}
	if result.Header.Next != nil {
		leaver := c.find(c.before.Validators.Validators[c.before.Rotation.Seat])
		c.world.after(leaveMs, func() { leaver.retired = true; leaver.cutPower() })
	}
	return c.chain[block.Height]
}

// ready reports whether a newcomer would say that it has caught up.
func (c *committee) ready(newcomer *wire.Validator) bool {
	v := c.find(newcomer)
	return v != nil && v.replica != nil && v.replica.CaughtUp()
}

// crash cuts the power of some of the validators, or of all. Up to two in a run come back with empty disks.
func (w *world) crash() {
	c := w.nodes[0].committee
	seats := c.View().Validators.Validators
	for _, seat := range w.Perm(limits.Seats)[:pick(w, 1, 2, 3, limits.Seats)] {
		v := c.find(seats[seat])
		v.cutPower()
		w.tally["power cuts"]++
		if c.wipes < limits.Faulty && w.chance(20) {
			c.wipes++
			w.tally["lost disks"]++
			v.wipe()
		}
		w.after(w.faultMs(), v.start)
	}
}
