// Package orders keeps the open orders of one port: which are listed, what the witnesses have said of them, and how many more the
// outside system can take. It knows nothing of trees. journal/ports.md has the design.
//
// An entry passes through these stages, and is closed from any but the second:
//
//	Trying ─▶ Holding ─▶ Ending ─▶ Split
//	   └────────────────────▲────────┘ (a cancel, or a repair)
package orders

import (
	"cmp"
	"iter"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// Stage is how far an entry has come.
type Stage int

const (
	// Trying has a listed try.
	Trying Stage = iota
	// Holding awaits the end of its tree.
	Holding
	// Ending has a listed confirm, cancel or instruction.
	Ending
	// Split awaits governance, since the outside system has done otherwise than it was ordered.
	Split
	stages
)

// Entry is one open order.
type Entry struct{ *ledgerpb.PortEntry }

// ID returns the order's id.
func (e Entry) ID() port.ID { return port.ID(e.Open.Order.Id) }

// Verb returns that of the latest order.
func (e Entry) Verb() port.Verb { return port.Verb(e.Open.Order.Verb) }

// Stage returns how far the entry has come.
func (e Entry) Stage() Stage {
	switch {
	case e.Open.Split:
		return Split
	case e.Cursor == 0:
		return Holding
	case e.Verb() == port.Try:
		return Trying
	}
	return Ending
}

// Book is one port.
type Book struct {
	*ledgerpb.PortBook
	entries map[port.ID]Entry
	// listed is in the order of the cursors. Up to half of it may be stale.
	listed []listing
	counts [stages]int
	// bytes counts the open orders' terms, and trying each submitter's listed tries.
	bytes  int
	trying map[string]int
	// earlier has the entries from before the latest cut.
	earlier map[Deal][]Entry
}

type listing struct {
	cursor uint64
	Entry
}

func (l listing) stale() bool { return l.cursor != l.Cursor }

// New returns the book of a port that has just been opened, on a ledger that has had some cuts.
func New(opened *wire.Port, cuts uint32, random uint64) *Book {
	b := Restore(&ledgerpb.PortBook{Window: firstWindow})
	b.beginSeries(cuts, random)
	b.Change(opened)
	return b
}

// Restore takes what Save returned, and keeps it.
func Restore(saved *ledgerpb.PortBook) *Book {
	b := &Book{PortBook: saved, entries: map[port.ID]Entry{}, trying: map[string]int{}, earlier: map[Deal][]Entry{}}
	for _, state := range saved.Entries {
		e := Entry{state}
		b.entries[e.ID()] = e
		b.count(e, 1)
		b.noteEarlier(e)
		if e.Cursor != 0 {
			b.listed = append(b.listed, listing{e.Cursor, e})
		}
	}
	slices.SortFunc(b.listed, func(x, y listing) int { return cmp.Compare(x.cursor, y.cursor) })
	saved.Entries = nil
	return b
}

// Save returns the whole book, which must be encoded before the next change.
func (b *Book) Save() *ledgerpb.PortBook {
	saved := proto.CloneOf(b.PortBook)
	for e := range b.All() {
		saved.Entries = append(saved.Entries, e.PortEntry)
	}
	return saved
}

// PassesCallsOn reports whether there is a port, and it has no contract of its own.
func (b *Book) PassesCallsOn() bool { return b != nil && len(b.Port.Callers) > 0 }

// Used reports whether the outside system may hold anything through this port.
func (b *Book) Used() bool { return len(b.entries) > 0 || b.Booked != nil }

// Find returns an open order.
func (b *Book) Find(id port.ID) (e Entry, open bool) {
	e, open = b.entries[id]
	return e, open
}

// All yields the open orders in the order of their ids.
func (b *Book) All() iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		for _, id := range slices.SortedFunc(maps.Keys(b.entries), port.ID.Compare) {
			if !yield(b.entries[id]) {
				return
			}
		}
	}
}

// Listed yields the orders that were listed after a cursor, oldest first. The book must not be changed meanwhile.
func (b *Book) Listed(after uint64) iter.Seq[Entry] {
	return func(yield func(Entry) bool) {
		first, _ := slices.BinarySearchFunc(b.listed, after+1,
			func(l listing, cursor uint64) int { return cmp.Compare(l.cursor, cursor) })
		for _, l := range b.listed[first:] {
			if !l.stale() && !yield(l.Entry) {
				return
			}
		}
	}
}

// LastDrawn returns the latest id.
func (b *Book) LastDrawn() port.ID { return port.ID(b.Drawn[len(b.Drawn)-1]) }

// NextID returns the id that will be drawn next.
func (b *Book) NextID() port.ID { return port.NewID(b.LastDrawn().Series(), b.LastDrawn().Count()+1) }

// Place opens and lists an order, and draws its id if it has none.
func (b *Book) Place(open *wire.OpenOrder, now *ledgerpb.Clock) Entry {
	if len(open.Order.Id) == 0 {
		id := b.NextID()
		open.Order.Id, b.Drawn[len(b.Drawn)-1] = id[:], id[:]
	}
	e := Entry{&ledgerpb.PortEntry{Open: open, AnsweredBefore: b.Answered}}
	b.entries[e.ID()] = e
	b.count(e, 1)
	b.noteEarlier(e)
	b.List(e, e.Verb(), now)
	if e.Verb() == port.Try && b.SilentAtMs == 0 {
		b.SilentAtMs = now.ActiveMs + b.patienceMs()
	}
	return e
}

// List replaces an entry's order, at the end of the listing.
func (b *Book) List(e Entry, verb port.Verb, now *ledgerpb.Clock) {
	b.Cursor++
	b.move(e, now, func() { e.Open.Order.Verb, e.Open.Found, e.Open.Split, e.Cursor = uint32(verb), 0, false, b.Cursor })
	b.listed = append(b.listed, listing{e.Cursor, e})
}

// Unlist keeps an entry open with what the witnesses have found. That is a split unless it is a hold.
func (b *Book) Unlist(e Entry, found port.State, now *ledgerpb.Clock) {
	b.move(e, now, func() { e.Open.Found, e.Open.Split, e.Cursor = uint32(found), found != port.Held, 0 })
}

// Split leaves an entry to governance, whatever the witnesses have found.
func (b *Book) Split(e Entry, found port.State, now *ledgerpb.Clock) {
	b.move(e, now, func() { e.Open.Found, e.Open.Split, e.Cursor = uint32(found), true, 0 })
}

// Close forgets an entry.
func (b *Book) Close(e Entry) {
	b.count(e, -1)
	b.forgetEarlier(e)
	delete(b.entries, e.ID())
	e.Cursor = 0
	b.prune()
}

func (b *Book) move(e Entry, now *ledgerpb.Clock, change func()) {
	b.count(e, -1)
	change()
	e.Open.SinceMs, e.ListedMs, e.Testimonies = now.TimeMs, now.ActiveMs, nil
	b.count(e, 1)
	b.prune()
}

func (b *Book) count(e Entry, change int) {
	b.counts[e.Stage()] += change
	b.bytes += change * len(e.Open.Order.Terms)
	if e.Stage() != Trying || len(e.Open.Signers) == 0 {
		return
	}
	submitter := e.Open.Signers[0]
	b.trying[submitter] += change
	if b.trying[submitter] == 0 {
		delete(b.trying, submitter)
	}
}

func (b *Book) prune() {
	if len(b.listed) > 2*(b.counts[Trying]+b.counts[Ending]) {
		b.listed = slices.DeleteFunc(b.listed, listing.stale)
	}
}

// cutShift places a ledger's count of cuts in the high bits of each series, cursor and review. None is then used twice, whatever
// the lost blocks did.
const cutShift = 48

func (b *Book) beginSeries(cuts uint32, random uint64) {
	var count uint64
	if len(b.Drawn) > 0 {
		count = b.LastDrawn().Count()
	}
	base := uint64(cuts) << cutShift
	id := port.NewID(base|random>>(64-cutShift), count)
	b.Drawn, b.Cursor, b.Review = append(b.Drawn, id[:]), base, base
}

// Knows reports whether the present series began after so many cuts.
func (b *Book) Knows(cuts uint32) bool { return CutsOf(b.LastDrawn()) == cuts }

// CutsOf returns how many cuts came before an id's series.
func CutsOf(id port.ID) uint32 { return uint32(id.Series() >> cutShift) }

// Succeed has a new book go on from another ledger's, which has drawn only lower series. It stops the port, as a cut does.
func (b *Book) Succeed(drawn []port.ID, booked port.Tally) {
	own := port.NewID(b.LastDrawn().Series(), drawn[len(drawn)-1].Count())
	b.Drawn = nil
	for _, id := range append(slices.Clip(drawn), own) {
		b.Drawn = append(b.Drawn, id[:])
	}
	if booked != (port.Tally{}) {
		b.Booked = booked.Message()
	}
	b.SetStop(wire.PortStop_PORT_STOP_CUT)
}

// StopForCut begins a new series, and lists everything again, since a witness's cursor may be from the lost blocks.
func (b *Book) StopForCut(cuts uint32, random uint64, now *ledgerpb.Clock) {
	listed := slices.Collect(b.Listed(0))
	b.beginSeries(cuts, random)
	b.SetStop(wire.PortStop_PORT_STOP_CUT)
	for _, e := range listed {
		b.List(e, e.Verb(), now)
	}
	clear(b.earlier)
	for _, e := range b.entries {
		e.Doubtful = true
		b.noteEarlier(e)
	}
}

// Status sums the book up. It shares nothing that will change.
func (b *Book) Status(now *ledgerpb.Clock) *wire.PortStatus {
	status := &wire.PortStatus{
		Port: b.Port, Drawn: slices.Clone(b.Drawn), Booked: b.Booked, Stop: b.Stop, Review: b.Review, Silent: b.Silent(now),
		Tries: uint32(b.counts[Trying]), Held: uint32(b.counts[Holding]), Endings: uint32(b.counts[Ending]),
		Splits: uint32(b.counts[Split]),
		Window: b.Window, HeardMs: slices.Clone(b.HeardMs), Revoked: slices.Clone(b.Revoked),
		UnnamedMs: b.UnnamedMs, UnheardMs: b.UnheardMs, Suspected: uint32(len(b.Suspected)),
	}
	if len(b.Again) > 0 {
		status.Again = b.Again[0]
	}
	for e := range b.Listed(0) {
		if e.Stage() == Ending {
			status.OldestEndingMs = Age(e, now)
			break
		}
	}
	return status
}

// Age is how long an entry has been in its stage. The active clock runs slow on an idle ledger, and the other may be set back.
func Age(e Entry, now *ledgerpb.Clock) int64 {
	return max(now.TimeMs-e.Open.SinceMs, now.ActiveMs-e.ListedMs)
}
