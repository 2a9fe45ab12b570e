package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// These are the three schedules under which engines with a stable leader are known to have delivered two blocks at one
// height. In each, seat 6 alone sees a block finalized and executes it, and the others must never replace that block.

// settledWorld has seat 0 leading, with nobody abstaining and nothing due.
func settledWorld(seed uint64, liars ...int) *world {
	w := newWorld(seed)
	settled(liars...)(w)
	return w
}

func settled(liars ...int) func(*world) {
	return func(w *world) {
		for _, seat := range liars {
			w.seats[seat].liar = true
		}
		w.startAll()
		for range 4 {
			w.order()
		}
		w.run(time.Second)
	}
}

// finalizeInSecret has seat 6 execute a block whose finalization nobody else learns. The blind do not even see it
// notarized. It returns the block's notarization, and leaves seat 6 and the leader cut off.
func finalizeInSecret(w *world, blind ...*node) statement {
	insider := w.seats[6]
	insider.take(func(r *Replica) { r.greet = true }) // Everyone then sends it their votes.
	w.run(5 * w.delay)
	w.filter = func(_, to *node, m *Message) *Message {
		return without(m, withheld{finalizations: to != insider, notarizations: slices.Contains(blind, to)})
	}
	w.submit(w.seats[0])
	w.await("seat 6 to execute the block", func() bool { return insider.state.input == w.input })
	w.run(5 * w.delay)
	for _, n := range w.seats[:6] {
		if n.state.input == w.input {
			violate("script: the finalization was not secret")
		}
	}
	secret := insider.replica.finalized.statement
	secret.kind = notarize
	w.filter = apart(insider, w.seats[0])
	return secret
}

// apart loses all messages to and from some nodes.
func apart(nodes ...*node) func(from, to *node, m *Message) *Message {
	return func(from, to *node, m *Message) *Message {
		if slices.Contains(nodes, from) || slices.Contains(nodes, to) {
			return nil
		}
		return m
	}
}

// mustSurvive heals the world, and demands that everyone goes on from the secret block.
func mustSurvive(w *world, secret statement) {
	w.startAll()
	w.heal()
	w.order()
	if !bytes.Equal(w.chain[secret.height-1], w.blocks[secret.hash].Payload) {
		violate("agreement: the secret block was replaced")
	}
}

func TestNewLeaderWithUnsignedOrStaleEvidence(t *testing.T) {
	// Each returns the slot for a block that passes over the secret one, and the skip that is to excuse it.
	type proof = *simplexpb.Certificate
	evidence := map[string]func(w *world, secret statement, old proof) (uint64, proof){
		"none": func(_ *world, secret statement, _ proof) (uint64, proof) {
			return secret.slot + 1, nil
		},
		"a skip that only the liars signed": func(w *world, secret statement, _ proof) (uint64, proof) {
			return secret.slot + 1, w.certify(said{0, statement{kind: skip, slot: secret.slot, since: secret.slot - 1}})
		},
		"a true skip of an older slot": func(_ *world, secret statement, old proof) (uint64, proof) {
			return secret.slot + 1, old
		},
		"a true skip that starts after the block": func(w *world, secret statement, _ proof) (uint64, proof) {
			later := said{0, statement{kind: skip, slot: secret.slot + 1, since: secret.slot}}
			w.await("the next slot to be skipped", func() bool { return slices.Contains(w.certifiedIn(0)[skip], later.statement) })
			return secret.slot + 2, w.certify(later)
		},
	}
	for name, present := range evidence {
		t.Run(name, func(t *testing.T) {
			play(t, settledWorld(1, 0, 1), func(w *world) {
				old := skipOneSlot(w)
				parent := w.seats[2].replica.notarized
				secret := finalizeInSecret(w)
				w.seats[0].retire()
				w.seats[1].retire()
				w.filter = func(from, to *node, m *Message) *Message {
					return apart(w.seats[6])(from, to, without(m, withheld{finalizations: true}))
				}
				slot, skipped := present(w, secret, old)
				makeSeatOneLead(w)

				rival := &simplexpb.Block{Slot: slot, Height: secret.height, Parent: parent.hash[:], Payload: w.junk()}
				offerToAll(w, &simplexpb.Message{Proposal: rival, Notarized: parent.proof, Skipped: skipped})
				if votes := votesFor(w, rival); votes != 0 {
					t.Errorf("seats %07b voted for a block that passes over a final one", votes)
				}
				w.seats[1].forgive()
				// The same leader is followed in the same slot if it builds on the secret block.
				heir := &simplexpb.Block{Slot: slot, Height: secret.height + 1, Parent: secret.hash[:], Payload: w.junk()}
				offerToAll(w, &simplexpb.Message{Proposal: heir, Notarized: w.certify(said{0, secret}), Skipped: skipped})
				if votes := votesFor(w, heir); votes != 0b0111100 {
					t.Errorf("seats %07b voted for a justified block, want seats 2 to 5", votes)
				}
				mustSurvive(w, secret)
			})
		})
	}
}

// skipOneSlot has a slot skipped without a change of leader, and returns its certificate.
func skipOneSlot(w *world) *simplexpb.Certificate {
	for _, n := range w.seats {
		n.take(func(r *Replica) { r.skipWanted = r.slot() })
	}
	w.run(time.Second)
	return w.seats[2].replica.skipped.proof
}

// forgive has every validator listen to liars again at once.
func (n *node) forgive() {
	for _, other := range n.nodes {
		if other.running() {
			other.replica.config.Budget = budget.New(func() time.Time { return time.Time{}.Add(other.Now()) })
		}
	}
}

func makeSeatOneLead(w *world) {
	for _, n := range w.seats[2:6] {
		n.take((*Replica).wishForNextLeader)
	}
	offerToAll(w, new(simplexpb.Message))
}

// offerToAll has seat 1 tell everyone something, and wish for its own term.
func offerToAll(w *world, m *simplexpb.Message) {
	m.Wish = 1
	for _, n := range w.seats[2:] {
		w.tell(w.seats[1], n, m)
	}
	w.run(3 * w.delay)
}

func votesFor(w *world, block *simplexpb.Block) uint32 {
	return w.signers[said{0, statement{kind: notarize, slot: block.Slot, height: block.Height, hash: hashBlock(block)}}]
}

// TestSixRestartDuringLeaderChange cuts the power of all but seat 6 at each event of the leader change in turn.
func TestSixRestartDuringLeaderChange(t *testing.T) {
	for events, changed := 0, false; !changed; events += 3 {
		play(t, settledWorld(2), func(w *world) {
			// Seats 1 and 2 are next to lead, and do not know that the block was notarized.
			secret := finalizeInSecret(w, w.seats[1], w.seats[2])
			cutOff := w.filter
			w.filter = func(from, to *node, m *Message) *Message {
				return cutOff(from, to, without(m, withheld{finalizations: m.Finalize.GetStatement().GetSlot() == secret.slot}))
			}
			for range events {
				w.runOne()
			}
			changed = w.seats[3].state.height > secret.height && w.seats[3].leader() != 0
			for _, n := range w.seats[:6] {
				n.kill()
				n.disk.losePower(nil)
			}
			w.filter = apart(w.seats[6])
			w.startAll()
			w.submit(w.nodes...)
			w.await("the six to go on without seat 6", func() bool { return w.seats[3].state.input == w.input })
			mustSurvive(w, secret)
		})
	}
}

// TestMessagesLostAcrossTwoLeaderChanges has the second leader's block reach only some validators, and nothing come of
// it, so that the third leader inherits two unfinished slots. It tries every such set of validators.
func TestMessagesLostAcrossTwoLeaderChanges(t *testing.T) {
	for reached := range uint(1 << 5) {
		for _, votesArrive := range []bool{false, true} {
			play(t, settledWorld(3), func(w *world) {
				secret := finalizeInSecret(w, w.seats[1], w.seats[2])
				cutOff := w.filter
				w.filter = func(from, to *node, m *Message) *Message {
					missed := reached<<1&(1<<slices.Index(w.seats, to)) == 0
					lost := withheld{proposals: missed, finalizations: true}
					lost.notarizations = m.Notarize.GetStatement().GetSlot() > secret.slot && m.Skip == nil && (missed || !votesArrive)
					return cutOff(from, to, without(m, lost))
				}
				w.await("a second leader change", func() bool { return w.seats[3].replica.term >= 2 })
				if w.seats[1].replica.proposal == nil {
					violate("script: the second leader proposed nothing\n%s", w)
				}
				w.filter = cutOff
				w.submit(w.nodes...)
				w.await("the five to go on", func() bool { return w.seats[3].state.input == w.input })
				mustSurvive(w, secret)
			})
		}
	}
}
