package replica

import (
	"math"
	"math/bits"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// schemer speaks for the liars, beside whatever their own replicas say. It hears every message, reads the honest
// validators' minds, and signs anything. Unlike a twin, it is not bound by the protocol's code.
type schemer struct {
	*world
	liars []*node
	// forgiving worlds shun nobody for long, so that more lies are tried on each replica.
	forgiving bool
}

// scheme tells one lie to some of the honest validators.
func (s *schemer) scheme() {
	mark := pick(s.world, s.nodes)
	if mark.liar || !mark.running() {
		return
	}
	r := mark.replica
	lie := pick(s.world, []func(*Replica) *simplexpb.Message{s.propose, s.propose, s.vote, s.vote, s.reveal, s.pester})
	m, everyone := lie(r), s.chance(2)
	for _, n := range s.nodes {
		if n.liar || !n.running() || n != mark && !everyone && s.chance(2) {
			continue
		}
		for _, liar := range s.liars {
			m.Epoch, m.Wish = max(m.Epoch, r.number), pick(s.world, []uint64{0, r.term, r.term, r.term + 1, math.MaxUint64})
			s.tell(liar, n, m)
			if s.forgiving {
				liar.forgive()
			}
		}
	}
}

// tell sends a message in a liar's name, and signs its votes.
func (w *world) tell(liar, to *node, m *simplexpb.Message) {
	for _, vote := range []*simplexpb.Vote{m.Notarize, m.Finalize, m.Skip} {
		if vote != nil {
			vote.Signature = signature(liar.key[:], Digest(consortium, "ledger", vote.Statement))
		}
	}
	w.tellAsIs(liar, to, m)
}

func (w *world) tellAsIs(liar, to *node, m *simplexpb.Message) {
	m.Version = limits.OrderVersion
	encoded, err := proto.Marshal(m)
	if err != nil {
		panic(err)
	}
	if decoded, err := Decode(encoded); err == nil {
		w.overhear(decoded)
		w.carry(liar, to.key, decoded)
	}
}

// propose offers a block for the mark's slot on any recent parent, with the best evidence that there is, or none.
func (s *schemer) propose(r *Replica) *simplexpb.Message {
	block := &simplexpb.Block{Epoch: r.number, Slot: r.slot() + uint64(s.random.IntN(5)/4), Height: r.base + 1, Payload: s.junk()}
	m := &simplexpb.Message{Proposal: block, Notarized: s.recent(r.number, notarize), Skipped: s.recent(r.number, skip)}
	if parent := m.Notarized.GetStatement(); parent != nil {
		block.Parent, block.Height = parent.Hash, parent.Height+1+uint64(s.random.IntN(20)/19)
	}
	if s.chance(4) {
		since := m.Notarized.GetStatement().GetSlot()
		m.Skipped = s.certify(said{r.number, statement{kind: skip, slot: block.Slot - 1, since: since}})
	}
	if parent := r.offers[r.Leader()]; parent.Block != nil && s.chance(4) { // An early proposal has no evidence.
		block.Slot, block.Height, block.Parent = parent.Slot+1, parent.Height+1, parent.hash[:]
		m.Notarized, m.Skipped = nil, nil
	}
	if last := r.signed[notarize].GetStatement(); last != nil && r.slotsAhead() > 0 && s.chance(2) { // It is for a vote ahead.
		block.Slot, block.Height, block.Parent = last.Slot+1+uint64(s.random.IntN(10)/9), last.Height+1, last.Hash
		m.Notarized, m.Skipped = nil, nil
	}
	hash := hashBlock(block)
	m.Notarize = &simplexpb.Vote{Statement: wireOf(said{r.number, statement{notarize, block.Slot, block.Height, 0, hash}})}
	return m
}

// vote backs all that the mark has lately voted for, and its opposite.
func (s *schemer) vote(r *Replica) *simplexpb.Message {
	m := new(simplexpb.Message)
	if last := r.signed[notarize]; last != nil && s.chance(2) {
		m.Notarize = &simplexpb.Vote{Statement: last.Statement}
	}
	if n := r.notarized.statement; s.chance(2) && n.slot > 0 {
		n.kind = finalize
		m.Finalize = &simplexpb.Vote{Statement: wireOf(said{r.number, n})}
	}
	if s.chance(2) {
		m.Skip = &simplexpb.Vote{Statement: wireOf(said{r.number, statement{kind: skip, slot: r.slot(), since: r.notarized.slot}})}
	}
	return m
}

// reveal shows certificates that the honest validators may not know of, or one that too few have signed.
func (s *schemer) reveal(r *Replica) *simplexpb.Message {
	if last := r.signed[notarize]; last != nil && s.chance(3) {
		forged := statementOf(last.Statement)
		forged.kind = finalize
		return &simplexpb.Message{Finalized: s.certify(said{r.number, forged})}
	}
	epoch := r.number - uint64(s.random.IntN(int(r.number)+1)*s.random.IntN(2))
	return &simplexpb.Message{
		Notarized: s.recent(epoch, notarize), Finalized: s.recent(epoch, finalize), Skipped: s.recent(epoch, skip),
	}
}

// pester lies about everything that is not signed.
func (s *schemer) pester(r *Replica) *simplexpb.Message {
	far := pick(s.world, []uint64{0, 1, r.slot(), r.tip, math.MaxUint64})
	return &simplexpb.Message{
		Epoch: r.number + uint64(s.random.IntN(2)), Abstaining: s.chance(2), Echo: r.config.Nonce,
		Nudge:    &simplexpb.Nudge{Due: far, WantsProposal: true},
		Fetch:    &simplexpb.Fetch{From: far, GapHeight: s.random.Uint64N(r.tip + 2)},
		Fetched:  &simplexpb.Block{Epoch: r.number, Slot: r.slot(), Height: r.tip + 1, Payload: s.junk()},
		FetchEnd: &simplexpb.FetchEnd{Epoch: r.number, From: r.tip + 1, Gone: true},
	}
}

// recent returns one of the last few certificates of a kind that the liars can make.
func (s *schemer) recent(epoch uint64, kind simplexpb.Kind) *simplexpb.Certificate {
	statements := s.certifiedIn(epoch)[kind]
	if back := max(s.random.IntN(6)-2, 0); back < len(statements) {
		return s.certify(said{epoch, statements[len(statements)-1-back]})
	}
	return nil
}

// certify makes a certificate from the votes that were sent and the liars' own. If they are too few, it pads it with
// signatures that are not valid.
func (w *world) certify(s said) *simplexpb.Certificate {
	proof := &simplexpb.Certificate{Statement: wireOf(s)}
	willing := w.signers[s] | w.liarSeats(s.epoch)
	padding := w.sets[s.epoch].Quorum() - bits.OnesCount32(willing)
	for seat, validator := range w.sets[s.epoch].Validators {
		digest := Digest(consortium, "ledger", proof.Statement)
		if willing&(1<<seat) == 0 {
			if padding--; padding < 0 {
				continue
			}
			digest[0]++
		}
		if bits.OnesCount32(proof.Signers) < w.sets[s.epoch].Quorum() {
			proof.Signers |= 1 << seat
			proof.Signatures = append(proof.Signatures, signature(validator.NodeKey, digest)...)
		}
	}
	return proof
}

func wireOf(s said) *simplexpb.Statement {
	encoded := &simplexpb.Statement{Kind: s.kind, Epoch: s.epoch, Slot: s.slot, Height: s.height, Since: s.since}
	if s.kind != skip {
		encoded.Hash = s.hash[:]
	}
	return encoded
}
