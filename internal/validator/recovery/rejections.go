package recovery

import (
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Unbarred returns an entry of wire.Cut.Barred for each call that a receipt shows rejected after the last block. It leaves out
// those that a draft, which may be nil, or a cut among some handovers has.
func (r *Rebuilt) Unbarred(shown []*wire.Certificate, receipts []*wire.Receipt, draft *wire.Cut) (entries [][]byte) {
	chain, _ := r.lineage.longest(shown)
	sets, barred := slices.Clone(r.lineage.sets), cut.BarredCalls(draft)
	for _, handover := range chain[len(r.lineage.handovers):] {
		end, _ := anchor.Decode(handover.Header) // It has been followed.
		sets, barred = append(sets, end.Next), append(barred, cut.BarredCalls(end.Cut)...)
	}
	seen := map[cut.Call]bool{}
	for _, call := range barred {
		seen[call] = true
	}
	for _, receipt := range receipts {
		for _, outcome := range r.lostRejections(sets, receipt) {
			if call := cut.CallOf(outcome.Id, outcome.Intent); !seen[call] {
				entries, seen[call] = append(entries, call[:]), true
			}
		}
	}
	return entries
}

// lostRejections believes no validators that had retired by the last block.
func (r *Rebuilt) lostRejections(sets []*wire.ValidatorSet, receipt *wire.Receipt) []*wire.Outcome {
	leaf := new(wire.Leaf)
	if untrusted.Unmarshal(receipt.GetProof().GetLeaf(), leaf) != nil {
		return nil
	}
	outcomes := slices.DeleteFunc(append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()), func(o *wire.Outcome) bool {
		return o.GetStatus() != wire.Status_STATUS_REJECTED || o.DryRun || len(o.Intent) == 0 || o.Height <= r.Reached().Height
	})
	header, err := certify.ParseHeader(r.Ledger.Consortium, r.name(), receipt.GetCertificate().GetHeader())
	if len(outcomes) == 0 || err != nil || header.Epoch >= uint64(len(sets)) || header.Epoch < r.Reached().Epoch {
		return nil
	}
	_, err = certify.Open(r.lineage.verifier, r.Ledger.Consortium, sets[header.Epoch], receipt.Certificate)
	if err != nil || !merkle.Verify(header.LeafRoot, receipt.Proof) {
		return nil
	}
	return outcomes
}
