package ledger

import (
	"math/bits"

	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A log must replay to the headers that were certified, so every rule whose result has ever changed asks which format the
// ledger is in. That is one number in its state. It rises at the first block that three seats vouch for in a newer format,
// before anything in that block runs. A new ledger does nothing until three seats have read their clocks, so it is in its
// validators' format from its first real block.

// oldestFormat is the first whose rules this package has. Package migrate has those of format 1.
const oldestFormat = 2

func (l *Ledger) format() uint32 { return l.version }

// has reports whether the ledger follows a rule.
func (l *Ledger) has(r rule.Rule) bool { return r.In(l.version) }

// followFormat raises the format if a block shows that it is time to, and returns what is to be executed. A payload of
// any other format than the ledger's is foreign, and runs as an empty one.
func (l *Ledger) followFormat(block *Block) (_ *Block, foreign bool) {
	if block.Format > l.version && block.Vouched(l.charter.Validators) {
		if !l.has(rule.Postings) && l.clock.TimeMs > 0 {
			l.chain.PostingsFrom = l.chain.Height + 1
		}
		if !l.has(rule.OldContractsNoted) && rule.OldContractsNoted.In(block.Format) {
			l.noteOldContracts()
		}
		l.version = block.Format
		l.askAgain()
	}
	if block.Format == l.version {
		return block, false
	}
	return &Block{Hash: block.Hash}, block.Format != 0
}

// askAgain asks for every acknowledgement that is owed. A batch of format 1 is consumed unread, so the one that it carried
// may have been lost. Its sender would not give another, and would be taken for missing for ever.
func (l *Ledger) askAgain() {
	for _, p := range l.peers {
		if p.Silence(l.clock.ActiveMs) >= 0 {
			p.Ask()
		}
	}
}

// Vouched reports whether an honest validator has read its clock in the block's format. The payload's version alone is
// no proof: a lying leader could write any, and an older program certified such a block as an empty one.
func (b *Block) Vouched(validators *wire.ValidatorSet) bool {
	var seats uint
	for _, reading := range b.Readings {
		if seat := validators.Seat(reading.Signature.GetPublicKey()); seat >= 0 {
			seats |= 1 << seat
		}
	}
	return bits.OnesCount(seats) > validators.Faulty()
}
