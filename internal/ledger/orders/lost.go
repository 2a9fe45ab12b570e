package orders

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/port"
)

// An outside system that is restored from a backup has lost confirms that were booked. Its witnesses then doubt every id from the
// lowest that may be among them, until governance has had each carried out again or has given it up.

// noteDoubt takes the lowest id that a witness doubts, or nothing.
func (b *Book) noteDoubt(seat int, from []byte) {
	if len(b.Doubts) == 0 {
		b.Doubts = make([][]byte, len(b.Port.Witnesses))
	}
	b.Doubts[seat] = bytes.Clone(from)
	if !slices.ContainsFunc(b.Doubts, func(from []byte) bool { return len(from) > 0 }) {
		b.Doubts = nil
	}
}

// DoubtedFrom returns the lowest id that so many witnesses doubt that the others are no quorum.
func (b *Book) DoubtedFrom() (from port.ID, doubted bool) {
	doubts := slices.DeleteFunc(slices.Clone(b.Doubts), func(from []byte) bool { return len(from) == 0 })
	slices.SortFunc(doubts, bytes.Compare)
	spare := len(b.Doubts) - port.Quorum(len(b.Doubts))
	if len(doubts) == 0 || len(doubts) <= spare {
		return port.ID{}, false
	}
	return port.ID(doubts[spare]), true
}

// Doubt has every witness doubt the ids from one on, until it has audited.
func (b *Book) Doubt(from port.ID) {
	b.Doubts = slices.Repeat([][]byte{from[:]}, len(b.Port.Witnesses))
}

// Forgo gives up the ids that are doubted, or all if the witnesses have not said which those are. It returns the first.
func (b *Book) Forgo() (from port.ID) {
	from, _ = b.DoubtedFrom()
	through := b.LastDrawn()
	b.Forgone = append(b.Forgone, from[:], through[:])
	return from
}

// IsForgone reports whether an id may be among lost confirms that governance has accepted without naming them.
func (b *Book) IsForgone(id port.ID) bool {
	for ends := range slices.Chunk(b.Forgone, 2) {
		if bytes.Compare(ends[0], id[:]) <= 0 && bytes.Compare(id[:], ends[1]) <= 0 {
			return true
		}
	}
	return false
}

// Queue has a split tried and confirmed again when its turn comes. Turns keep the order in which the payments were first made, so
// each finds what an earlier one had paid in.
func (b *Book) Queue(e Entry) {
	if !e.Queued {
		e.Queued, b.Again = true, append(b.Again, e.Open.Order.Id)
	}
}

// IsTriedAgain reports whether an entry is a try of governance's, for which no deal waits.
func (b *Book) IsTriedAgain(e Entry) bool {
	return len(b.Again) > 0 && e.Stage() == Trying && port.ID(b.Again[0]) == e.ID()
}

// LostTurn is the turn of an order whose confirm may first have been ordered in blocks that a cut has lost. Such orders come
// after all that the cut has kept, and before all that follow it.
func LostTurn(id port.ID) uint64 { return uint64(CutsOf(id)+1)<<cutShift - 1 }

// TryNext lists the try of the next queued split, once the one before it has ended. An id has only one try, so that may
// wait until it is alone: any other order may hold what it needs, or be about to pay that in.
func (b *Book) TryNext(now *ledgerpb.Clock, alone bool) {
	for ; len(b.Again) > 0; b.Again = b.Again[1:] {
		switch e, open := b.entries[port.ID(b.Again[0])]; {
		case open && e.Stage() != Split, open && e.Queued && alone && b.counts[Split] < len(b.entries):
			return
		case open && e.Queued:
			e.Queued = false
			b.List(e, port.Try, now)
			return
		}
	}
	b.Again = nil
}
