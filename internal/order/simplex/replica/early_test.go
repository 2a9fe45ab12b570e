package replica

import (
	"bytes"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

func TestEachRuleOfOpenSlotsWithstandsItsAttack(t *testing.T) {
	liars := []int{0, 1}
	attackRules(t, map[string]attackedRule{
		"a vote ahead is for the child of the last vote": {liars, offerTheChildOfAStranger, "agreement", func(n *node) {
			if early := n.replica.early[0]; len(early) > 0 && early[0].Slot == n.replica.voted+1 {
				n.replica.voteFor(early[0])
			}
		}},
		"it is reserved on disk first": {liars, offerTwoChainsAcrossAPowerCut, "pledge", func(n *node) {
			if r := n.replica; len(r.early[0]) > 0 {
				r.reserved = r.slot() + mostAhead
			}
		}},
		"spoiled slots are skipped at once": {liars, spoilEveryOpenSlot, "pace", func(n *node) { n.replica.spoiled = 0 }},
		"a starter abstains for twice the open slots": {liars[:1], leadAStarterAhead, "abstention", func(n *node) {
			if r := n.replica; len(n.lost[n]) > 0 && r.rejoin.proved {
				r.rejoin.horizon = min(r.rejoin.horizon, r.slot())
			}
		}},
		"a skipped ancestor is not anticipated": {liars, notarizeTheChildOfASkippedSlot, "pledge", func(n *node) {
			if r := n.replica; r.finalizing.height > r.handed+1 {
				anticipateAnyway(n, statement{height: r.handed + 1, hash: r.chainTo(r.finalizing, r.handed+1)[0]})
			}
		}},
		"no slot is skipped since the ancestor at a fixed depth": {liars, gatherSignaturesAcrossChains, "agreement", func(n *node) {
			n.replica.unbrokenFrom = 1
		}},
	})
}

// offerChain has the leader, who lies, propose some blocks early to some seats. It returns the statement of the last.
func (w *world) offerChain(parent statement, seats []*node, payloads ...[]byte) statement {
	for _, payload := range payloads {
		block := &simplexpb.Block{Slot: parent.slot + 1, Height: parent.height + 1, Parent: slices.Clone(parent.hash[:])}
		block.Payload = payload
		for _, n := range seats {
			w.tell(w.seats[0], n, &simplexpb.Message{Proposal: block})
		}
		w.run(w.delay)
		parent = offer{Block: block, hash: hashBlock(block)}.statement()
	}
	return parent
}

func (w *world) junkFor(blocks int) (payloads [][]byte) {
	for range blocks {
		payloads = append(payloads, w.junk())
	}
	return payloads
}

func (w *world) tellAll(m *simplexpb.Message) {
	for _, n := range w.seats[1:] {
		w.tell(w.seats[0], n, m)
	}
	w.run(2 * w.delay)
}

func offerTheChildOfAStranger(w *world) {
	parent := w.isolate()
	stranger := w.offerChain(parent, w.seats[6:], w.junk())
	w.offerChain(parent, w.seats[2:6], w.junk())
	w.offerChain(stranger, w.seats[2:], w.junk())
	w.heal()
	w.order()
}

// offerTwoChainsAcrossAPowerCut has everyone vote in every open slot, with no vote to finalize that would sync. The next leader
// then proposes in whichever of those slots they do not skip.
func offerTwoChainsAcrossAPowerCut(w *world) {
	w.offerChain(w.isolate(), w.seats[2:], w.junkFor(mostAhead+1)...)
	w.cutPower()
	w.heal()
	w.order()
}

// spoilEveryOpenSlot has the leader split the votes between two full chains before it is replaced.
func spoilEveryOpenSlot(w *world) {
	parent := w.isolate()
	w.offerChain(parent, w.seats[2:4], w.junkFor(mostAhead+1)...)
	w.offerChain(parent, w.seats[4:], w.junkFor(mostAhead+1)...)
	w.heal()
	w.await("an honest leader", func() bool { return w.seats[2].leader() >= 2 })
	began := w.now
	if w.order(); w.now-began > (mostAhead+6)*w.delay {
		violate("pace: the next leader's first block took %v", w.now-began)
	}
}

// leadAStarterAhead shows one validator alone that the last open slot is notarized, has it fill its own open slots, and wipes it.
func leadAStarterAhead(w *world) {
	w.deepen()
	w.seats[0].retire()
	starter, parent := w.seats[6], w.seats[6].replica.notarized.statement
	w.filter = func(from, _ *node, m *Message) *Message {
		switch {
		case from.liar:
			return m
		case len(w.lost[starter]) == 0:
			return nil
		}
		voteless := proto.CloneOf(m.Message)
		voteless.Notarize = nil
		return &Message{voteless, m.hash}
	}
	last := w.offerChain(parent, w.seats[1:], w.junkFor(mostAhead+1)...)
	w.show(last, 6)
	if w.offerChain(last, w.seats[6:], w.junkFor(mostAhead+1)...).slot != starter.replica.voted {
		violate("script: the starter has not voted ahead")
	}
	w.forget(starter)
	starter.kill()
	starter.disk, starter.checkpoint = newDisk(), w.seats[2].state
	starter.start()
	w.await("the starter's answers", func() bool { return starter.replica.rejoin.proved })
	w.run(w.delay)
	w.heal()
	w.order()
	w.load()
	w.run(time.Second)
}

func notarizeTheChildOfASkippedSlot(w *world) {
	child := w.offerChain(w.isolate(), w.seats[2:], w.junkFor(2)...)
	w.skipBy(2, 3, 4, 5, 6)
	w.show(child, 2, 3, 4, 5, 6)
	w.heal()
	w.order()
}

// gatherSignaturesAcrossChains has two validators anticipate two payloads. The first becomes final in a later slot, and a third
// validator then votes to finalize the second. With the liars that is five, and yet a rival becomes final.
func gatherSignaturesAcrossChains(w *world) {
	parent, payloads := w.isolate(), w.junkFor(2)
	w.show(w.offerChain(parent, w.seats[2:], payloads...), 2, 3)
	w.tellAll(&simplexpb.Message{Skipped: w.skipBy(4, 5, 6)})
	again := w.offerPayload(payloads[0], parent.slot+3, parent, w.skipBy(4, 5, 6))
	w.show(again, 2, 3, 4, 5, 6)
	final := again
	final.kind = finalize
	w.tellAll(&simplexpb.Message{Finalized: w.certify(said{0, final})})
	w.show(w.offerChain(again, w.seats[2:], payloads[1]), 4)
	rival := w.offer(again.slot+2, again, w.skipBy(2, 3, 5, 6))
	w.show(rival, 2, 3, 4, 5, 6)
	w.heal()
	w.order()
	if !bytes.Equal(w.chain[rival.height-1], w.blocks[rival.hash].Payload) {
		violate("script: the rival did not become final")
	}
}

func TestBlocksThatNeverHaveACertificateAreFetchedAndExecuted(t *testing.T) {
	play(t, settledWorld(1, 0, 1), func(w *world) {
		parent, payloads := w.isolate(), w.junkFor(mostAhead+1)
		last := w.offerChain(parent, w.seats[4:], payloads...) // Only the liars can complete these votes.
		w.show(last, 4, 5, 6)
		w.heal()
		w.order()
		if !slices.EqualFunc(w.chain[parent.height:last.height], payloads, bytes.Equal) {
			t.Error("the chain did not become final")
		}
	})
}

func TestDistantLeaderFillsItsOpenSlotsInEveryRoundTrip(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.deepen()
		w.delay = 40 * time.Millisecond
		w.every(2*w.delay/order.BlocksPerTrip, func() { w.submit(w.nodes...) })
		w.run(time.Second)
		const trips = 50
		n := w.seats[3]
		height := n.state.height
		if w.run(2 * trips * w.delay); n.state.height-height < trips*order.BlocksPerTrip || n.replica.term != 0 {
			t.Errorf("%d round trips brought %d blocks and %d changes of leader", trips, n.state.height-height, n.replica.term)
		}
	})
}

// With open slots, it is the application that leaves a longer gap when the machines are busy.
func TestBusyDistantLeaderOpensOnlyTheSlotsThatItsGapFills(t *testing.T) {
	const delay = 40 * time.Millisecond
	for gap, want := range map[time.Duration]uint64{delay * 5 / 2: 0, delay * 3 / 2: 1, delay * 3 / 4: 2} {
		play(t, settledWorld(1), func(w *world) {
			w.deepen()
			w.delay, w.seats[0].gap = delay, gap
			var ahead uint64
			w.filter = func(from, _ *node, m *Message) *Message {
				if slot := from.replica.slot(); m.Proposal.GetSlot() > slot {
					ahead = max(ahead, m.Proposal.Slot-slot)
				}
				return m
			}
			w.every(gap, func() { w.submit(w.nodes...) })
			if w.run(2 * time.Second); ahead != want {
				t.Errorf("with a gap of %v it proposed %d slots ahead, want %d", gap, ahead, want)
			}
		})
	}
}
