package replica

import (
	"bytes"
	"math/bits"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// anticipation is all that an application's signature says of a block. It does not name the slot.
type anticipation struct {
	height  uint64
	payload string
}

// Anticipate counts as a vote to finalize, and is held to all that the judge demands of one. The application's signature leaves
// only after the step in which the replica has been told of it.
func (n *node) Anticipate(epoch uint64, shown order.Anticipation) {
	if shown.Height != n.replica.handed+1 && shown.Height != n.shown+1 {
		violate("order: block %d was anticipated after block %d", shown.Height, max(n.shown, n.replica.handed))
	}
	n.shown = shown.Height
	n.after(max(n.busyUntil-n.now, 0), n.guard(func() {
		n.take(func(r *Replica) {
			r.Recording()
			n.signatures = append(n.signatures, func() { n.signAnticipated(epoch, shown) })
		})
	}))
}

func (n *node) signAnticipated(epoch uint64, shown order.Anticipation) {
	if n.liar || n.replica.number != epoch {
		return
	}
	block, seat := n.blocks[blocklog.Hash(shown.ID)], n.replica.seat
	n.noteVote(n, &simplexpb.Statement{Kind: finalize, Epoch: epoch, Slot: block.Slot, Height: block.Height, Hash: shown.ID})
	n.after(max(n.busyUntil-n.now, 0), n.guard(func() {
		if epoch != n.state.epoch || n.followsHandover(block) {
			return
		}
		signed := anticipation{block.Height, string(shown.Payload)}
		if n.anticipators[signed] |= 1 << seat; bits.OnesCount32(n.anticipators[signed]|n.liarSeats(epoch)) >= n.sets[epoch].Quorum() {
			n.promised[block.Height] = shown.Payload
			n.checkPromise(block.Height)
		}
	}))
}

// followsHandover reports whether an ancestor that the node has yet to execute ends the epoch. Its application would stop there.
func (n *node) followsHandover(block *simplexpb.Block) bool {
	for block.Height > n.state.height+1 {
		block = n.blocks[blocklog.Hash(block.Parent)]
		if n.state.after(block.Payload).epoch > n.state.epoch {
			return true
		}
	}
	return false
}

func (w *world) checkPromise(height uint64) {
	payload, promised := w.promised[height]
	if promised && height <= uint64(len(w.chain)) && !bytes.Equal(payload, w.chain[height-1]) {
		violate("agreement: five could sign one block at height %d, and another was delivered", height)
	}
}

// anticipateAnyway shows the application a block, provided only that it is the next.
func anticipateAnyway(n *node, s statement) {
	if r := n.replica; s.height == r.handed+1 && r.inStep() && r.log.Has(s.hash) {
		n.signAnticipated(r.number, order.Anticipation{Payload: r.payloadOf(s.hash, n.blocks[s.hash]), ID: s.hash[:]})
	}
}

func anticipateWhatIsNotarized(n *node) { anticipateAnyway(n, n.replica.notarized.statement) }

func anticipateWhatIsSynced(n *node) {
	if n.log.Synced(n.replica.notarized.hash) {
		anticipateWhatIsNotarized(n)
	}
}

func anticipateInAnySlot(n *node) {
	anticipateAnyway(n, statementOf(n.replica.signed[finalize].GetStatement()))
}

// deepen makes the validators distant, and gives them enough blocks to open slots and to anticipate.
func (w *world) deepen() {
	w.delay = order.FarTrip / 2
	for range voteWindow {
		w.order()
	}
}

// isolate has the honest validators, who are distant, hear only what the script tells them. It returns their last block.
func (w *world) isolate() statement {
	w.deepen()
	w.seats[0].retire()
	w.seats[1].retire()
	w.filter = func(from, _ *node, m *Message) *Message {
		if !from.liar {
			return nil
		}
		return m
	}
	return w.seats[2].replica.notarized.statement
}

// show tells some seats that a block is notarized, twice, so that each takes a step after it has voted.
func (w *world) show(notarized statement, seats ...int) {
	for range 2 {
		for _, seat := range seats {
			w.tell(w.seats[0], w.seats[seat], &simplexpb.Message{Notarized: w.certify(said{0, notarized})})
		}
		w.run(w.delay)
	}
}

// skipBy has some seats skip their slot, and returns the certificate that the liars can make of that.
func (w *world) skipBy(seats ...int) *simplexpb.Certificate {
	for _, seat := range seats {
		w.seats[seat].take(func(r *Replica) { r.skipWanted = r.slot() })
	}
	w.run(w.delay)
	return w.certify(said{0, statementOf(w.seats[seats[0]].replica.signed[skip].Statement)})
}

// notarizeASkippedSlot shows everyone that a block is notarized, once they have all skipped its slot.
func notarizeASkippedSlot(w *world) {
	parent := w.isolate()
	block := w.offer(parent.slot+1, parent, nil)
	w.skipBy(2, 3, 4, 5, 6)
	w.show(block, 2, 3, 4, 5, 6)
	w.heal()
	w.order()
}

// gatherSignaturesAcrossSlots has two validators vote to finalize a payload in one slot, and a third do so two slots later.
// With the liars that is five, and yet the rival in the slot between them becomes final.
func gatherSignaturesAcrossSlots(w *world) {
	parent, payload := w.isolate(), w.junk()
	w.show(w.offerPayload(payload, parent.slot+1, parent, nil), 2, 3)
	rival := w.offer(parent.slot+2, parent, w.skipBy(4, 5, 6))
	w.show(w.offerPayload(payload, parent.slot+3, parent, w.skipBy(4, 5, 6)), 4)
	w.show(rival, 2, 3, 5, 6)
	w.show(w.offer(parent.slot+4, rival, w.skipBy(2, 3, 5, 6)), 2, 3, 4, 5, 6)
	w.heal()
	w.order()
	if !bytes.Equal(w.chain[rival.height-1], w.blocks[rival.hash].Payload) {
		violate("script: the rival did not become final")
	}
}

func TestDistantValidatorsAnticipateEveryBlockADelayBeforeItIsFinal(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.delay = 40 * time.Millisecond
		w.load()
		w.run(time.Second)
		for range 50 {
			height := uint64(len(w.chain)) + 2
			w.await("five to anticipate a block", func() bool { return w.promised[height] != nil })
			promisedAt := w.now
			if w.await("that block", func() bool { return uint64(len(w.chain)) >= height }); w.now-promisedAt != w.delay {
				t.Fatalf("block %d was final %v after five had anticipated it", height, w.now-promisedAt)
			}
		}
	})
}

func TestNearValidatorsExecuteOnlyFinalBlocks(t *testing.T) {
	if w := settledWorld(1); len(w.anticipators) > 0 {
		t.Errorf("%d blocks were anticipated", len(w.anticipators))
	}
}
