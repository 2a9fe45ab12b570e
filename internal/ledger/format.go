package ledger

import (
	"math/bits"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A log must replay to the headers that were certified, so every rule whose result has ever changed asks which format the
// ledger is in. That is one number in its state. Up to format 4, it rises at the first block that three seats vouch for in a
// newer format, before anything in that block runs. A later format is in the ledger's genesis, or is enacted: see upgrade.go.

// oldestFormat is the first whose rules this package has. Package migrate has those of format 1.
const oldestFormat = 2

func (l *shared) format() uint32 { return l.version }

// has reports whether the ledger follows a rule.
func (l *shared) has(r rule.Rule) bool { return r.In(l.version) }

// has reports whether the peer has certified that it follows a rule. Only a ledger of format 5 or later takes note of that.
func (p *peer) has(r rule.Rule) bool { return r.In(p.Format) }

// isUnfit reports whether a peer is known to be in a format that must not run. Its own validators cannot keep a call out, since
// that comes in one stream with the decisions that it needs. A peer that switches tells every other at once.
func (l *peering) isUnfit(p *peer) bool {
	return l.has(rule.UnfitPeersRefused) && p.Format != 0 && !p.has(rule.FitToRun)
}

func (l *peering) mustSwitch(p *peer) *wire.Fault {
	fault := l.fault(contract.Unavailable, reason.MustSwitch, p.Peer())
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// PeersWithout names the registered ledgers that have not certified that they follow a rule, but for those that are expelled.
func (l *peering) PeersWithout(r rule.Rule) (names []string) {
	for _, p := range l.peers {
		if !p.Expelled && !p.has(r) {
			names = append(names, p.Peer())
		}
	}
	return names
}

// followFormat raises the format if a block shows that it is time to, and returns what is to be executed. A payload of
// any other format than the ledger's is foreign, and runs as an empty one.
func (l *Ledger) followFormat(block *Block) (_ *Block, foreign bool) {
	l.noteRights()
	if block.Format > l.version && block.Vouched(l.charter.Validators) {
		l.raiseFormat(block.Format)
		l.askAgain()
	}
	if block.Format == l.version {
		return block, false
	}
	return &Block{Hash: block.Hash}, block.Format != 0
}

// raiseFormat comes between two blocks.
func (l *Ledger) raiseFormat(format uint32) {
	if !l.has(rule.Postings) && l.clock.TimeMs > 0 {
		l.chain.PostingsFrom = l.chain.Height + 1
	}
	if !l.has(rule.OldContractsNoted) && rule.OldContractsNoted.In(format) {
		l.noteOldContracts()
	}
	l.version = format
}

// askAgain asks for every acknowledgement that is owed. A batch of format 1 is consumed unread, so the one that it carried
// may have been lost. Its sender would not give another, and would be taken for missing for ever.
func (l *peering) askAgain() {
	for _, p := range l.peers {
		if p.Silence(l.clock.ActiveMs) >= 0 {
			p.Ask()
		}
	}
}

// Vouched reports whether an honest validator has read its clock in the block's format, if that can raise it. The payload's
// version alone is no proof: a lying leader could write any, and an older program certified such a block as an empty one.
func (b *Block) Vouched(validators *wire.ValidatorSet) bool {
	var seats uint
	for _, reading := range b.Readings {
		if seat := validators.Seat(reading.Signature.GetPublicKey()); seat >= 0 {
			seats |= 1 << seat
		}
	}
	return !rule.EnactedFormats.In(b.Format) && bits.OnesCount(seats) > validators.Faulty()
}
