package hold

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/tree"
)

// Owner is one tree's holds and waits.
type Owner struct {
	tree.Age
	// Account is charged for its holds. It is nil for a tree rooted here, which nobody else can strand.
	Account *Account
	// Votes counts the votes that this ledger has cast for the tree.
	Votes uint32
	// RootCuts counts its root's cuts that this ledger had accepted when the tree came.
	RootCuts uint32
	// Private is for a dry run: it sees its own writes, but is in nobody's way, and waits in no queue.
	Private bool
	// JoinedMs is when the tree came to this ledger, by the active clock.
	JoinedMs int64

	holds []*Hold
	// index is built once there are too many holds to search.
	index      map[Target]*Hold
	scanned    bool
	waiters    []*Waiter
	firstHolds [6]*Hold
}

const searchLimit = 16

// Holds returns the tree's holds in the order that it took them.
func (o *Owner) Holds() []*Hold { return o.holds }

// Waiters returns the tree's waits in the order that they began.
func (o *Owner) Waiters() []*Waiter { return o.waiters }

// Has reports whether the tree has a hold on exactly this target.
func (o *Owner) Has(target Target) bool { return o.find(target) != nil }

// IsHeld reports whether any tree but a dry run holds exactly this target, or waits for it.
func (t *Table) IsHeld(target Target) bool { return t.entries(target).Get(target.Key) != nil }

func (o *Owner) find(target Target) *Hold {
	if o.index != nil {
		return o.index[target]
	}
	for _, h := range o.holds {
		if h.entry.Target == target {
			return h
		}
	}
	return nil
}

func (o *Owner) add(h *Hold) {
	if o.holds == nil {
		o.holds = o.firstHolds[:0]
	}
	o.holds = append(o.holds, h)
	o.scanned = o.scanned || h.entry.Prefix
	switch {
	case o.index != nil:
		o.index[h.entry.Target] = h
	case len(o.holds) > searchLimit:
		o.index = map[Target]*Hold{}
		for _, each := range o.holds {
			o.index[each.entry.Target] = each
		}
	}
}

// ordered reports whether every conflicting touch of the target by this same tree is certain to come before this one.
func (t *Table) ordered(o *Owner, at tree.Position, target Target, own *Hold, u use) bool {
	if !o.scanned && !target.Prefix {
		return own == nil || own.precedes(at, target.Key, u.mode)
	}
	t.Work += len(o.holds)
	return !slices.ContainsFunc(o.holds, func(h *Hold) bool {
		return h.entry.overlaps(target) && h.Key() > u.after && !h.precedes(at, target.Key, u.mode)
	})
}

// Hold is one tree's hold on one target.
type Hold struct {
	SinceMs int64

	owner *Owner
	entry *entry
	slot  int // in entry.holders
	modes Mode
	kind  Kind

	change
	// earlier is the change as it stood at the votes that were followed by another.
	earlier []change
	edits   []edit
	// The lowest and highest that the running sum has been.
	low, high       int64
	debits, credits flow
	// The rest of a balance's state is explained in rivals.go.
	spareLow, spareHigh int64
	stretches           []stretch
	firstStretch        [1]stretch

	touches    []touch
	firstTouch [1]touch
}

// use is what a segment does with a target, which may be less than its lock allows.
type use struct {
	mode Mode
	// after is set by a scan that reads only the keys after it.
	after string
}

// touch is the latest use of a hold, in one mode, by one segment.
type touch struct {
	tree.Step
	use
}

// Kind is what a hold counts as.
type Kind uint8

// The kinds of hold.
const (
	SharedLock Kind = iota
	ExclusiveLock
	Insert
	Reservation
)

func (k Kind) String() string {
	return [...]string{"shared", "exclusive", "insert", "reservation"}[k]
}

func (e *entry) kind(modes Mode) Kind {
	switch {
	case modes&Exclusive != 0 && e.committed == nil:
		return Insert
	case modes&Exclusive != 0:
		return ExclusiveLock
	case modes&Reserved != 0:
		return Reservation
	}
	return SharedLock
}

// Kind is the strongest way in which the target is held.
func (h *Hold) Kind() Kind { return h.kind }

// Key is the key or prefix that is held.
func (h *Hold) Key() string { return h.entry.Key }

// Target is what is held.
func (h *Hold) Target() Target { return h.entry.Target }

// Net is the change that the tree has reserved on a balance.
func (h *Hold) Net() int64 { return h.net }

// TouchedBy reports whether the segment at a path has used the hold.
func (h *Hold) TouchedBy(path string) bool {
	return slices.ContainsFunc(h.touches, func(t touch) bool { return t.Path == path })
}

// value is the key as its holder sees it.
func (h *Hold) value() Value { return h.appliedTo(h.entry.committed) }

// base is the key as a tree sees it, before its reservations.
func (e *entry) base(own *Hold) Value {
	if own != nil {
		return own.over(e.committed)
	}
	return e.committed
}

func (t *Table) setModes(h *Hold, modes Mode) {
	e := h.entry
	e.shared += modes.count(Shared) - h.modes.count(Shared)
	e.exclusive += modes.count(Exclusive) - h.modes.count(Exclusive)
	e.reserved += modes.count(Reserved) - h.modes.count(Reserved)
	e.countAppend(h.owner, modes.count(Reserved)-h.modes.count(Reserved))
	h.owner.Account.count(h.kind, -1)
	h.modes, h.kind = modes, e.kind(modes)
	h.owner.Account.count(h.kind, 1)
	if !h.owner.Private {
		t.index(e)
	}
}

func (h *Hold) touch(step tree.Step, u use) {
	for i := len(h.touches) - 1; i >= 0; i-- {
		if old := &h.touches[i]; old.mode == u.mode && old.Path == step.Path {
			old.Step, old.after = step, min(old.after, u.after)
			return
		}
	}
	h.touches = append(h.touches, touch{step, u})
}

func (h *Hold) precedes(at tree.Position, key string, mode Mode) bool {
	for _, earlier := range h.touches {
		if earlier.mode&mode.conflicts() != 0 && key > earlier.after && !at.Follows(earlier.Step) {
			return false
		}
	}
	return true
}
