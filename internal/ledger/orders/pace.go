package orders

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// A cap on open orders bounds memory, but it cannot keep a port's rate under overload. If more tries wait than the outside system
// answers within the patience, each one times out before its turn, and the system does nothing but hold and cancel.
//
// So the waiting tries have a window. If n were answered while one waited for w, then about n*T/w can be answered
// within T, which is half of the patience. The outside may have been idle for some of that time, so a prompt answer only ever
// raises the window. A late one only lowers it.

const (
	firstWindow = 256
	leastWindow = 16
)

func (b *Book) patienceMs() int64 { return int64(b.Port.PatienceMs) }

// HasRoom reports whether a submitter may place a try with terms of some size. The last quarter of the window is kept for those
// who have less than an eighth of it.
func (b *Book) HasRoom(submitter string, size int) bool {
	window, waiting := int(b.Window), b.counts[Trying]
	crowds := 4*waiting >= 3*window && 8*b.trying[submitter] >= window
	return waiting < window && !crowds && len(b.entries) < int(b.Port.OpenOrders) && b.bytes+size <= limits.PortOpenBytes
}

// NoteWait learns from a try whose wait ends now, with an answer or without.
func (b *Book) NoteWait(e Entry, answered bool, now *ledgerpb.Clock) {
	if answered {
		b.Answered++
	}
	aim, waited := b.patienceMs()/2, max(now.ActiveMs-e.ListedMs, 1)
	shown := uint32(min(max(int64(b.Answered-e.AnsweredBefore)*aim/waited, leastWindow), limits.MostPortOrders))
	if waited > aim {
		b.Window = min(b.Window, shown)
	} else if answered {
		b.Window = max(b.Window, shown)
	}
}

// Overdue returns the tries that have waited for all of the patience.
func (b *Book) Overdue(now *ledgerpb.Clock) (tries []Entry) {
	if b.counts[Trying] == 0 {
		return nil
	}
	for e := range b.Listed(0) {
		if now.ActiveMs-e.ListedMs < b.patienceMs() {
			break
		}
		if e.Stage() == Trying && !b.IsTriedAgain(e) {
			tries = append(tries, e)
		}
	}
	return tries
}

// Silent reports whether the witnesses have agreed on nothing for all of the patience since a try was placed. That try's cancel
// is still listed then, so they have something to answer when they are back.
func (b *Book) Silent(now *ledgerpb.Clock) bool {
	return b.SilentAtMs != 0 && now.ActiveMs >= b.SilentAtMs
}

// EndSilence gives the witnesses their whole patience again.
func (b *Book) EndSilence(now *ledgerpb.Clock) {
	b.SilentAtMs = 0
	if b.counts[Trying] > 0 {
		b.SilentAtMs = now.ActiveMs + b.patienceMs()
	}
}
