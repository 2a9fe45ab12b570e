package hold

import (
	"encoding/binary"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/ledger/tree"
)

type Owner struct {
	tree.Age
	Quota   *Quota
	Private bool

	holds   []*Hold
	index   map[Target]*Hold
	scanned bool
	waiters []*Waiter
}

const searchLimit = 16

func (o *Owner) Holds() []*Hold { return o.holds }

func (o *Owner) Waiters() []*Waiter { return o.waiters }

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
		o.holds = make([]*Hold, 0, 4)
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

func (o *Owner) ordered(at tree.Position, target Target, own *Hold, mode Mode) bool {
	if !o.scanned && !target.Prefix {
		return own == nil || own.precedes(at, mode)
	}
	return !slices.ContainsFunc(o.holds, func(h *Hold) bool { return h.entry.overlaps(target) && !h.precedes(at, mode) })
}

type Hold struct {
	SinceMs int64

	owner *Owner
	entry *entry
	slot  int // in entry.holders
	modes Mode
	kind  Kind

	written        bool
	provisional    Value
	net, low, high int64

	touches    []touch
	firstTouch [1]touch
}

type touch struct {
	tree.Step
	mode Mode
}

type Kind uint8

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

func (h *Hold) Kind() Kind { return h.kind }

func (h *Hold) Key() string { return h.entry.Key }

func (h *Hold) Net() int64 { return h.net }

func (h *Hold) TouchedBy(path string) bool {
	return slices.ContainsFunc(h.touches, func(t touch) bool { return t.Path == path })
}

func (h *Hold) value() Value {
	if h.net != 0 {
		return Balance(h.entry.base(h).Amount() + h.net)
	}
	return h.entry.base(h)
}

func (e *entry) base(own *Hold) Value {
	if own != nil && own.written {
		return own.provisional
	}
	return e.committed
}

func (h *Hold) setModes(modes Mode) {
	e := h.entry
	e.shared += modes.count(Shared) - h.modes.count(Shared)
	e.exclusive += modes.count(Exclusive) - h.modes.count(Exclusive)
	e.reserved += modes.count(Reserved) - h.modes.count(Reserved)
	h.owner.Quota.charge(h.kind, -1)
	h.modes, h.kind = modes, e.kind(modes)
	h.owner.Quota.charge(h.kind, 1)
}

func (h *Hold) touch(step tree.Step, mode Mode) {
	for i := range h.touches {
		if old := &h.touches[i]; old.mode == mode && old.Path == step.Path {
			old.Step = step
			return
		}
	}
	h.touches = append(h.touches, touch{step, mode})
}

func (h *Hold) precedes(at tree.Position, mode Mode) bool {
	for _, earlier := range h.touches {
		if earlier.mode&mode.conflicts() != 0 && !at.Follows(earlier.Step) {
			return false
		}
	}
	return true
}

type Quota struct {
	Locks  int
	Others int
}

func (q *Quota) charge(kind Kind, count int) {
	switch {
	case q == nil || kind == SharedLock:
	case kind == ExclusiveLock:
		q.Locks += count
	default:
		q.Others += count
	}
}

func (t *Table) capped(owner *Owner, e *entry, own *Hold, mode Mode) bool {
	if owner.Quota == nil || mode == Shared || own != nil && own.kind != SharedLock {
		return false
	}
	if e.kind(mode) == ExclusiveLock {
		return owner.Quota.Locks >= t.Caps.Locks
	}
	return owner.Quota.Others >= t.Caps.Others
}

func (t *Table) Add(owner *Owner, at tree.Position, key string, amount int64) Verdict {
	e, own := t.find(owner, Target{Key: key})
	if !e.base(own).IsBalance() {
		_, verdict := t.Amount(owner, at, key)
		return verdict
	}
	h, verdict := t.acquire(owner, at, e, own, Reserved, amount)
	if verdict == Granted {
		h.reserve(h.net+amount, min(h.low, h.net+amount), max(h.high, h.net+amount))
	}
	return verdict
}

func (t *Table) Amount(owner *Owner, at tree.Position, key string) (int64, Verdict) {
	e, own := t.find(owner, Target{Key: key})
	h, verdict := t.acquire(owner, at, e, own, Shared, 0)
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

func (t *Table) Open(owner *Owner, at tree.Position, key string) (created bool, _ Verdict) {
	e, own := t.find(owner, Target{Key: key})
	if e.committed.IsBalance() {
		return false, Granted
	}
	h, verdict := t.acquire(owner, at, e, own, Exclusive, 0)
	switch {
	case verdict != Granted || h.value().IsBalance():
		return false, verdict
	case h.value() != nil:
		return false, WrongKind
	}
	h.written, h.provisional = true, Balance(0)
	return true, Granted
}

func (h *Hold) reserve(net, low, high int64) {
	h.entry.low += low - h.low
	h.entry.high += high - h.high
	h.net, h.low, h.high = net, low, high
}

func (e *entry) covers(own *Hold, amount int64) Verdict {
	base := e.base(own).Amount()
	least, most := base+e.low, base+e.high
	if own != nil {
		least += own.net - own.low
		most += own.net - own.high
	}
	switch {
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

func (t *Table) Read(owner *Owner, at tree.Position, key string, mode Mode) (Value, Verdict) {
	h, verdict := t.lockRecord(owner, at, key, mode)
	if verdict != Granted {
		return nil, verdict
	}
	return h.value(), Granted
}

func (t *Table) Write(owner *Owner, at tree.Position, key string, value Value) Verdict {
	h, verdict := t.lockRecord(owner, at, key, Exclusive)
	if verdict == Granted {
		h.written, h.provisional = true, value
	}
	return verdict
}

func (t *Table) lockRecord(owner *Owner, at tree.Position, key string, mode Mode) (*Hold, Verdict) {
	e, own := t.find(owner, Target{Key: key})
	if e.base(own).IsBalance() {
		return nil, WrongKind
	}
	return t.acquire(owner, at, e, own, mode, 0)
}

type Found struct {
	Key   string
	Value Value
}

func (t *Table) Scan(owner *Owner, at tree.Position, prefix, after string, limit int) ([]Found, Verdict) {
	e, own := t.find(owner, Target{Key: prefix, Prefix: true})
	if _, verdict := t.acquire(owner, at, e, own, Shared, 0); verdict != Granted {
		return nil, verdict
	}
	seen := map[string]Value{}
	for _, h := range owner.holds {
		if (h.written || h.net != 0) && h.Key() > after && strings.HasPrefix(h.Key(), prefix) {
			seen[h.Key()] = h.value()
		}
	}
	wanted := limit
	t.store.Scan(prefix, after, func(key string, value []byte) bool {
		if _, changed := seen[key]; !changed {
			seen[key] = slices.Clone(value)
			wanted--
		}
		return wanted > 0
	})
	var found []Found
	for _, key := range slices.Sorted(maps.Keys(seen)) {
		if seen[key] != nil && len(found) < limit {
			found = append(found, Found{key, seen[key]})
		}
	}
	return found, Granted
}

func (t *Table) rehearse(private *entry, own *Hold, mode Mode, amount int64) Verdict {
	others := &entry{}
	if shared := t.entries(private.Target)[private.Key]; shared != nil {
		others = shared
	}
	changing := mode.conflicts() &^ Shared
	for _, e := range append(t.neighbours(private), others) {
		if e.othersModes(nil)&changing != 0 {
			return Undecided
		}
	}
	if mode != Reserved {
		return Granted
	}
	whole := entry{committed: t.store.Get(private.Key), low: private.low + others.low, high: private.high + others.high}
	if verdict := whole.covers(own, amount); verdict != Uncertain {
		return verdict
	}
	return Undecided
}

type Value []byte

const (
	recordTag  = 'r'
	balanceTag = 'b'
)

func Record(json []byte) Value {
	return append(append(make(Value, 0, 1+len(json)), recordTag), json...)
}

func Balance(amount int64) Value {
	return binary.BigEndian.AppendUint64(append(make(Value, 0, 9), balanceTag), uint64(amount))
}

func (v Value) IsRecord() bool { return len(v) > 0 && v[0] == recordTag }

func (v Value) IsBalance() bool { return len(v) > 0 && v[0] == balanceTag }

func (v Value) Amount() int64 { return int64(binary.BigEndian.Uint64(v[1:])) }

func (v Value) JSON() []byte {
	switch {
	case v.IsRecord():
		return v[1:len(v):len(v)]
	case v.IsBalance():
		return strconv.AppendInt(nil, v.Amount(), 10)
	}
	return nil
}
