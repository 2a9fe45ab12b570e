package hold

import (
	"math"

	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Balances take reservations instead of locks, by O'Neil's escrow method. For every balance,
//
//	0 <= committed + sum of the holders' lowest running sums
//	     committed + sum of the holders' highest running sums <= MaxInt64
//
// so whichever trees commit, and in whatever order, no step of any of them leaves the range. A change is granted if it
// keeps both lines true, and fails for good if it would be out of range however the other trees end. Between the two,
// it waits for them.
//
// Counting other trees' net changes is simpler, and wrong. A tree that debits 100 and credits it back nets to nothing,
// but needs the 100 to be there at its place in the serial order.
//
// A balance is never deleted, so that it exists can be known without a lock. That it does not exist is a shared lock.

// Add reserves a change to a balance.
func (t *Table) Add(owner *Owner, at tree.Position, key string, amount int64) Verdict {
	e, own := t.find(owner, Target{Key: key})
	return t.add(owner, at, e, own, amount)
}

func (t *Table) add(owner *Owner, at tree.Position, e *entry, own *Hold, amount int64) Verdict {
	if !e.base(own).IsBalance() {
		_, verdict := t.Amount(owner, at, e.Key)
		return verdict
	}
	h, verdict := t.acquire(owner, at, e, own, Reserved, amount)
	if verdict == Granted {
		h.move(amount, amount)
	}
	return verdict
}

// move adds to the running sum, and reserves room for a change that is at least as large.
func (h *Hold) move(amount, room int64) {
	h.begin()
	h.reserve(h.net+amount, min(h.low, h.net+room), max(h.high, h.net+room))
}

// Room returns the most that a balance may have for debits, or else for credits, however the undecided trees end. Only a change
// in the other direction raises it.
func (t *Table) Room(owner *Owner, key string, forDebits bool) uint64 {
	e, own := t.find(owner, Target{Key: key})
	if forDebits {
		return uint64(e.base(own).Amount() + e.high)
	}
	return uint64(math.MaxInt64 - (e.base(own).Amount() + e.low))
}

// RoomNeeded returns the least Room with which a change that is now out of range might fit.
func (o *Owner) RoomNeeded(key string, amount int64) uint64 {
	var net, low, high int64
	if own := o.find(Target{Key: key}); own != nil {
		net = own.net
		if !o.Private { // Room counts no dry run's changes.
			low, high = own.low, own.high
		}
	}
	if amount < 0 { // The sums may wrap, but their true values fit the result.
		return uint64(high - net - amount)
	}
	return uint64(net - low + amount)
}

// Amount returns a balance as the tree sees it, under a shared lock.
func (t *Table) Amount(owner *Owner, at tree.Position, key string) (int64, Verdict) {
	e, own := t.find(owner, Target{Key: key})
	unread := own != nil && own.modes == Reserved
	h, verdict := t.acquire(owner, at, e, own, Shared, 0)
	if verdict == Granted && unread {
		verdict = (dryRuns{t}).refresh(h)
	}
	if verdict != Granted {
		return 0, verdict
	}
	switch value := h.value(); {
	case value == nil:
		return 0, Missing
	case value.IsRecord():
		return 0, WrongKind
	default:
		return value.Amount(), Granted
	}
}

// Open provisionally creates a balance of zero, unless there is one.
func (t *Table) Open(owner *Owner, at tree.Position, key string) (created bool, _ Verdict) {
	e, own := t.find(owner, Target{Key: key})
	if e.committed.IsBalance() {
		return false, Granted
	}
	if e.base(own).IsBalance() && rule.TouchesAreExact.In(t.Format) { // The tree has opened it, which must have come first.
		if !own.precedes(at, key, Shared|Reserved) {
			return false, Unordered
		}
		return false, Granted
	}
	h, verdict := t.acquire(owner, at, e, own, Exclusive, 0)
	switch {
	case verdict != Granted || h.value().IsBalance():
		return false, verdict
	case h.value() != nil:
		return false, WrongKind
	}
	h.write(Balance(0))
	return true, Granted
}

func (h *Hold) reserve(net, low, high int64) {
	h.entry.low += low - h.low
	h.entry.high += high - h.high
	h.net, h.low, h.high = net, low, high
}

// bounds returns the least and the most that a tree could find in the balance. Its own changes are certain.
func (e *entry) bounds(own *Hold) (least, most int64) {
	base := e.base(own).Amount()
	least, most = base+e.low, base+e.high
	if own != nil {
		least += own.net - own.low
		most += own.net - own.high
	}
	return least, most
}

// covers judges a change by those bounds.
func (e *entry) covers(own *Hold, amount int64) Verdict {
	if !e.base(own).IsBalance() { // It is the head of a log.
		return Granted
	}
	switch least, most := e.bounds(own); {
	case most < least: // Only a dry run's credits, which others do not count, can overflow the sum.
		return Uncertain
	case amount < 0 && most+amount < 0:
		return Insufficient
	case amount > 0 && least > math.MaxInt64-amount:
		return Overflow
	case amount < 0 && least+amount < 0, amount > 0 && most > math.MaxInt64-amount:
		return Uncertain
	}
	return Granted
}
