package hold

import (
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/rule"
)

// Trees are serializable in the order of their decisions, and a log is numbered in the order in which this ledger applies them.
// One root's commits come in the order in which it decided them, but two roots' commits can overtake each other. So appends go
// together only if their trees have the same root, and the roots take turns at a log. A root that has been cut counts as
// another, since its new commits can overtake those that it has lost.
//
// Appends wait in one line, by age. When its first begins a turn, every other of the same root goes with it, however far back.
// Later ones wait for the next turn if anybody is waiting. Serving the line strictly by age would give each turn only a tree or
// two.

// logTurns is the part of the table that gives out those turns.
type logTurns struct{ *Table }

// decider names the trees whose commits come in one sequence.
type decider struct {
	root string
	cuts uint32
}

func (o *Owner) decider() decider { return decider{o.Root, o.RootCuts} }

// appender names an account.
type appender struct {
	decider
	payer Payer
}

// countAppend notes that a root's trees have one append more or fewer. It is kept up in every format, since the rule may come.
func (e *entry) countAppend(owner *Owner, change int32) {
	if change == 0 || !numbered.IsHead(e.Key) {
		return
	}
	turns := tally(&e.appends, owner.decider(), change)
	if a := owner.Account; a != nil {
		a.quota.turns += turns
		a.turns += tally(&e.appenders, appender{owner.decider(), a.payer}, change)
	}
}

// tally changes one count. It returns 1 if that was zero, -1 if it is now, and otherwise 0.
func tally[K comparable](counts *map[K]int32, key K, change int32) int {
	before := (*counts)[key]
	if before+change == 0 {
		delete(*counts, key)
		if len(*counts) == 0 {
			*counts = nil
		}
		return -1
	}
	if *counts == nil {
		*counts = map[K]int32{}
	}
	(*counts)[key] += change
	if before == 0 {
		return 1
	}
	return 0
}

// goesByTurns reports whether a request is for an append that must have its root's turn.
func (t logTurns) goesByTurns(e *entry, mode Mode) bool {
	return mode == Reserved && !e.committed.IsBalance() && numbered.IsHead(e.Key) && rule.RootsTakeTurnsAtLogs.In(t.Format)
}

// WaitsForTurn reports whether a waiter wants to append to a log, and so may be passed by younger trees of another root.
func (t *Table) WaitsForTurn(w *Waiter) bool { return logTurns{t}.goesByTurns(w.entry, w.Mode) }

// outOfTurn reports whether another root has the turn, or an older tree is waiting for one.
func (e *entry) outOfTurn(owner *Owner, own *Hold) bool {
	return e.reserved > e.appends[owner.decider()] || own == nil && e.lines != nil && e.lines.hasOlder(owner, Reserved)
}

// shareTurn is for a tree that has just been given a new mode. If that begins a turn, it lets in its root's other waiters.
func (t logTurns) shareTurn(owner *Owner, e *entry, mode Mode) {
	if e.reserved != 1 || e.lines == nil || owner.Private || !t.goesByTurns(e, mode) {
		return
	}
	waiters := *e.lines.lineOf(&Waiter{Mode: Reserved})
	if waiters == nil {
		return
	}
	waiters.Ascend(func(w *Waiter) bool {
		t.count(judgingWork)
		if w.Owner.decider() != owner.decider() {
			return true
		}
		if t.lockedOut(w.Owner, e, w.Owner.find(e.Target), Reserved) { // So are those behind it, since a reader is in the way.
			return false
		}
		t.Keep(w)
		t.due = append(t.due, w)
		return true
	})
}
