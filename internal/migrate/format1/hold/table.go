// Package hold is the locks and reservations of format 1. It is frozen.
package hold

import (
	"cmp"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
)

type Store interface {
	Get(key string) []byte
	Set(key string, value []byte)
	Delete(key string)
	Scan(prefix, after string, yield func(key string, value []byte) bool)
}

type Mode uint8

const (
	Shared Mode = 1 << iota
	Exclusive
	Reserved
)

func (m Mode) conflicts() Mode {
	all := Shared | Exclusive | Reserved
	if m == Exclusive {
		return all
	}
	return all &^ m
}

type Target struct {
	Key    string
	Prefix bool
}

func (t Target) overlaps(other Target) bool {
	return t == other || t.Prefix && strings.HasPrefix(other.Key, t.Key) || other.Prefix && strings.HasPrefix(t.Key, other.Key)
}

type Verdict uint8

const (
	Granted      Verdict = iota
	Queued               // another tree is in the way
	Uncertain            // the funds depend on undecided trees; the request is queued, and blocks nobody
	Insufficient         // short however the undecided trees end
	Overflow             // too large however the undecided trees end
	Missing              // no such balance
	WrongKind            // a record where a balance is wanted, or the reverse
	Unordered            // another branch of the same tree has touched the key
	Undecided            // the answer to a dry run depends on how other trees end
	Capped               // the tree's root holds too much here
)

type entry struct {
	Target
	committed                   Value
	holders                     []*Hold
	shared, exclusive, reserved int
	low, high                   int64
	queue, uncertain            []*Waiter
	stirred                     bool
}

type Table struct {
	Caps             Quota
	TimeMs, ActiveMs int64

	store          Store
	keys, prefixes map[string]*entry
	stirred        []*entry
	candidates     []*Waiter
}

func NewTable(store Store) *Table {
	return &Table{store: store, keys: map[string]*entry{}, prefixes: map[string]*entry{}}
}

func (t *Table) entries(target Target) map[string]*entry {
	if target.Prefix {
		return t.prefixes
	}
	return t.keys
}

func (t *Table) find(owner *Owner, target Target) (*entry, *Hold) {
	if own := owner.find(target); own != nil {
		return own.entry, own
	}
	if found := t.entries(target)[target.Key]; found != nil && !owner.Private {
		return found, nil
	}
	fresh := &entry{Target: target}
	if !target.Prefix {
		fresh.committed = t.store.Get(target.Key)
	}
	return fresh, nil
}

func (e *entry) unused() bool { return len(e.holders)+len(e.queue)+len(e.uncertain) == 0 }

func (t *Table) neighbours(e *entry) []*entry {
	var found []*entry
	switch {
	case e.Prefix:
		for key, other := range t.keys {
			if strings.HasPrefix(key, e.Key) {
				found = append(found, other)
			}
		}
		slices.SortFunc(found, func(a, b *entry) int { return strings.Compare(a.Key, b.Key) })
	case len(t.prefixes) > 0:
		for end := range len(e.Key) {
			if other := t.prefixes[e.Key[:end+1]]; other != nil {
				found = append(found, other)
			}
		}
	}
	return found
}

func (t *Table) acquire(owner *Owner, at tree.Position, e *entry, own *Hold, mode Mode, amount int64) (*Hold, Verdict) {
	verdict := t.judge(owner, e, own, mode, amount)
	switch {
	case verdict == Queued || verdict == Uncertain:
		t.enqueue(e, &Waiter{
			Owner: owner, Path: at.Path, Mode: mode, Amount: amount, ForFunds: verdict == Uncertain, SinceMs: t.ActiveMs,
		})
		return nil, verdict
	case verdict != Granted:
		return nil, verdict
	case !owner.ordered(at, e.Target, own, mode):
		return nil, Unordered
	case t.capped(owner, e, own, mode):
		return nil, Capped
	}
	if own == nil {
		own = t.attach(owner, e, t.TimeMs)
	}
	own.setModes(own.modes | mode)
	own.touch(at.Step, mode)
	return own, Granted
}

func (t *Table) judge(owner *Owner, e *entry, own *Hold, mode Mode, amount int64) Verdict {
	if owner.Private {
		return t.rehearse(e, own, mode, amount)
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
	if e.blocks(owner, own, mode) {
		return true
	}
	for _, other := range t.neighbours(e) {
		if other.blocks(owner, owner.find(other.Target), mode) {
			return true
		}
	}
	return false
}

func (e *entry) blocks(owner *Owner, own *Hold, mode Mode) bool {
	if e.othersModes(own)&mode.conflicts() != 0 {
		return true
	}
	if own != nil {
		return false
	}
	for _, waiter := range e.queue {
		if waiter.Owner.Compare(owner.Age) >= 0 {
			break
		}
		if waiter.Mode&mode.conflicts() != 0 {
			return true
		}
	}
	return false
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

func (m Mode) count(one Mode) int {
	if m&one != 0 {
		return 1
	}
	return 0
}

func (t *Table) attach(owner *Owner, e *entry, sinceMs int64) *Hold {
	if e.unused() && !owner.Private {
		t.entries(e.Target)[e.Key] = e
	}
	h := &Hold{owner: owner, entry: e, slot: len(e.holders), SinceMs: sinceMs}
	h.touches = h.firstTouch[:0]
	e.holders = append(e.holders, h)
	owner.add(h)
	return h
}

func (t *Table) detach(h *Hold) {
	e := h.entry
	h.setModes(0)
	e.low -= h.low
	e.high -= h.high
	last := len(e.holders) - 1
	e.holders[h.slot], e.holders[last].slot = e.holders[last], h.slot
	e.holders[last] = nil
	e.holders = e.holders[:last]
	if !h.owner.Private {
		t.changed(e)
	}
}

func (t *Table) Release(owner *Owner, commit bool) {
	t.Cancel(owner)
	for _, h := range owner.holds {
		if commit && (h.written || h.net != 0) {
			t.apply(h)
		}
		t.detach(h)
	}
	owner.holds, owner.index = nil, nil
}

func (t *Table) apply(h *Hold) {
	h.entry.committed = h.value()
	if h.entry.committed == nil {
		t.store.Delete(h.entry.Key)
	} else {
		t.store.Set(h.entry.Key, h.entry.committed)
	}
}

func (t *Table) EndLease(owner *Owner) {
	holds := owner.holds
	owner.holds, owner.index = nil, nil
	for _, h := range holds {
		if h.modes == Shared {
			t.detach(h)
			continue
		}
		owner.add(h)
		if h.modes&Shared != 0 && !owner.Private {
			h.setModes(h.modes &^ Shared)
			t.changed(h.entry)
		}
	}
}

type Waiter struct {
	Owner    *Owner
	Path     string
	Mode     Mode
	Amount   int64
	ForFunds bool
	SinceMs  int64

	entry *entry // nil once the wait is over
}

func (w *Waiter) Key() string { return w.entry.Key }

func (w *Waiter) line() *[]*Waiter {
	if w.ForFunds {
		return &w.entry.uncertain
	}
	return &w.entry.queue
}

func (w *Waiter) place() int {
	place, _ := slices.BinarySearchFunc(*w.line(), w, func(a, b *Waiter) int {
		return cmp.Or(a.Owner.Compare(b.Owner.Age), cmp.Compare(a.Path, b.Path))
	})
	return place
}

func (t *Table) enqueue(e *entry, w *Waiter) {
	if e.unused() {
		t.entries(e.Target)[e.Key] = e
	}
	w.entry = e
	*w.line() = slices.Insert(*w.line(), w.place(), w)
	w.Owner.waiters = append(w.Owner.waiters, w)
}

func (t *Table) dequeue(w *Waiter) {
	e, line := w.entry, w.line()
	if place := w.place(); place == 0 {
		(*line)[0] = nil
		*line = (*line)[1:]
	} else {
		*line = slices.Delete(*line, place, place+1)
	}
	w.entry = nil
	w.Owner.waiters = slices.DeleteFunc(w.Owner.waiters, func(other *Waiter) bool { return other == w })
	t.changed(e)
}

func (t *Table) Cancel(owner *Owner) {
	for len(owner.waiters) > 0 {
		t.dequeue(owner.waiters[0])
	}
}

func (t *Table) changed(e *entry) {
	if e.unused() {
		delete(t.entries(e.Target), e.Key)
	}
	t.stir(e)
	for _, other := range t.neighbours(e) {
		t.stir(other)
	}
}

func (t *Table) stir(e *entry) {
	if !e.stirred && len(e.queue)+len(e.uncertain) > 0 {
		e.stirred = true
		t.stirred = append(t.stirred, e)
	}
}

func (t *Table) Next() *Waiter {
	for len(t.candidates)+len(t.stirred) > 0 {
		if len(t.candidates) == 0 {
			e := t.stirred[0]
			t.stirred, e.stirred = t.stirred[1:], false
			t.candidates = slices.Concat(e.uncertain, e.queue)
			continue
		}
		w := t.candidates[0]
		t.candidates = t.candidates[1:]
		if w.entry == nil {
			continue
		}
		verdict := t.judge(w.Owner, w.entry, w.Owner.find(w.entry.Target), w.Mode, w.Amount)
		if w.ForFunds && verdict != Uncertain || !w.ForFunds && verdict != Queued {
			t.dequeue(w)
			return w
		}
	}
	return nil
}

func (o *Owner) InTheWayOf(w *Waiter) *Hold {
	return o.holds[slices.IndexFunc(o.holds, func(h *Hold) bool {
		return h.entry.overlaps(w.entry.Target) && h.modes&w.Mode.conflicts() != 0
	})]
}

func (t *Table) Blockers(w *Waiter) []*Owner {
	var blockers []*Owner
	for _, e := range append(t.neighbours(w.entry), w.entry) {
		if e.othersModes(w.Owner.find(e.Target))&w.Mode.conflicts() == 0 {
			continue
		}
		for _, h := range e.holders {
			if h.owner != w.Owner && h.modes&w.Mode.conflicts() != 0 {
				blockers = append(blockers, h.owner)
			}
		}
	}
	slices.SortFunc(blockers, func(a, b *Owner) int { return a.Compare(b.Age) })
	return slices.Compact(blockers)
}

func (o *Owner) Save() (holds []*format1pb.Hold, waits []*format1pb.Wait) {
	for _, h := range o.holds {
		saved := &format1pb.Hold{
			Key: h.entry.Key, Prefix: h.entry.Prefix, Modes: uint32(h.modes), SinceMs: h.SinceMs,
			Written: h.written, Value: h.provisional, Net: h.net, Low: h.low, High: h.high,
		}
		if o.Private {
			saved.Seen = h.entry.committed
		}
		for _, t := range h.touches {
			saved.Touches = append(saved.Touches, &format1pb.Touch{Path: []byte(t.Path), Started: uint32(t.Started), Mode: uint32(t.mode)})
		}
		holds = append(holds, saved)
	}
	for _, w := range o.waiters {
		waits = append(waits, &format1pb.Wait{
			Key: w.entry.Key, Prefix: w.entry.Prefix, Path: []byte(w.Path), Mode: uint32(w.Mode),
			Amount: w.Amount, ForFunds: w.ForFunds, SinceMs: w.SinceMs,
		})
	}
	return holds, waits
}

func (t *Table) Restore(owner *Owner, holds []*format1pb.Hold, waits []*format1pb.Wait) {
	for _, saved := range holds {
		e, _ := t.find(owner, Target{saved.Key, saved.Prefix})
		if owner.Private {
			e.committed = saved.Seen
		}
		h := t.attach(owner, e, saved.SinceMs)
		h.written, h.provisional = saved.Written, saved.Value
		h.setModes(Mode(saved.Modes))
		h.reserve(saved.Net, saved.Low, saved.High)
		for _, touched := range saved.Touches {
			h.touch(tree.Step{Path: string(touched.Path), Started: int(touched.Started)}, Mode(touched.Mode))
		}
	}
	for _, saved := range waits {
		e, _ := t.find(owner, Target{saved.Key, saved.Prefix})
		t.enqueue(e, &Waiter{
			Owner: owner, Path: string(saved.Path), Mode: Mode(saved.Mode),
			Amount: saved.Amount, ForFunds: saved.ForFunds, SinceMs: saved.SinceMs,
		})
	}
}
