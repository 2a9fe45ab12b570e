package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A settled tree has left before its root's commit comes, so that commit is neither applied nor recorded in the usual way. And a
// cut of the participant can undo the settlement itself. Neither may change what the root says of the deal.

// recordSettled follows the root's commit of a settled tree.
func (l *peering) recordSettled(root *peer, settled *ledgerpb.Settled, proof []byte) {
	if settled.Tree == nil {
		return
	}
	commit := decodeStored(settled.Tree, &ledgerpb.Commit{})
	if settled.Commit {
		root.takenLog.add(commit.Counted, treeOfCommit(root.Peer(), commit), settled.Proof)
		return
	}
	commit.Proof = proof // A root that loses the commit finds the other participants in it.
	root.Open(0)
	root.sentLog.write(&ledgerpb.Record{Sequence: root.Filling(), Dropped: []*ledgerpb.Commit{commit}}, commit.Serial)
}

// reportAborted stands in for the acknowledgements that a restart throws away, since those said which commits were dropped.
func (v levelling) reportAborted() {
	var serials []uint64
	for _, settled := range v.fates.Settled {
		if !settled.Commit && v.l.has(rule.DropsOutlastCuts) && v.has(rule.DropsOutlastCuts) {
			serials = append(serials, settled.Serial)
		}
	}
	for some := range slices.Chunk(serials, finishedTogether) {
		v.say(&ledgerpb.Levelling{Aborted: some})
	}
}

func (v levelling) takeAborted(serials []uint64) {
	slices.Sort(serials)
	for _, owed := range v.owed {
		if _, found := slices.BinarySearch(serials, owed.Serial); found {
			v.noteDropped(&ledgerpb.Commit{Signers: []string{owed.Submitter}, Id: owed.Id})
		}
	}
}

// hasDropped reports whether this ledger has told a deal's parties that the peer will never apply it.
func (v levelling) hasDropped(commit *ledgerpb.Commit) bool {
	if !v.l.has(rule.DropsOutlastCuts) {
		return false
	}
	var outcome wire.Outcome
	v.l.noteApplied(idKey(commit.Signers[0], commit.Id), &outcome)
	return slices.Contains(outcome.DroppedBy, v.Peer())
}
