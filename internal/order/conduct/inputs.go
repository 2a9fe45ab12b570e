package conduct

import (
	"slices"

	"harbourline.example/calltree/internal/ledger"
)

// Inputs is what a block brought.
type Inputs struct {
	Forged bool
	// Fresh counts the calls that started a tree, the batches that came next in their streams, and the queries and
	// decrees. Stale counts the other calls and batches.
	Fresh, Stale int
	// Parties counts the submitters and the other ledgers that it has inputs from, but no further than matters.
	Parties int
}

// Count compares an executed block with the ledger before it.
func Count(block *ledger.Block, before *ledger.View, result *ledger.Result) Inputs {
	in := Inputs{Forged: block.Forged}
	if result.Skipped {
		return in
	}
	offered := len(block.Calls)
	for _, delivery := range block.Deliveries {
		offered += len(delivery.GetBatches())
	}
	taken := result.Started
	for name, peer := range before.Peers {
		if batches := result.View.Peers[name].Received - peer.Received; batches > 0 {
			taken += int(batches)
			in.Parties++
		}
	}
	in.Fresh, in.Stale = taken+len(block.Queries)+len(block.Decrees), offered-taken

	submitters := make([]string, 0, crowd)
	for _, call := range block.Calls {
		if len(submitters) < crowd && !slices.Contains(submitters, call.Signers[0]) {
			submitters = append(submitters, call.Signers[0])
		}
	}
	in.Parties += len(submitters)
	return in
}
