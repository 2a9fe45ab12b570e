package recovery

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Unbarred returns an entry of wire.Cut.Barred for each call that a receipt shows rejected in a block which the rebuilt ledger
// lacks, or that one of some rival cuts bars. It leaves out those that a draft, which may be nil, or an earlier cut has.
func (r *Rebuilt) Unbarred(shown, rivals []*wire.Certificate, receipts []*wire.Receipt, draft *wire.Cut) (entries [][]byte) {
	chain, _ := r.lineage.longest(shown)
	sets, barred := slices.Clone(r.lineage.sets[:1]), cut.BarredCalls(draft)
	var all ends
	for _, handover := range chain {
		end, _ := anchor.Decode(handover.Header) // It has been followed.
		all, sets, barred = append(all, end), append(sets, end.Next), append(barred, cut.BarredCalls(end.Cut)...)
	}
	var wanted []cut.Call
	for _, rival := range rivals {
		if end, err := anchor.Decode(rival.GetHeader()); err == nil && end.Next != nil {
			sets, wanted = append(sets, end.Next), append(wanted, cut.BarredCalls(end.Cut)...)
		}
	}
	for _, receipt := range receipts {
		for _, outcome := range r.lostRejections(all[:len(r.lineage.handovers)], sets, receipt) {
			wanted = append(wanted, entryOf(outcome))
		}
	}
	seen := map[cut.Call]bool{}
	for _, call := range barred {
		seen[call] = true
	}
	for _, call := range wanted {
		if !seen[call] {
			entries, seen[call] = append(entries, call[:]), true
		}
	}
	return entries
}

// entryOf leaves the id of a withdrawn call free, since anyone can make up a draft that names another member as its submitter.
func entryOf(rejection *wire.Outcome) cut.Call {
	if rejection.Fault.GetCode() == request.Withdrawn || len(rejection.Signers) == 0 {
		return cut.CallOf(rejection.Id, rejection.Intent)
	}
	return cut.RejectionOf(rejection.Signers[0], rejection.Id, rejection.Intent)
}

// sharedWith returns a height up to which the rebuilt ledger has a header's history. It believes no validators that had retired
// by the last block, except about blocks that a cut has lost, or that follow its rival.
func (r *Rebuilt) sharedWith(own ends, header anchor.Header) uint64 {
	switch kept, lost := own.giveUp(header); {
	case own.passBy(header):
		return 0
	case lost:
		return kept
	case header.Epoch < r.Reached().Epoch:
		return math.MaxUint64
	}
	return r.Reached().Height
}

func (r *Rebuilt) lostRejections(own ends, sets []*wire.ValidatorSet, receipt *wire.Receipt) []*wire.Outcome {
	leaf := new(wire.Leaf)
	header, err := anchor.Decode(receipt.GetCertificate().GetHeader())
	if err != nil || untrusted.Unmarshal(receipt.GetProof().GetLeaf(), leaf) != nil {
		return nil
	}
	shared := r.sharedWith(own, header)
	outcomes := slices.DeleteFunc(append(leaf.GetAnswer().GetOutcomes(), leaf.GetOutcome()), func(o *wire.Outcome) bool {
		return o.GetStatus() != wire.Status_STATUS_REJECTED || o.DryRun || len(o.Intent) == 0 || o.Height <= shared
	})
	certifies := func(set *wire.ValidatorSet) bool {
		_, err := certify.Open(r.lineage.verifier, r.Ledger.Consortium, set, receipt.Certificate)
		return err == nil
	}
	if len(outcomes) == 0 || !merkle.Verify(header.LeafRoot, receipt.Proof) || !slices.ContainsFunc(sets, certifies) {
		return nil
	}
	return outcomes
}
