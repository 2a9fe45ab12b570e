package ledger

import (
	"errors"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// hearing checks the evidence of one settlement, so that package fate is given only facts that other ledgers have certified.
// The tag in the root's proof is no such fact, since every validator here can compute it. It only says how many votes count.
type hearing struct {
	fate.Facts
	ledger *settlements
	tree   *presence
	// shown is what the ledger keeps if the settlement is enacted.
	shown []shownBlock
	// voucher is what it can then pass on.
	voucher []byte
	// receipt shows the call's result, so it is shown only to the root, if a cut loses the commit.
	receipt []byte
}

// shownBlock is a peer's certificate that has been checked, with the handovers that lead to it.
type shownBlock struct {
	peer        *peer
	handovers   []*wire.Certificate
	certificate *wire.Certificate
	// token is that of a fence or a guess which the peer has stated, or 0.
	token uint64
}

func (l *settlements) newHearing(p *presence) *hearing {
	return &hearing{Facts: fate.Facts{Ledger: l.name, Root: p.Tree.Root}, ledger: l, tree: p}
}

// settleOnEvidence ends a tree as a settlement says, or returns why its evidence does not justify that.
func (l *cuts) settleOnEvidence(p *presence, s *wire.Settlement) *wire.Fault {
	h := l.newHearing(p)
	h.considerCertified(h.Hear(l.name, l.describeDoubt(p, nil)))
	for _, encoded := range s.GetEvidence().GetStatements() {
		statement := new(wire.FateStatement)
		if untrusted.Unmarshal(encoded, statement) != nil || !h.takeStatement(statement) {
			return l.fault(contract.Invalid, reason.BadStatement, statement.Ledger)
		}
	}
	receipt, voucher := s.GetEvidence().GetReceipt(), s.GetEvidence().GetVoucher()
	if len(voucher) > 0 && !h.takeVoucher(voucher) || len(receipt) > 0 && !h.takeReceipt(receipt) {
		return l.fault(contract.Invalid, reason.BadReceipt)
	}
	if refusal := h.Judge(fate.Choice{Commit: s.Commit, Guess: s.Guess, Checked: s.GetEvidence().GetChecked()}); refusal != nil {
		return l.faultOf(contract.Invalid, refusal.Cause, refusal.Details)
	}
	for _, block := range h.shown {
		h.keep(block)
		if !s.Commit && l.has(rule.DepositsKept) {
			block.peer.fates.keepToken(block.token)
		}
	}
	if !s.Commit && h.Here.Voted && h.HasLostVote() {
		l.levellingWith(p.forest.root).nameLostPart(p)
		l.leave(p, 0)
		return nil
	}
	h.consider(h.Here.Claim)
	if !s.Commit {
		h.Proof, h.voucher, h.receipt = nil, nil, nil
		l.levellingWith(p.forest.root).overruleClaim(p)
	}
	f, leaseEnd := &p.forest.root.fates, p.Tree.LeaseEnd
	l.endSettled(p, s.Commit, h.Proof)
	if place, found := f.findSettled(s.Serial); found {
		settled := f.Settled[place]
		settled.Voucher = h.voucher
		if s.Commit && l.has(rule.LostCommitsCertified) {
			settled.Receipt, settled.LeaseEnd = h.receipt, leaseEnd
		}
	}
	return nil
}

func (h *hearing) counts(proof []byte) bool { return h.ledger.provedVotes(h.tree, proof) > 0 }

// consider takes a proof on a participant's word.
func (h *hearing) consider(proof []byte) {
	if h.Proof == nil && h.counts(proof) {
		h.Proof = proof
	}
}

// considerCertified takes a proof that the root has certified, and reports whether that is news. It replaces any other, which
// may have been made up to count other votes.
func (h *hearing) considerCertified(proof []byte) bool {
	h.consider(proof)
	if h.Certified || !h.ledger.has(rule.CommitsVouched) || !h.counts(proof) {
		return false
	}
	h.Proof, h.Certified = proof, true
	return true
}

// takeVoucher reports whether a voucher is sound.
func (h *hearing) takeVoucher(encoded []byte) bool {
	voucher := new(wire.Voucher)
	if len(encoded) > limits.VoucherBytes || untrusted.Unmarshal(encoded, voucher) != nil {
		return false
	}
	if voucher.Statement != nil {
		return voucher.Statement.Ledger == h.Root && h.takeStatement(voucher.Statement)
	}
	proof := stream.VouchedProof(voucher, h.tree.Tree.Serial)
	if proof == nil || !h.takeRootsLeaf(voucher.Head) {
		return false
	}
	if h.considerCertified(proof) {
		h.voucher = encode(voucher)
	}
	return true
}

// takeStatement reports whether a statement is sound. It passes over that of any expelled ledger but the root.
func (h *hearing) takeStatement(statement *wire.FateStatement) bool {
	config, t := h.ledger.config, h.tree.Tree
	from := h.ledger.streams[statement.Ledger]
	word, err := fate.Answer(statement)
	switch {
	case from == nil || err != nil || h.ledger.certifiesRival(from, statement.Certificate):
		return false
	case released.Check(max(h.ledger.format(), uint32(rule.FieldsOfFormat6)), statement.Answer, word) != nil:
		return false // The release of this ledger's format cannot read it.
	case from.Expelled && statement.Ledger != t.Root:
		return true
	case statement.Ledger == t.Root && from.hasLostAcceptance():
		return false
	case len(statement.Signatures) > 0 || !from.mayNotSign():
		question := fate.Question(statement.Ledger, t.Root, t.Serial, t.LeaseEnd)
		statement.Handovers = h.ledger.asReleased(statement.Handovers)
		if !h.ledger.reads(statement.Certificate) {
			return false
		}
		exchange := fate.Exchange{Consortium: config.Consortium, Question: question}
		if exchange.Check(config.Verifier, statement, from.Validators) != nil {
			return false
		}
		h.Kept = append(h.Kept, statement.Ledger)
		h.shown = append(h.shown, shownBlock{from, statement.Handovers, statement.Certificate, word.Token})
	}
	if proof := h.Hear(statement.Ledger, word); statement.Ledger != t.Root {
		h.consider(proof)
	} else if h.considerCertified(proof) {
		h.voucher = encode(&wire.Voucher{Statement: statement})
	}
	return true
}

// mayNotSign reports whether a peer is known to be in a format whose validators may be unable to sign a statement.
func (p *peer) mayNotSign() bool {
	return !p.Expelled && p.Format != 0 && !p.has(rule.SettlementsChecked)
}

// takeReceipt reports whether a receipt shows that the root committed the tree.
func (h *hearing) takeReceipt(encoded []byte) bool {
	t, receipt := h.tree.Tree, new(wire.Receipt)
	if untrusted.Unmarshal(encoded, receipt) != nil {
		return false
	}
	outcome := fate.Attempt{ID: t.Id, Signers: t.Signers, StartedMs: t.StartedMs}.CommitIn(receipt.Proof.GetLeaf())
	if outcome == nil || !h.takeRootsLeaf(receipt) {
		return false
	}
	if h.considerCertified(outcome.Nonce) {
		h.receipt = encode(&wire.Receipt{Certificate: receipt.Certificate, Proof: receipt.Proof})
	}
	return true
}

// takeRootsLeaf reports whether the root has certified a leaf that shows the commit.
func (h *hearing) takeRootsLeaf(receipt *wire.Receipt) bool {
	config, root := h.ledger.config, h.tree.forest.root
	header, err := certify.ParseHeader(config.Consortium, h.Root, receipt.Certificate.GetHeader())
	if err != nil || !h.ledger.reads(receipt.Certificate) || !merkle.Verify(header.LeafRoot, receipt.Proof) ||
		h.ledger.certifiesRival(root, receipt.Certificate) {
		return false
	}
	receipt.Handovers = h.ledger.asReleased(receipt.Handovers)
	set := h.signersOf(anchor.Header{Header: header, Encoded: receipt.Certificate.Header}, receipt)
	if set == nil || root.hasLostAcceptance() {
		return false
	}
	if _, err := certify.Open(config.Verifier, config.Consortium, set, receipt.Certificate); err != nil {
		return false
	}
	h.RootCommitted, h.shown = true, append(h.shown, shownBlock{root, receipt.Handovers, receipt.Certificate, 0})
	return true
}

// signersOf returns the root's validators that may vouch for a receipt, or nil.
//
// A root that is gone can give no anchor. So validators that have retired count without one, but only if they were in office
// after the tree began, and only for a block from before they left.
func (h *hearing) signersOf(header anchor.Header, receipt *wire.Receipt) *wire.ValidatorSet {
	config, root := h.ledger.config, h.tree.forest.root
	if header.Epoch >= root.Validators.Epoch {
		set, _ := certify.Follow(config.Verifier, config.Consortium, root.Validators, receipt.Handovers)
		return set
	}
	sets := []*wire.ValidatorSet{root.fates.Admitted}
	for _, founder := range config.Genesis.Ledgers {
		sets = append(sets, founder.Validators)
	}
	vouched := false
	for _, handover := range root.Handovers {
		end, _ := anchor.Decode(handover.Header) // This ledger has followed it.
		sets = append(sets, end.GetNext())
		if end.GetEpoch() == header.Epoch && end.GetTimeMs() >= h.tree.Tree.StartedMs {
			err := anchor.Check(end, header, receipt.Anchor)
			vouched = err == nil || errors.Is(err, anchor.ErrMissing)
		}
	}
	i := slices.IndexFunc(sets, func(set *wire.ValidatorSet) bool {
		return set.GetLedger() == root.Peer() && set.Epoch == header.Epoch
	})
	if !vouched || i < 0 {
		return nil
	}
	return sets[i]
}

// keep makes this ledger a witness of a peer's block, which a restore of that peer must then have.
func (h *hearing) keep(block shownBlock) {
	config, from := h.ledger.config, block.peer
	for _, handover := range block.handovers {
		next, _ := certify.Follow(config.Verifier, config.Consortium, from.Validators, []*wire.Certificate{handover})
		if next != from.Validators {
			from.keepHandover(handover, h.ledger.format())
			from.Validators = next
		}
	}
	if certify.Later(from.Latest, block.certificate) == block.certificate {
		from.Settled = certify.Later(from.Settled, block.certificate)
	}
}
