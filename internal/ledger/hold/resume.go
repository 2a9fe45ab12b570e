package hold

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/tree"
)

// A loop reads its prefix in pieces, and where they end must not matter. Its first piece has ordered it with the rest of the tree
// for all the keys to come. That leaves only the calls which it has started since. A later piece sees the changes of those that
// it has awaited, and passes over the others' whether they have been made yet or not.
//
// Reading the whole prefix before any call is simpler, but a loop that stops early would pay for all of it.

// edit is what a key was before one step of a segment changed it. Only a tree that has scanned keeps these.
type edit struct {
	tree.Step
	before change
}

func (h *Hold) noteEdit(step tree.Step) {
	if last := len(h.edits) - 1; last < 0 || h.edits[last].Step != step {
		h.edits = append(h.edits, edit{step, h.change})
	}
}

// resumes reports whether a scan of the held prefix goes on from an earlier one of the same segment.
func (h *Hold) resumes(at tree.Position, after string) bool {
	return h != nil && slices.ContainsFunc(h.touches, func(t touch) bool {
		return t.Path == at.Path && t.after != "" && t.after < after // A touch from before format 6 has no key.
	})
}

// changeAt returns what the steps that a position follows have done to a key. Writes are all in order, but a change to a balance
// need not follow another. It fails if those that are followed fit only with the help of the others.
func (h *Hold) changeAt(at tree.Position) (seen change, fits bool) {
	first := slices.IndexFunc(h.edits, func(e edit) bool { return !at.Follows(e.Step) })
	if first < 0 {
		return h.change, true
	}
	seen, next := h.edits[first].before, h.net
	for _, e := range slices.Backward(h.edits[first:]) {
		if at.Follows(e.Step) {
			seen.net += next - e.before.net
		}
		next = e.before.net
	}
	assumed := h.low == 0 && h.high == 0
	return seen, seen.net == 0 || assumed || seen.over(h.entry.committed).Amount()+seen.net >= 0
}
