package sim

import (
	"maps"
	"strconv"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/protocol/rule"
)

// checkChanges keeps a copy of the state from the change logs alone, as an auditor's mirror does.
func (n *node) checkChanges(result *ledger.Result) {
	if !rule.ChangeLogs.In(result.View.Format) {
		return
	}
	if n.mirrored == nil {
		n.mirrored = n.State()
		return
	}
	leaves := make([][]byte, len(result.Leaves))
	for i, leaf := range result.Leaves {
		leaves[i] = leaf.Bytes
	}
	block, err := changelog.Read(leaves)
	if err != nil {
		n.world.violate(Atomic, "%s: %v", n.Name, err)
		return
	}
	for _, piece := range block.Pieces {
		for _, r := range piece.Records {
			if n.mirrored[r.Key] != string(r.Old) {
				n.world.violate(Atomic, "%s logged that %s was %s, and it was %s", n.Name, r.Key, r.Old, n.mirrored[r.Key])
			}
			n.mirrored[r.Key] = string(r.New)
			if r.New == nil {
				delete(n.mirrored, r.Key)
			}
		}
		for _, posting := range piece.Postings {
			n.mirrored[posting.Key] = strconv.FormatUint(posting.Balance, 10)
		}
	}
	if len(block.Pieces) > 0 && !maps.Equal(n.mirrored, n.State()) {
		n.world.violate(Atomic, "%s holds %v, but its change logs make %v", n.Name, n.State(), n.mirrored)
	}
}
