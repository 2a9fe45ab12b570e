package hold

import "harbourline.example/calltree/internal/ledger/tree"

// Bytes returns the memory that the root's trees are charged for.
func (q *Quota) Bytes() int { return q.used[Bytes] }

// StaysLight reports whether, with more bytes, the account has no more than each, and all such accounts of its root no more than
// all.
func (a *Account) StaysLight(more, each, all int) bool {
	if a.used[Bytes]+more > each {
		return false
	}
	for _, other := range a.quota.accounts {
		if other.used[Bytes] <= each {
			more += other.used[Bytes]
		}
	}
	return more <= all
}

// BytesOfEdit returns the size of the earlier write that the tree will note if it locks a key at a step. In memory the note
// shares that value, but a checkpoint has a copy for each.
func (o *Owner) BytesOfEdit(key string, step tree.Step) int {
	if !o.scanned {
		return 0
	}
	h := o.find(Target{Key: key})
	if h == nil || len(h.edits) > 0 && h.edits[len(h.edits)-1].Step == step {
		return 0
	}
	return len(h.provisional)
}
