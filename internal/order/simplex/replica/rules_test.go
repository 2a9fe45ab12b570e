package replica

import (
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Each rule that makes one sync, or votes through the leader, safe or quick has an attack here. The replica must
// withstand the attack, and must fall to it once the rule is broken.
func TestEachRuleWithstandsItsAttack(t *testing.T) {
	attackRules(t, map[string]attackedRule{
		"a vote for a block is reserved on disk first": {
			[]int{0}, offerTwiceAcrossAPowerCut(true), "pledge", func(n *node) { n.replica.reserved = n.replica.slot() },
		},
		"a reserved vote is forfeited by a restart": {
			[]int{0}, offerTwiceAcrossAPowerCut(false), "pledge", func(n *node) { n.replica.forfeited = 0 },
		},
		"a notarization is adopted only with its block": {[]int{0, 1}, notarizeALostBlock(0), "progress", adoptBlindly},
		"and only with that block's ancestors":          {[]int{0, 1}, notarizeALostBlock(1), "progress", adoptWithoutAncestors},
		"a starter counts the notarizations that it cannot adopt": {
			[]int{0}, func(w *world) { w.keepOneSlotOpen(); hideBlocksFromAStarter(w, 0) }, "abstention", ignorePending,
		},
		"and does so with open slots too": {
			[]int{0}, func(w *world) { w.deepen(); hideBlocksFromAStarter(w, 2*mostAhead) }, "abstention", ignorePending,
		},
		"whoever nudges is sent votes directly": {
			[]int{0}, hideCertificates, "pace", func(n *node) {
				for seat := range n.replica.peers {
					n.replica.peers[seat].copyUntil = 0
				}
			},
		},
		"a dead leader gets no credit for its last block": {nil, killLeaderMidBlock, "pace", func(n *node) { n.replica.headStart = 0 }},
		"the timeout follows the gap":                     {nil, starveEveryone, "pace", ignorePace},
		"an early proposal waits for its parent": {[]int{0}, proposeOnAnUnnotarizedParent, "agreement", func(n *node) {
			if early := n.replica.early[0]; len(early) > 0 && early[0].Slot == n.replica.slot() {
				n.replica.offers[0] = early[0]
			}
		}},
		"a block is anticipated only with a vote to finalize it": {
			[]int{0, 1}, notarizeASkippedSlot, "pledge", anticipateWhatIsSynced,
		},
		"and only in the slot after a final one": {[]int{0, 1}, gatherSignaturesAcrossSlots, "agreement", anticipateInAnySlot},
		"distant validators vote to everyone":    {nil, spreadOut, "pace", ignorePace},
	})
}

// attackedRule names the check that notices the attack's success, once the bug has broken the rule.
type attackedRule struct {
	liars  []int
	attack func(*world)
	check  string
	bug    func(*node)
}

func attackRules(t *testing.T, rules map[string]attackedRule) {
	for name, rule := range rules {
		t.Run(name, func(t *testing.T) {
			play(t, settledWorld(1, rule.liars...), rule.attack)
			w := settledWorld(1, rule.liars...)
			w.meddle = rule.bug
			if failed := attempt(w, rule.attack); !strings.HasPrefix(string(failed), rule.check+":") {
				t.Errorf("without the rule, the %s check did not notice: %q", rule.check, failed)
			}
		})
	}
}

// oneTimeout also allows for the wait for an input, and for the next leader's first block.
const oneTimeout = leastTimeout + 55*time.Millisecond

func ignorePace(n *node) { n.replica.config.Pace = unmeasured{} }

func adoptBlindly(n *node) {
	for _, c := range n.replica.pending {
		if c.kind == notarize {
			n.replica.adopt(c)
		}
	}
}

func adoptWithoutAncestors(n *node) {
	for _, c := range n.replica.pending {
		if c.kind == notarize && n.log.Has(c.hash) {
			n.replica.adopt(c)
		}
	}
}

// cutPower restarts every validator with only what it had synced.
func (w *world) cutPower() {
	for _, n := range w.nodes {
		n.kill()
		n.disk.losePower(nil)
	}
	w.startAll()
}

// offer has the leader, who lies, propose a new block on a parent. It returns the statement that would notarize it.
func (w *world) offer(slot uint64, parent statement, skipped *simplexpb.Certificate) statement {
	return w.offerPayload(w.junk(), slot, parent, skipped)
}

func (w *world) offerPayload(payload []byte, slot uint64, parent statement, skipped *simplexpb.Certificate) statement {
	block := &simplexpb.Block{Slot: slot, Height: parent.height + 1, Parent: parent.hash[:], Payload: payload}
	for _, n := range w.seats[1:] {
		w.tell(w.seats[0], n, &simplexpb.Message{Proposal: block, Notarized: w.certify(said{0, parent}), Skipped: skipped})
	}
	w.run(3 * w.delay)
	return statement{kind: notarize, slot: slot, height: block.Height, hash: hashBlock(block)}
}

// offerTwiceAcrossAPowerCut has the leader propose one block before everyone loses power, and another in the same slot
// afterwards. A slot that is entered by a certificate of skips comes with no sync, unless the validator makes one.
func offerTwiceAcrossAPowerCut(afterSkip bool) func(*world) {
	return func(w *world) {
		r := w.seats[1].replica
		parent, skipped := r.notarized.statement, (*simplexpb.Certificate)(nil)
		w.seats[0].retire()
		if afterSkip {
			for _, n := range w.seats[1:] {
				n.take(func(r *Replica) { r.skipWanted = r.slot() })
			}
			w.run(3 * w.delay)
			skipped = r.skipped.proof
		}
		slot := r.slot()
		w.offer(slot, parent, skipped)
		w.filter = func(_, _ *node, m *Message) *Message {
			if m.Skip != nil && m.Echo == 0 && m.Nudge == nil {
				return nil
			}
			return m
		}
		w.cutPower()
		w.run(10 * w.delay)
		w.offer(slot, parent, skipped)
		w.heal()
		w.order()
	}
}

// notarizeALostBlock has the liars keep a notarization to themselves until a power cut has taken its block from
// everyone. They then show it, or that of a descendant whose own block survives, and fall silent.
func notarizeALostBlock(descendants int) func(*world) {
	return func(w *world) {
		w.seats[0].retire()
		w.seats[1].retire()
		r := w.seats[2].replica
		lost := w.offer(r.slot(), r.notarized.statement, nil)
		w.cutPower()
		if descendants > 0 {
			// The validators skip the slot that they had reserved, and then vote for a child of its block.
			w.await("the next slot", func() bool {
				return !slices.ContainsFunc(w.seats[2:], func(n *node) bool { return n.replica.slot() <= lost.slot })
			})
			bug := w.meddle
			w.meddle = nil
			lost = w.offer(lost.slot+1, lost, nil)
			w.meddle = bug
		}
		for _, n := range w.seats[2:] {
			w.tell(w.seats[0], n, &simplexpb.Message{Notarized: w.certify(said{0, lost})})
		}
		w.order()
	}
}

func ignorePending(n *node) {
	n.replica.rejoin.horizon = min(n.replica.rejoin.horizon, n.replica.slot()+1)
}

// hideBlocksFromAStarter wipes a validator that has voted in several slots that are notarized and not final. Its peers
// show it the last notarization, and the blocks reach it only later. The leader then offers it a second block. Skips take
// that slot past those in which every starter abstains.
func hideBlocksFromAStarter(w *world, skips int) {
	starter, hidden, slot := w.seats[1], false, uint64(0)
	w.filter = func(_, to *node, m *Message) *Message {
		if slot != 0 && m.Notarize.GetStatement().GetSlot() == slot { // Distant seats would notarize it among themselves.
			m = &Message{proto.CloneOf(m.Message), m.hash}
			m.Notarize = nil
		}
		if m.Finalize != nil || hidden && to == starter && (m.Fetched != nil || m.Proposal != nil) {
			echo := m.Echo
			m = without(m, withheld{finalizations: true, proposals: hidden && to == starter})
			m.Echo, m.Finalized = echo, w.seats[2].replica.finalized.proof
		}
		return m
	}
	for range leadWindow {
		w.submit(w.seats[0])
		w.run(5 * w.delay)
	}
	w.seats[0].retire()
	for _, n := range w.seats {
		n.gap = time.Duration(skips) * w.delay // The skips take this long, which must not end the term.
	}
	var skipped *simplexpb.Certificate
	for range skips {
		skipped = w.skipBy(1, 2, 3, 4, 5, 6)
	}
	slot = starter.replica.slot()
	parent := starter.replica.notarized.statement
	w.offer(slot, parent, skipped)
	w.forget(starter)
	starter.kill()
	starter.disk, starter.checkpoint, hidden = newDisk(), w.seats[2].state, true
	starter.start()
	w.run(5 * w.delay)
	hidden = false
	w.run(2 * fetchGrace)
	w.offer(slot, parent, skipped)
	w.heal()
	w.order()
}

// keepOneSlotOpen puts a settled world in the format before open slots.
func (w *world) keepOneSlotOpen() {
	w.format = limits.SharedFormat
	for _, n := range w.seats {
		n.kill()
	}
	w.startAll()
	for range 4 {
		w.order()
	}
	w.run(time.Second)
}

// hideCertificates has the leader send certificates only with a proposal, or when it is nudged.
func hideCertificates(w *world) {
	w.filter = func(from, _ *node, m *Message) *Message {
		if from.liar && m.Proposal == nil && m.Echo == 0 {
			return nil
		}
		return m
	}
	const samples = 100
	var waited time.Duration
	for range samples {
		start := w.now
		w.order()
		waited += w.now - start
	}
	if term := w.seats[3].replica.term; term != 0 || waited > leastTimeout+samples*5*w.delay {
		violate("pace: %d blocks took %v and %d changes of leader", samples, waited, term)
	}
}

// killLeaderMidBlock kills the leader when it has proposed a block and has yet to see a vote.
func killLeaderMidBlock(w *world) {
	w.run(copyFor)
	w.submit(w.nodes...)
	w.run(w.delay / 2)
	w.seats[0].kill()
	w.load()
	if pause := w.timeToBlock(w.seats[3]); pause > oneTimeout {
		violate("pace: the ledger paused for %v", pause)
	}
}

// starveEveryone makes every machine so slow that each step waits, as their applications have noticed.
func starveEveryone(w *world) {
	for _, n := range w.nodes {
		n.slowness, n.gap = 600*time.Millisecond, 150*time.Millisecond
	}
	w.jitter = 60 * time.Millisecond
	w.every(500*time.Millisecond, func() { w.submit(w.nodes...) })
	if w.run(time.Minute); w.seats[3].replica.term != 0 {
		violate("pace: the leader changed %d times", w.seats[3].replica.term)
	}
}

func spreadOut(w *world) {
	w.delay = 10 * time.Millisecond
	w.run(copyFor)
	start := w.now
	if w.order(); w.now-start != 3*w.delay {
		violate("pace: a block took %v", w.now-start)
	}
}

// proposeOnAnUnnotarizedParent has the leader propose early on a block that it shows nobody, whose slot is then skipped.
func proposeOnAnUnnotarizedParent(w *world) {
	w.seats[0].retire()
	r := w.seats[1].replica
	hidden := &simplexpb.Block{Slot: r.slot(), Height: r.notarized.height + 1, Parent: r.notarized.hash[:], Payload: w.junk()}
	hash := hashBlock(hidden)
	w.blocks[hash] = hidden
	child := &simplexpb.Block{Slot: hidden.Slot + 1, Height: hidden.Height + 1, Parent: hash[:], Payload: w.junk()}
	for _, n := range w.seats[1:] {
		w.tell(w.seats[0], n, &simplexpb.Message{Proposal: child})
		n.take(func(r *Replica) { r.skipWanted = r.slot() })
	}
	w.order()
}

func TestDistantLeaderMakesABlockInEveryDelay(t *testing.T) {
	t.Run("one open slot", func(t *testing.T) { expectABlockInEveryDelay(t, (*world).keepOneSlotOpen) })
	t.Run("several", func(t *testing.T) { expectABlockInEveryDelay(t, (*world).deepen) })
}

func expectABlockInEveryDelay(t *testing.T, prepare func(*world)) {
	play(t, settledWorld(1), func(w *world) {
		prepare(w)
		w.delay = 40 * time.Millisecond
		w.load()
		w.run(time.Second)
		n := w.seats[3]
		height := n.state.height
		if w.run(100 * w.delay); n.state.height-height < 99 || n.replica.term != 0 {
			t.Errorf("100 delays brought %d blocks and %d changes of leader", n.state.height-height, n.replica.term)
		}
	})
}

func TestBusyDistantLeaderProposesNothingEarlyWhereOneSlotIsOpen(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.keepOneSlotOpen()
		w.delay = 40 * time.Millisecond
		w.seats[0].gap = w.delay
		w.filter = func(_, _ *node, m *Message) *Message {
			if m.Proposal != nil && isEarly(m) {
				violate("pace: slot %d was proposed early", m.Proposal.Slot)
			}
			return m
		}
		w.load()
		w.run(time.Second)
	})
}

func TestTwoLiarsCannotLengthenTheTimeoutByTheirPings(t *testing.T) {
	w := settledWorld(1, 0, 1)
	r := w.seats[3].replica
	before := r.timeout()
	if w.latePings = true; r.timeout() != before {
		t.Errorf("the timeout went from %v to %v", before, r.timeout())
	}
}

func TestLeaderThatDiesAtAnyMomentCostsOneTimeout(t *testing.T) {
	for events := range 80 {
		play(t, settledWorld(1), func(w *world) {
			w.run(copyFor)
			w.load()
			for range events {
				w.runOne()
			}
			w.seats[0].kill()
			if pause := w.timeToBlock(w.seats[3]); pause > oneTimeout {
				t.Errorf("killed after %d events, it paused the ledger for %v", events, pause)
			}
		})
	}
}

func TestWholeLedgerRestartsWithoutATimeout(t *testing.T) {
	play(t, settledWorld(1), func(w *world) {
		w.cutPower()
		start := w.now
		if w.order(); w.now-start > leastTimeout/2 || w.seats[3].replica.term != 0 {
			t.Errorf("the first block took %v, in term %d", w.now-start, w.seats[3].replica.term)
		}
	})
}
