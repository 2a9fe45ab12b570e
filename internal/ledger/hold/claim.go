package hold

import (
	"fmt"
	"math"

	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/warm"
)

// A method that runs ahead of its turn, beside others, may not change the table. It claims its holds instead, and goes on only if
// the table would grant them as it stands. When its turn comes, the claims are judged again, and then asked for in the usual way.
//
// Admits may turn down claims that the table would grant, which costs only time. The reverse would be a bug, and Grant panics.

// Claim is a request for a hold that has been taken for granted.
type Claim struct {
	Key    string
	Amount int64

	at      tree.Position
	mode    Mode
	written bool
	value   Value
	// weighed is set if a change to a balance is to be weighed against its rivals.
	weighed bool
	// entry is the one that the key had, if any. It may have been used again since.
	entry *entry
}

// Claimed is one tree's claims, in order.
type Claimed []Claim

// A tree's claims are compared with each other, so they must be few. The sum of so many amounts cannot overflow.
const (
	mostClaims    = 64
	largestAmount = math.MaxInt64 / (4 * mostClaims)
)

// Claims stands in for a table that nobody is changing. It serves one tree at a time, and any number may share the table.
type Claims struct {
	Table *Table
	// Get reads a committed value that a method will see, and Glance one that only the table will.
	Get, Glance func(key string) []byte

	// The present tree's claims begin at first.
	all     []Claim
	first   int
	awaited []uint64
}

// Reset forgets every claim.
func (c *Claims) Reset() {
	clear(c.all)
	c.all, c.awaited, c.first = c.all[:0], c.awaited[:0], 0
}

// Begin turns to another tree.
func (c *Claims) Begin() { c.first = len(c.all) }

// Made returns the claims since Begin. They last until Reset.
func (c *Claims) Made() Claimed { return c.all[c.first:] }

// Read is as for a Table. Here and below, any verdict but Granted says only that the method must run in its turn.
func (c *Claims) Read(owner *Owner, at tree.Position, key string, mode Mode) (Value, Verdict) {
	value := Value(c.Get(key))
	if own := owner.find(Target{Key: key}); own != nil && own.written {
		value = own.provisional
	}
	for _, earlier := range c.Made() {
		if earlier.written && earlier.Key == key {
			value = earlier.value
		}
	}
	return value, c.add(owner, Claim{Key: key, at: at, mode: mode})
}

// Write is as for a Table.
func (c *Claims) Write(owner *Owner, at tree.Position, key string, value Value) Verdict {
	return c.add(owner, Claim{Key: key, at: at, mode: Exclusive, written: true, value: value})
}

// AddInAnyOrder is as for a Table.
func (c *Claims) AddInAnyOrder(owner *Owner, at tree.Position, key string, amount int64) Verdict {
	return c.add(owner, Claim{Key: key, at: at, mode: Reserved, Amount: amount})
}

// AddBesideRivals is as for a Table, but takes no change that has had a turn.
func (c *Claims) AddBesideRivals(owner *Owner, at tree.Position, key string, amount int64, order Order) Verdict {
	if order != Free {
		return Unclaimed
	}
	return c.add(owner, Claim{Key: key, at: at, mode: Reserved, Amount: amount, weighed: true})
}

func (c *Claims) add(owner *Owner, claim Claim) Verdict {
	c.awaited = append(c.awaited, claim.at.Above...) // The call that they belong to may not last.
	claim.at.Above, claim.entry = c.awaited[len(c.awaited)-len(claim.at.Above):], c.Table.keys.Get(claim.Key)
	c.all = append(c.all, claim)
	if len(c.Made()) > mostClaims || !c.Table.admitsLast(owner, c.Made(), c.Glance) {
		return Unclaimed
	}
	return Granted
}

// Admits reports whether all of a tree's claims are sure to be granted. The quota is that of its root, if that is another ledger.
func (t *Table) Admits(owner *Owner, quota *Quota, claims []Claim) bool {
	if quota != nil && (!quota.HasRoom(Locks, len(claims), t.Caps) || !quota.HasRoom(Others, len(claims), t.Caps)) {
		return false
	}
	for i := range claims {
		if !t.admitsLast(owner, claims[:i+1], t.store.Get) {
			return false
		}
	}
	return true
}

// admitsLast judges a claim as if those before it had been granted. It changes nothing.
func (t *Table) admitsLast(owner *Owner, claims []Claim, get func(string) []byte) bool {
	c, earlier := &claims[len(claims)-1], claims[:len(claims)-1]
	if owner.Private || owner.scanned || t.hasPrefixOf(c.Key) || magnitude(c.Amount) > largestAmount {
		return false
	}
	total, repeated := c.Amount, false
	for i := range earlier {
		other := &earlier[i]
		if other.Key != c.Key {
			continue
		}
		if other.mode&c.mode.conflicts() != 0 && !c.at.Follows(other.at.Step) {
			return false
		}
		if other.Amount < 0 == (c.Amount < 0) {
			total += other.Amount
		}
		repeated = repeated || other.mode == c.mode
	}
	own := owner.find(Target{Key: c.Key})
	if own != nil && !own.precedes(c.at, c.Key, c.mode) {
		return false
	}
	if repeated && c.mode != Reserved { // The rest depends on the key and the mode, and not on the claim's place in its tree.
		return true
	}
	e := t.keys.Get(c.Key)
	if e == nil {
		e = &entry{committed: get(c.Key)}
	}
	switch {
	case e.base(own).IsBalance() != (c.mode == Reserved):
		return false
	case own != nil && len(own.stretches) > mostClaims:
		return false
	case (own == nil || own.modes&c.mode == 0) && e.blocks(owner, own, c.mode):
		return false
	}
	return c.mode != Reserved || e.coversAll(own, total)
}

// coversAll reports whether a balance covers a change together with all of a tree's earlier ones in the same direction, with no
// help from those in the other. That is at least what AddInAnyOrder or AddBesideRivals asks for.
func (e *entry) coversAll(own *Hold, change int64) bool {
	least, most, before := e.base(own).Amount()+e.low, e.base(own).Amount()+e.high, uint64(0)
	if own != nil {
		least, most, before = least-own.low, most-own.high, max(own.flowOf(change).total, own.unmatched(change))
		if change < 0 {
			before = max(before, magnitude(own.low))
		} else {
			before = max(before, magnitude(own.high))
		}
	}
	if change < 0 {
		return before <= largestAmount && least >= int64(before)-change
	}
	return before <= largestAmount && most <= math.MaxInt64-int64(before)-change
}

// unmatched is the most that the weighed changes in the direction of an amount can take in any order.
func (h *Hold) unmatched(amount int64) uint64 {
	var sum int64
	for i := range h.stretches {
		side, _ := h.stretches[i].sides(amount)
		sum = plus(sum, side.unmatched)
	}
	return uint64(sum)
}

func (t *Table) hasPrefixOf(key string) bool {
	for end := 1; t.prefixes.Len() > 0 && end <= len(key); end++ {
		if t.prefixLengths[end] > 0 && t.prefixes.Get(key[:end]) != nil {
			return true
		}
	}
	return false
}

// Reserves reports whether the claim is for a change to a balance.
func (c *Claim) Reserves() bool { return c.mode == Reserved }

// MostWork bounds what granting a claim can add to Work: loading its record, looking for prefixes, and going over its touches
// and its stretches. It may find as many stretches as it had, and one for each claim.
func (c *Claim) MostWork() int {
	work := len(c.Key)*(1+len(c.Key)/hashedBytes) + limits.Segments
	if c.mode != Reserved { // The record may have grown since a blind write was claimed.
		work += (1 + limits.ValueBytes) / loadedBytes
	}
	if c.weighed {
		work += 2 * mostClaims / stretchesPerWork
	}
	return work
}

// Grant takes the hold of a claim that has been admitted.
func (c *Claim) Grant(t *Table, owner *Owner) {
	var verdict Verdict
	before := t.Work
	switch {
	case c.weighed:
		verdict = t.AddBesideRivals(owner, c.at, c.Key, c.Amount, Free)
	case c.mode == Reserved:
		verdict = t.AddInAnyOrder(owner, c.at, c.Key, c.Amount)
	case c.written:
		verdict = t.Write(owner, c.at, c.Key, c.value)
	default:
		_, verdict = t.Read(owner, c.at, c.Key, c.mode)
	}
	if verdict != Granted || t.Work-before > c.MostWork() {
		panic(fmt.Sprintf("a claim on %s was admitted, and got the verdict %d for %d steps", c.Key, verdict, t.Work-before))
	}
}

// WarmEntries fetches into the processor's cache the entries that the claims' keys had.
func (claims Claimed) WarmEntries() {
	for i := range claims {
		if e := claims[i].entry; e != nil {
			warm.Record(e)
		}
	}
}

// WarmSlots follows it, and fetches the rest of what granting them will touch.
func (claims Claimed) WarmSlots(t *Table) {
	for i := range claims {
		t.keys.Warm(claims[i].Key)
		if e := claims[i].entry; e != nil {
			warm.String(e.Key)
			warm.List(e.holders[max(len(e.holders)-1, 0):])
		}
	}
}
