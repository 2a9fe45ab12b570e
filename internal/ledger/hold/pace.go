package hold

import "harbourline.example/calltree/internal/ledger/ledgerpb"

// A record serves one writer at a time. If it is offered more, its line grows until each waiter gets the lock just before its
// deadline, holds it in vain, and so nothing commits. The ledger must therefore know how long a wait will be.
//
// Each line measures how fast it moves, from the first waiter that it serves until it is empty. That needs no model of what the
// waiters will do. Readers that are let in together make their line fast, and readers that go on to write make it slow.

// pace is how many waiters a line has lately served, and in what time.
type pace struct {
	moved           bool
	movedMs, spanMs int64
	served          uint32
}

// A pace counts from fewestTurns on. It forgets half of its past once that has both keptTurns and keptMs.
const (
	fewestTurns = 2
	keptTurns   = 8
	keptMs      = 4000
)

// serve notes that a waiter's turn has come.
func (p *pace) serve(nowMs int64) {
	if p.served >= keptTurns && p.served%2 == 0 && p.spanMs >= keptMs {
		p.served, p.spanMs = p.served/2, p.spanMs/2
	}
	if p.moved {
		p.served, p.spanMs = p.served+1, p.spanMs+nowMs-p.movedMs
	}
	p.moved, p.movedMs = true, nowMs
}

// IsTooFarBack reports whether, at the pace of its line, a waiter would not have had its turn within some time. The first in a
// line never is.
func (t *Table) IsTooFarBack(w *Waiter, withinMs int64) bool {
	if w.ForFunds || w.Owner.Private {
		return false
	}
	own := w.line()
	if own.served < fewestTurns || own.spanMs == 0 {
		return false
	}
	// One of the turns is the present holder's.
	places := max(1, withinMs*int64(own.served)/own.spanMs-1)
	if int64(own.Len()) <= places {
		return false
	}
	if last, _ := own.Max(); last == w {
		return true
	}
	found := false
	own.Ascend(func(other *Waiter) bool {
		found, places = other == w, places-1
		t.Work++
		return !found && places > 0
	})
	return !found
}

// MayJoin reports whether a new waiter's line is short enough for the time that its tree has left. It may use three quarters of
// that, or only half if the line is all its submitter's. So a member that floods a record leaves room for the others.
func (t *Table) MayJoin(w *Waiter, leftMs int64) bool {
	if w.Owner.Private {
		return true
	}
	all, own := int64(w.line().Len()), w.line().bySubmitter[w.Owner.Submitter]-1
	return !t.IsTooFarBack(w, leftMs*(3*all-own)/(4*all))
}

func (w *Waiter) line() *line { return *w.entry.lines.lineOf(w) }

func (w *Waiter) savedPace() *ledgerpb.Pace {
	if w.Owner.Private {
		return nil
	}
	own := w.line()
	if first, _ := own.Min(); first != w || !own.moved {
		return nil
	}
	return &ledgerpb.Pace{MovedMs: own.movedMs, Served: own.served, SpanMs: own.spanMs}
}

func (w *Waiter) restorePace(saved *ledgerpb.Pace) {
	if saved != nil {
		w.line().pace = pace{moved: true, movedMs: saved.MovedMs, spanMs: saved.SpanMs, served: saved.Served}
	}
}
