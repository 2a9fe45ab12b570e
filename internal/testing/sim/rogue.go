package sim

import (
	"cmp"
	"crypto/ed25519"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/mutator"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

const paddedBytes = mutator.PaddedBytes

// rogue is a ledger whose validators are all faulty. A real ledger runs inside it, so that most of what it says is
// nearly right and gets past the first checks. Each batch that this ledger seals is rewritten before it is signed, and
// others are made up. It knows only what healthy ledgers have sent it.
//
// In the end every healthy ledger expels it and settles its trees, and it falls silent.
type rogue struct {
	*node
	*world
	*mutator.Mutator
	// Of batches.
	mutatedPercent, trickPercent int
	tricks                       []trick
	// heard is the calls that it has been sent.
	heard  []*ledgerpb.Call
	silent bool
}

func newRogue(n *node) *rogue {
	w := n.world
	r := &rogue{node: n, world: w, mutatedPercent: pick(w, 0, 3, 10, 40), trickPercent: pick(w, 0, 10, 40, 90)}
	r.Mutator = mutator.New(w.Rand, w.tally, func() []string { return []string{n.Name, pick(w, w.nodes...).Name} })
	for _, each := range tricks {
		if w.chance(50) {
			r.tricks = append(r.tricks, each)
		}
	}
	for _, healthy := range w.nodes {
		n.links[healthy].tape, healthy.links[n].tape = newTape(), newTape()
	}
	for range pick(w, 0, 5, 30) {
		w.after(w.Int64N(w.loadMs+2000), r.speakUnasked)
	}
	r.scheduleExpulsion()
	return r
}

// transcribe copies a ledger's new batches to the tape of a link to or from the rogue.
func (r *rogue) transcribe(l *link) {
	for _, sealed := range l.from.Sent(l.to.Name)[l.tape.lastCopied():] {
		batch := &ledgerpb.Batch{}
		must(proto.Unmarshal(sealed.Bytes, batch))
		if l.from == r.node {
			r.Remember(batch)
			r.say(l, batch, sealed.Sequence)
			continue
		}
		r.hear(batch)
		batch.Acknowledged = r.links[l.from].tape.copied[batch.Acknowledged]
		l.tape.add(testbed.Encode(batch), sealed.Sequence)
	}
}

func (r *rogue) hear(batch *ledgerpb.Batch) {
	w := r.node.world
	r.Remember(batch)
	for _, call := range batch.Calls {
		w.learnTree(call)
		r.heard = append(r.heard, call)
		if len(r.tricks) > 0 && w.chance(r.trickPercent) {
			w.after(pick(w, 0, w.between(0, 3*w.latencyMs)), func() { r.playTrick(call) })
		}
	}
}

// say signs a batch, after whatever changes the rogue likes.
func (r *rogue) say(l *link, batch *ledgerpb.Batch, copied uint64) {
	w := r.node.world
	if w.chance(r.trickPercent) {
		r.decideAtWill(l.to, batch)
	}
	mutated := w.chance(r.mutatedPercent)
	if mutated && len(batch.Calls) > 0 && w.chance(10) { // It passes members' trees off as timers', whose keys nobody checks.
		call := batch.Calls[0]
		call.Tree = cmp.Or(proto.CloneOf(call.Tree), new(ledgerpb.Tree))
		call.Tree.Firing = new(wire.Firing)
		r.Mutate(call.Tree.Firing)
	}
	for more := mutated; more; more = w.chance(40) {
		r.Mutate(batch)
	}
	w.noteLies(l, batch)
	encoded := testbed.Encode(batch)
	if mutated && w.chance(3) {
		encoded = append(encoded, 0xff) // It cannot be decoded.
	}
	l.tape.add(encoded, copied)
}

// send makes up a batch that the ledger inside knows nothing of.
func (r *rogue) send(to *node, batch *ledgerpb.Batch) {
	if to == nil || to == r.node || r.silent {
		return
	}
	l := r.links[to]
	batch.Version = limits.Version
	r.say(l, proto.CloneOf(batch), l.tape.lastCopied())
	l.push()
}

func (r *rogue) speakUnasked() {
	w, batch := r.node.world, &ledgerpb.Batch{}
	to := pick(w, w.nodes...)
	switch {
	case w.chance(10):
		pick(w, r.links[to], to.links[r.node]).cutFor(w.faultMs())
	case w.chance(15):
		r.certifyAnything(r.links[to])
	case w.chance(40) && len(r.heard) > 0 && len(r.tricks) > 0:
		r.playTrick(pick(w, r.heard...))
	default:
		for range 1 + w.IntN(6) {
			r.Mutate(batch)
		}
		r.send(to, batch)
	}
}

// certifyAnything changes what surrounds the batches: the delivery, its header, or a handover to other validators.
func (r *rogue) certifyAnything(l *link) {
	w := r.node.world
	r.send(l.to, &ledgerpb.Batch{})
	if r.silent {
		return
	}
	delivery, header := proto.CloneOf(l.play(l.to.Received(r.Name)+1, l.sent())), &wire.Header{}
	must(proto.Unmarshal(delivery.Certificate.Header, header))
	if w.chance(50) {
		header.Next = proto.CloneOf(l.trusted())
		header.Next.Epoch++
	}
	if w.chance(3) {
		header.StateDigest = make([]byte, paddedBytes)
	}
	r.Mutate(pick[proto.Message](w, header, header, delivery))
	if header.Next != nil {
		delivery.Handovers = []*wire.Certificate{testbed.Certify(l.trusted(), testbed.QuorumOf(l.trusted()), testbed.Encode(header))}
	}
	if w.chance(70) {
		delivery.Certificate = testbed.Certify(l.trusted(), testbed.QuorumOf(l.trusted()), testbed.Encode(header))
	}
	l.to.offer(&wire.Payload{Deliveries: []*wire.Delivery{delivery}})
}

// verifier refuses the validators whose names or keys a real one would, since the rogue hands over to any.
type verifier struct{ testbed.Verifier }

func (verifier) Validator(v *wire.Validator) error {
	if len(v.GetBlsKey())+len(v.GetBlsPossession()) > 0 || len(v.GetNodeKey()) != ed25519.PublicKeySize {
		return errors.New("these are not stand-in keys")
	}
	return request.CheckName("validator", v.Name)
}

// scheduleExpulsion has each healthy ledger expel the rogue at a time of its own. The rogue talks for a while longer.
func (r *rogue) scheduleExpulsion() {
	w := r.node.world
	const spreadMs = 3000
	firstMs := pick(w, w.Int64N(w.loadMs), w.loadMs+w.Int64N(longestFaultMs), w.loadMs+w.Int64N(longestFaultMs))
	for _, n := range w.nodes {
		w.after(firstMs+w.Int64N(spreadMs), func() {
			n.decree(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: r.Name}})
		})
	}
	w.after(firstMs+2*spreadMs, func() { r.silent = true })
}

// settle decides, either way, one of the trees that an expelled root has left in doubt. Other ledgers' statements are invented
// to allow that, since a faulty root can split its own trees anyway. RunSettlement is about what justifies a settlement.
func (n *node) settle(holds []*wire.HoldDetail) {
	w := n.world
	i := slices.IndexFunc(holds, func(h *wire.HoldDetail) bool { return h.Root == w.rogue.Name })
	if i < 0 || n.expelledAt == nil || len(n.decrees) > 0 {
		return
	}
	settlement := &wire.Settlement{Root: holds[i].Root, Serial: holds[i].Serial, Commit: w.chance(50), Guess: true}
	clue, _ := request.FateTokens(n.Name, settlement.Serial)
	facts := fate.Facts{Ledger: n.Name, Root: settlement.Root, Here: n.Fate(&wire.FateRequest{Root: settlement.Root, Clue: clue})}
	if settlement.Commit && settlement.Serial%2 == 0 {
		settlement.Proof = n.proofOf(settlement.Serial)
	}
	n.statedIn = map[string]uint64{}
	if facts.Here.ChecksEvidence {
		settlement.Evidence = new(wire.SettlementEvidence)
		for _, name := range append(facts.Unheard(), facts.Root) {
			peer, word := n.View().Peers[name], &wire.FateResponse{Closed: true}
			if peer == nil { // The rogue has made the name up.
				n.decree(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: name}})
				continue
			}
			if name == facts.Root && settlement.Commit {
				word.Fate, word.CommitProof = wire.Fate_FATE_COMMITTED, settlement.Proof
			}
			statement := testbed.InventFate(peer.Validators, fate.Question(name, facts.Root, settlement.Serial, facts.Here.LeaseEnd), word)
			settlement.Evidence.Statements = append(settlement.Evidence.Statements, testbed.Encode(statement))
			n.statedIn[name] = peer.Validators.Epoch
		}
	}
	w.tally["settlements"]++
	n.unproved = settlement.Commit && facts.Here.Provable && settlement.Proof == nil
	n.unshown = settlement.Commit && settlement.Evidence == nil
	w.treeNamed(settlement.Root, settlement.Serial).show(n, settlement.Commit)
	n.decree(&wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: settlement}})
}

// refusesOldStatement reports whether a fault is about a statement whose signers' epoch the ledger has since seen end.
func (n *node) refusesOldStatement(fault *wire.Fault) bool {
	if fault.GetCause() != string(reason.BadStatement) {
		return false
	}
	epoch, stated := n.statedIn[fault.Details[0]]
	return stated && epoch < n.View().Peers[fault.Details[0]].Validators.Epoch
}

// proofOf returns the proof with which a root would commit all of a tree's votes here, or nil if there are none.
func (n *node) proofOf(serial uint64) []byte {
	for _, p := range n.saved().Presences {
		if p.Tree.Serial == serial && p.Tree.Root == n.world.rogue.Name && len(p.Secrets) > 0 {
			return request.CommitProof([]string{n.Name}, p.Secrets[len(p.Secrets)-1:])
		}
	}
	return nil
}
