package replica

import (
	"bytes"
	"math/bits"
	"slices"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/rule"
)

// judge checks a world. It does not wait for a fork to be delivered: it takes a statement as certified as soon as the
// liars could certify it, and checks each step of the protocol's proof against all such statements.
type judge struct {
	chain  [][]byte
	blocks map[blocklog.Hash]*simplexpb.Block
	// signers has a bit for each seat that has signed a vote for a statement.
	signers map[said]uint32
	// certified lists the statements that could be certified, by epoch and kind, in the order in which they became so.
	certified map[uint64]*[kinds][]statement
	// votes is what each honest validator has signed on its present disk.
	votes map[*node][]said
	// forgot is the latest vote of each validator that has lost its disk. It counts as faulty until it has passed that.
	forgot map[*node]said
	// lost is all that each validator had signed on its lost disks.
	lost map[*node][]said
	// anticipators has a bit for each seat that has anticipated a payload, and promised is what five could have, by height.
	anticipators map[anticipation]uint32
	promised     map[uint64][]byte
	// onNotarizable is called, if it is set, when a block has enough votes.
	onNotarizable func()
}

type said struct {
	epoch uint64
	statement
}

func (s said) isAfter(other said) bool {
	return s.epoch > other.epoch || s.epoch == other.epoch && s.slot > other.slot
}

func newJudge() judge {
	return judge{
		blocks: map[blocklog.Hash]*simplexpb.Block{}, signers: map[said]uint32{}, certified: map[uint64]*[kinds][]statement{},
		votes: map[*node][]said{}, forgot: map[*node]said{}, lost: map[*node][]said{},
		anticipators: map[anticipation]uint32{}, promised: map[uint64][]byte{},
	}
}

func (w *world) witness(n *node, block order.Block) {
	switch {
	case block.Height != n.state.height:
		violate("order: block %d was delivered in place of block %d", block.Height, n.state.height)
	case block.Height > uint64(len(w.chain)):
		w.chain = append(w.chain, block.Payload)
	case !bytes.Equal(w.chain[block.Height-1], block.Payload):
		violate("agreement: two blocks were delivered at height %d", block.Height)
	}
	w.checkPromise(block.Height)
}

func (w *world) overhear(m *Message) {
	if m.Proposal != nil {
		w.blocks[m.hash] = m.Proposal
	}
}

// noteVote takes a vote as known to the liars once it is signed, since a leader's own travels only in certificates.
func (w *world) noteVote(from *node, vote *simplexpb.Statement) {
	s := said{vote.Epoch, statementOf(vote)}
	before := w.signers[s] | w.liarSeats(s.epoch)
	after := before | 1<<from.replica.seat
	w.signers[s] |= 1 << from.replica.seat
	if after == before {
		return
	}
	w.checkVote(from, s)
	if bits.OnesCount32(after) == w.sets[s.epoch].Quorum() {
		w.checkCertified(s)
	}
}

func (w *world) liarSeats(epoch uint64) (seats uint32) {
	for seat, validator := range w.sets[epoch].Validators {
		if w.nodes[validator.NodeKey[0]-1].liar {
			seats |= 1 << seat
		}
	}
	return seats
}

// contradicts reports whether two statements of one epoch cannot both be made honestly.
func contradicts(a, b statement) bool {
	if a.kind > b.kind {
		a, b = b, a
	}
	if b.kind == skip {
		return a.kind == finalize && b.since < a.slot && a.slot <= b.slot
	}
	return a.kind == b.kind && a.slot == b.slot && a.hash != b.hash
}

func (w *world) checkVote(n *node, s said) {
	for _, forgotten := range w.lost[n] {
		if forgotten.epoch == s.epoch && forgotten.slot >= s.slot && !n.replica.rejoin.resumed {
			violate("abstention: a validator signed %+v, having forgotten %+v", s, forgotten)
		}
	}
	if last, faulty := w.forgot[n]; faulty && s.isAfter(last) && s.kind == finalize {
		delete(w.forgot, n)
	}
	for _, earlier := range w.votes[n] {
		if earlier.epoch == s.epoch && contradicts(earlier.statement, s.statement) {
			violate("pledge: a validator signed both %+v and %+v", earlier, s)
		}
	}
	if s.epoch == n.replica.number && s.slot > n.replica.slot() && !rule.OpenSlots.In(n.ownFormat()) {
		violate("format: a validator voted ahead before the switch")
	}
	w.votes[n] = append(w.votes[n], s)
	if s.kind == finalize {
		w.checkDurable(n, s.statement)
	}
}

// checkDurable demands that whoever votes to finalize a block has synced it, and each ancestor that is not yet final.
func (w *world) checkDurable(n *node, s statement) {
	for block := w.blocks[s.hash]; block.GetHeight() > max(n.replica.finalized.height, n.replica.tip); {
		if !n.disk.holdsDurably(block.Payload) {
			violate("durability: a validator voted to finalize block %d before block %d was synced", s.height, block.Height)
		}
		if len(block.Parent) == 0 {
			return
		}
		block = w.blocks[blocklog.Hash(block.Parent)]
	}
}

// forget notes that a validator's disk may no longer hold its votes.
func (w *world) forget(n *node) {
	last := w.forgot[n]
	for _, s := range w.votes[n] {
		if s.isAfter(last) {
			last = s
		}
	}
	w.forgot[n], w.lost[n] = last, append(w.lost[n], w.votes[n]...)
	delete(w.votes, n)
}

func (w *world) certifiedIn(epoch uint64) *[kinds][]statement {
	if w.certified[epoch] == nil {
		w.certified[epoch] = new([kinds][]statement)
	}
	return w.certified[epoch]
}

func (w *world) checkCertified(s said) {
	certified := w.certifiedIn(s.epoch)
	for _, others := range certified {
		for _, other := range others {
			if contradicts(other, s.statement) || w.forks(other, s.statement) || w.forks(s.statement, other) {
				violate("agreement: both %+v and %+v can be certified in epoch %d", other, s.statement, s.epoch)
			}
		}
	}
	certified[s.kind] = append(certified[s.kind], s.statement)
	if s.kind != notarize {
		return
	}
	if w.onNotarizable != nil {
		w.onNotarizable()
	}
	if parent := w.blocks[s.hash].Parent; len(parent) > 0 &&
		!slices.ContainsFunc(certified[notarize], func(p statement) bool { return bytes.Equal(p.hash[:], parent) }) {
		violate("agreement: the block in slot %d can be notarized, and its parent cannot", s.slot)
	}
}

// forks reports whether a notarized block passes over a finalized one.
func (w *world) forks(finalized, notarized statement) bool {
	if finalized.kind != finalize || notarized.kind != notarize || notarized.slot <= finalized.slot {
		return false
	}
	parent := w.blocks[notarized.hash].Parent
	return len(parent) == 0 || w.blocks[blocklog.Hash(parent)].GetSlot() < finalized.slot
}
