package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/fate"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Only the root can judge a certificate of a block that its cut has lost. It has every set of validators that it has ever had,
// while a peer forgets those as it accepts the cut. And only the root knows whether it has let another holder abort the tree.

// certificateSteps is what making or checking a certificate's proof costs.
const certificateSteps = 10 * signatureSteps

// hasCertified reports whether this ledger's validators have certified the commit of a tree with some proof.
func (l *settlements) hasCertified(serial uint64, proof []byte, certified *ledgerpb.Certified) bool {
	voucher, receipt := new(wire.Voucher), new(wire.Receipt)
	switch {
	case untrusted.Unmarshal(certified.Voucher, voucher) != nil || untrusted.Unmarshal(certified.Receipt, receipt) != nil:
		return false
	case voucher.Statement != nil:
		return l.hasStated(fate.Question(l.name, l.name, serial, certified.LeaseEnd), proof, voucher.Statement)
	case voucher.Head != nil:
		return bytes.Equal(stream.VouchedProof(voucher, serial), proof) && l.hasEmitted(voucher.Head)
	}
	// An outcome does not name its tree's serial, but a proof counts the votes of one tree alone.
	hasProof := func(o *wire.Outcome) bool { return bytes.Equal(o.Nonce, proof) }
	return slices.ContainsFunc(fate.CommitsIn(receipt.Proof.GetLeaf()), hasProof) && l.hasEmitted(receipt)
}

func (l *settlements) hasStated(question *wire.FateRequest, proof []byte, statement *wire.FateStatement) bool {
	word, err := fate.Answer(statement)
	set := l.cutSignersOf(statement.Certificate)
	if err != nil || set == nil || statement.Ledger != l.name || !fate.ShowsCommit(word) || !bytes.Equal(word.CommitProof, proof) {
		return false
	}
	statement.Handovers = nil
	return fate.Exchange{Consortium: l.config.Consortium, Question: question}.Check(l.config.Verifier, statement, set) == nil
}

func (l *settlements) hasEmitted(receipt *wire.Receipt) bool {
	set := l.cutSignersOf(receipt.Certificate)
	if set == nil {
		return false
	}
	header, err := certify.Open(l.config.Verifier, l.config.Consortium, set, receipt.Certificate)
	return err == nil && merkle.Verify(header.LeafRoot, receipt.Proof)
}

// cutSignersOf returns this ledger's validators in the epoch that a certificate names. It is nil unless a cut has gone back into
// that epoch or past it, since no other has lost a block.
func (l *settlements) cutSignersOf(certificate *wire.Certificate) *wire.ValidatorSet {
	header, err := certify.ParseHeader(l.config.Consortium, l.name, certificate.GetHeader())
	handovers := l.charter.Handovers
	if err != nil || header.Epoch >= uint64(len(handovers)) {
		return nil
	}
	var ends []anchor.Header
	for _, handover := range handovers[header.Epoch:] {
		ends = append(ends, anchor.Header{Header: decodeStored(handover.Header, &wire.Header{})})
	}
	switch {
	case anchor.End(ends, 0).Cut == nil:
		return nil
	case header.Epoch == 0:
		return l.config.Ledger.Validators
	}
	return decodeStored(handovers[header.Epoch-1].Header, &wire.Header{}).Next
}
