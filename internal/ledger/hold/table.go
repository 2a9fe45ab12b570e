// Package hold keeps what undecided trees hold on one ledger: locks, reservations and provisional writes.
//
// Trees are serializable by strict two-phase locking in three modes. Shared holds go together, reservations go
// together, and nothing else does. So thousands of trees share one balance, and only a reader of its exact amount has
// to wait for them. A shared hold on a prefix stands for every key beneath it, present or not.
//
// Provisional writes stay in their holds. The store sees them only in Release, when the tree has committed.
//
// Waiters queue by age, so a waiter is kept back only by holders and by older waiters. Every cycle of waits, across
// any number of ledgers, therefore has an older tree waiting for a younger holder, and the ledger breaks it there.
//
// Nothing that the table returns depends on the order of a map or on how the table was rebuilt.
package hold

import (
	"slices"
	"strings"

	"github.com/google/btree"

	"harbourline.example/calltree/internal/ledger/flat"
	"harbourline.example/calltree/internal/ledger/reuse"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Store is committed state.
type Store interface {
	// Get returns nil if there is no such key.
	Get(key string) []byte
	Set(key string, value []byte)
	Delete(key string)
	// Scan yields, in order, the keys that begin with prefix and sort after the key after.
	Scan(prefix, after string, yield func(key string, value []byte) bool)
}

// Mode is a way to hold a key, or a set of them.
type Mode uint8

// The modes.
const (
	Shared Mode = 1 << iota
	Exclusive
	Reserved
)

// conflicts returns the modes that cannot be held beside m.
func (m Mode) conflicts() Mode {
	all := Shared | Exclusive | Reserved
	if m == Exclusive {
		return all
	}
	return all &^ m
}

// Target is a key, or every key that begins with it.
type Target struct {
	Key    string
	Prefix bool
}

func (t Target) overlaps(other Target) bool {
	return t == other || t.Prefix && strings.HasPrefix(other.Key, t.Key) || other.Prefix && strings.HasPrefix(t.Key, other.Key)
}

// Verdict answers a request for a hold.
type Verdict uint8

// The verdicts.
const (
	Granted      Verdict = iota
	Queued               // another tree is in the way
	Uncertain            // the funds depend on undecided trees; the request is queued, and blocks nobody
	Insufficient         // short however the undecided trees end
	Overflow             // too large however the undecided trees end
	Missing              // no such balance
	WrongKind            // a record where a balance is wanted, or the reverse
	Unordered            // another branch of the same tree has touched the key
	Undecided            // the answer to a dry run has long depended on how other trees end
	Capped               // the tree's root holds too much here
	TooLarge             // a scan found more than the tree has room for
	Competing            // the order in which the tree's branches reach the balance might decide how it ends
	Unclaimed            // only the table itself can answer
)

// entry is a target that some tree holds or waits for.
type entry struct {
	Target
	// committed is the key's value, or largeRecord.
	committed Value
	holders   []*Hold
	// How many holders have each mode.
	shared, exclusive, reserved int32
	stirred, indexed            bool
	// The sums of the holders' lowest and highest running sums.
	low, high int64
	// appends counts a log's reservations by their roots, and appenders by their accounts.
	appends   map[decider]int32
	appenders map[appender]int32
	// lines is nil if nobody waits.
	lines       *lines
	firstHolder [1]*Hold
}

// Table is every hold on one ledger.
type Table struct {
	// Caps is the most that the trees of one root may hold.
	Caps Amounts
	effort
	// TimeMs dates new holds, and ActiveMs new waits.
	TimeMs, ActiveMs int64
	// Post, if it is set, is told of each change that is committed to a balance, and returns the value to store.
	Post func(key string, before Value, amount int64) Value
	// Own is the same for each write to one of the ledger's own keys, which begin with #.
	Own func(key string, value Value) Value
	// Wrote, if it is set, is told of each value that is committed by a write, before it is stored. The old one may be shed.
	Wrote func(key string, before, after Value, logHead bool)
	// WarmRead and WarmWrite, if they are set, are told of keys that the store may soon be asked for, or be given.
	WarmRead, WarmWrite func(key string)

	store          Store
	keys, prefixes flat.Map[string, *entry]
	// obstacles is built by the first scan.
	obstacles *btree.BTreeG[*entry]
	// prefixLengths counts the prefixes of each length.
	prefixLengths [limits.KeyBytes + 1]int32
	wakeState
	// waiting has the trees that wait for a hold, by age.
	waiting *btree.BTreeG[*Owner]

	spareEntries reuse.Pool[entry]
	spareHolds   reuse.Pool[Hold]
	spareNodes   *btree.FreeListG[*Waiter]
}

// NewTable returns an empty table.
func NewTable(store Store) *Table {
	older := func(a, b *Owner) bool { return a.Compare(b.Age) < 0 }
	return &Table{
		store: store, waiting: btree.NewG(degree, older),
		spareNodes: btree.NewFreeListG[*Waiter](btree.DefaultFreeListSize),
	}
}

const degree = 16 // of the table's B-trees

// Recycle lets the holds that have ended be used again. Next must have returned nil since the last of them did.
func (t *Table) Recycle() {
	t.spareEntries.Recycle()
	t.spareHolds.Recycle()
}

func (t *Table) entries(target Target) *flat.Map[string, *entry] {
	if target.Prefix {
		return &t.prefixes
	}
	return &t.keys
}

func (t *Table) insert(e *entry) {
	t.entries(e.Target).Set(e.Key, e)
	if e.Prefix {
		t.prefixLengths[len(e.Key)]++
	}
}

func (t *Table) remove(e *entry) {
	t.entries(e.Target).Delete(e.Key)
	if e.Prefix {
		t.prefixLengths[len(e.Key)]--
	}
	t.spareEntries.Retire(e)
}

// find returns the target's entry, and the owner's hold on it if it has one. A new entry is not in the table until it
// is held or waited for. A private owner's never is.
func (t *Table) find(owner *Owner, target Target) (*entry, *Hold) {
	e, own := t.findWhole(owner, target)
	if own == nil {
		t.shed(owner, e)
	}
	return e, own
}

// findWhole is find, but a new entry has the whole of its record.
func (t *Table) findWhole(owner *Owner, target Target) (*entry, *Hold) {
	if own := owner.find(target); own != nil {
		return own.entry, own
	}
	if t.WarmRead != nil {
		t.WarmRead(target.Key)
	}
	if found := t.entries(target).Get(target.Key); found != nil && !owner.Private {
		return found, nil
	}
	fresh := t.spareEntries.New()
	fresh.Target, fresh.holders = target, fresh.firstHolder[:0]
	if !target.Prefix {
		fresh.committed = t.store.Get(target.Key)
		if len(fresh.committed) > keptBytes {
			t.count(len(fresh.committed) / loadedBytes)
		}
	}
	return fresh, nil
}

func (e *entry) unused() bool { return len(e.holders) == 0 && e.lines == nil }

// acquire grants a mode, or queues the request.
func (t *Table) acquire(owner *Owner, at tree.Position, e *entry, own *Hold, mode Mode, amount int64) (*Hold, Verdict) {
	return t.acquireFor(use{mode: mode}, owner, at, e, own, mode, amount)
}

// acquireFor is acquire for a use that may clash with fewer of the tree's other branches than the mode would.
func (t *Table) acquireFor(u use, owner *Owner, at tree.Position, e *entry, own *Hold, mode Mode, amount int64) (*Hold, Verdict) {
	if !rule.TouchesAreExact.In(t.Format) {
		u = use{mode: mode}
	}
	verdict := t.judge(owner, e, own, mode, amount)
	switch {
	case verdict == Queued || verdict == Uncertain:
		t.enqueue(e, &Waiter{
			Owner: owner, Path: at.Path, Mode: mode, Amount: amount, ForFunds: verdict == Uncertain, SinceMs: t.ActiveMs,
		})
		return nil, verdict
	case verdict != Granted:
		return nil, verdict
	case !t.ordered(owner, at, e.Target, own, u):
		return nil, Unordered
	case t.capped(owner, e, own, mode):
		return nil, Capped
	}
	return t.grant(owner, at, e, own, mode, u), Granted
}

func (t *Table) grant(owner *Owner, at tree.Position, e *entry, own *Hold, mode Mode, u use) *Hold {
	own = t.give(owner, e, own, mode)
	own.touch(at.Step, u)
	if owner.scanned && u.mode != Shared && rule.TouchesAreExact.In(t.Format) {
		own.noteEdit(at.Step)
	}
	t.count(len(own.touches) / touchesPerWork)
	return own
}

// give adds a mode to a tree's hold, which may be nil so far.
func (t *Table) give(owner *Owner, e *entry, own *Hold, mode Mode) *Hold {
	if own == nil {
		own = t.attach(owner, e, t.TimeMs)
	}
	had := own.modes
	t.setModes(own, had|mode)
	(logTurns{t}).shareTurn(owner, e, mode&^had)
	return own
}

// touchesPerWork is how many touches of a hold can be looked over for one step.
const touchesPerWork = 8

// judge says what other trees leave room for.
func (t *Table) judge(owner *Owner, e *entry, own *Hold, mode Mode, amount int64) Verdict {
	if owner.Private {
		return (dryRuns{t}).rehearse(owner, e, own, mode, amount)
	}
	if (own == nil || own.modes&mode == 0) && t.blocked(owner, e, own, mode) {
		return Queued
	}
	if mode == Reserved {
		return e.covers(own, amount)
	}
	return Granted
}

func (t *Table) blocked(owner *Owner, e *entry, own *Hold, mode Mode) bool {
	return t.lockedOut(owner, e, own, mode) || (logTurns{t}).goesByTurns(e, mode) && e.outOfTurn(owner, own)
}

// lockedOut reports whether a tree is kept back by a mode that conflicts, on the entry or on one that overlaps it.
func (t *Table) lockedOut(owner *Owner, e *entry, own *Hold, mode Mode) bool {
	if e.blocks(owner, own, mode) {
		return true
	}
	for other := range t.neighbours(e) {
		if other.blocks(owner, owner.find(other.Target), mode) {
			return true
		}
	}
	return false
}

// blocks reports whether this entry's holders or older waiters keep a tree from a mode. A tree that is a holder
// already does not queue, since the waiters are waiting for it.
func (e *entry) blocks(owner *Owner, own *Hold, mode Mode) bool {
	if e.othersModes(own)&mode.conflicts() != 0 {
		return true
	}
	return own == nil && e.lines != nil && e.lines.hasOlder(owner, mode.conflicts())
}

func (e *entry) othersModes(own *Hold) Mode {
	var mine, others Mode
	if own != nil {
		mine = own.modes
	}
	if e.shared > mine.count(Shared) {
		others |= Shared
	}
	if e.exclusive > mine.count(Exclusive) {
		others |= Exclusive
	}
	if e.reserved > mine.count(Reserved) {
		others |= Reserved
	}
	return others
}

func (m Mode) count(one Mode) int32 {
	if m&one != 0 {
		return 1
	}
	return 0
}

func (t *Table) attach(owner *Owner, e *entry, sinceMs int64) *Hold {
	if e.unused() && !owner.Private {
		t.insert(e)
	}
	h := t.spareHolds.New()
	h.owner, h.entry, h.slot, h.SinceMs, h.touches = owner, e, len(e.holders), sinceMs, h.firstTouch[:0]
	h.stretches = h.firstStretch[:0]
	e.holders = append(e.holders, h)
	owner.add(h)
	return h
}

func (t *Table) detach(h *Hold) {
	e := h.entry
	t.setModes(h, 0)
	e.low -= h.low
	e.high -= h.high
	last := len(e.holders) - 1
	e.holders[h.slot], e.holders[last].slot = e.holders[last], h.slot
	e.holders[last] = nil
	e.holders = e.holders[:last]
	t.spareHolds.Retire(h)
	if !h.owner.Private {
		t.changed(e)
	}
}

// Releasing a hold counts for releaseWork, and one more for each so many bytes of its key.
const (
	releaseWork   = 8
	comparedBytes = 64
)

// Release ends all of a tree's holds and waits. What it had written and reserved when it cast the last of the counted
// votes goes to the store, so counting none is an abort.
func (t *Table) Release(owner *Owner, counted uint32) {
	t.Cancel(owner)
	if len(owner.holds) > searchLimit { // Releasing a few holds is part of what any job pays for.
		t.count(releaseWork * len(owner.holds))
	}
	for _, h := range owner.holds {
		t.count(len(h.entry.Key) / comparedBytes)
		h.rollBack(counted)
		if h.written || h.net != 0 {
			t.apply(h)
		}
		t.detach(h)
	}
	owner.holds, owner.index = nil, nil
}

func (t *Table) apply(h *Hold) {
	e, value := h.entry, h.entry.base(h)
	if h.written && t.Wrote != nil {
		t.Wrote(e.Key, e.committed, value, false)
	}
	if h.net != 0 && t.Post != nil {
		value = t.Post(e.Key, value, h.net)
	} else {
		value = t.own(e.Key, h.value())
	}
	if value == nil {
		t.store.Delete(e.Key)
	} else {
		t.store.Set(e.Key, value)
	}
	if value.IsBalance() && !e.committed.IsBalance() {
		t.opened(e)
	}
	e.committed = value
	t.shed(h.owner, e)
}

// EndLease drops a tree's shared holds, and reports whether it had any. Its other holds wait for the decision, however late.
func (t *Table) EndLease(owner *Owner) (lapsed bool) {
	if owner.Private || !slices.ContainsFunc(owner.holds, func(h *Hold) bool { return h.modes&Shared != 0 }) {
		return false
	}
	holds := owner.holds
	owner.holds, owner.index = nil, nil
	for _, h := range holds {
		if h.modes == Shared {
			t.detach(h)
			continue
		}
		owner.add(h)
		if h.modes&Shared != 0 {
			t.setModes(h, h.modes&^Shared)
			t.changed(h.entry)
		}
	}
	return true
}
