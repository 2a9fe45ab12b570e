package hold

import (
	"math"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
)

// The order in which a tree's branches reach a balance can matter only if two of them debit it side by side, so that one may
// take what the other needs. It still cannot matter if the balance covers all of the tree's debits with the help of none of
// its credits. The same holds for credits and the top of the range. AddInAnyOrder grants a change only while it can tell that
// much. This is the rule of format 5, and rivals.go has the present one.

// flow is all of a tree's changes to a balance in one direction.
type flow struct {
	// total stops at the first number that no balance could take.
	total uint64
	last  tree.Step
	// parallel is set once a change has not followed the one before it.
	parallel bool
}

func (f flow) with(at tree.Position, size uint64) flow {
	const tooMuch = math.MaxInt64 + 1
	return flow{f.total + min(size, tooMuch-f.total), at.Step, f.parallel || f.total > 0 && !at.Follows(f.last)}
}

func (h *Hold) flowOf(amount int64) *flow {
	if amount < 0 {
		return &h.debits
	}
	return &h.credits
}

func magnitude(amount int64) uint64 {
	if amount < 0 {
		return -uint64(amount)
	}
	return uint64(amount)
}

// AddInAnyOrder is Add, but answers Competing if another order of the tree's branches might not have come as far.
func (t *Table) AddInAnyOrder(owner *Owner, at tree.Position, key string, amount int64) Verdict {
	e, own := t.find(owner, Target{Key: key})
	if amount == 0 || !e.base(own).IsBalance() {
		return t.add(owner, at, e, own, amount)
	}
	var sum flow
	if own != nil {
		sum = *own.flowOf(amount)
	}
	sum = sum.with(at, magnitude(amount))
	needed, possible := amount, true
	if sum.parallel {
		needed, possible = own.roomFor(amount, sum.total)
	}
	if !possible {
		return Competing
	}
	h, verdict := t.acquire(owner, at, e, own, Reserved, needed)
	switch {
	case verdict == Granted:
		h.move(amount, needed)
		*h.flowOf(amount) = sum
	case sum.parallel && (verdict == Insufficient || verdict == Overflow):
		return Competing
	}
	return verdict
}

// roomFor returns the change that would take the running sum to the total of all changes in the direction of an amount. It is
// never less than the amount, since the total lacks what Add has granted.
func (h *Hold) roomFor(amount int64, total uint64) (change int64, possible bool) {
	switch all := int64(total); {
	case total > math.MaxInt64:
		return 0, false
	case amount < 0:
		return min(amount, -all-h.net), h.net <= math.MaxInt64-all
	default:
		return max(amount, all-h.net), h.net >= all-math.MaxInt64
	}
}

func (f flow) saved() *ledgerpb.Flow {
	if f.total == 0 {
		return nil
	}
	return &ledgerpb.Flow{Total: f.total, Path: []byte(f.last.Path), Started: uint32(f.last.Started), Parallel: f.parallel}
}

func restoreFlow(saved *ledgerpb.Flow) flow {
	return flow{saved.GetTotal(), tree.Step{Path: string(saved.GetPath()), Started: int(saved.GetStarted())}, saved.GetParallel()}
}
