package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// In format 7 alone, a ledger runs a waiting writer's method on the side, to learn what it will write. A later reader queues for
// its lock as always, and meanwhile goes on with that value as its guess.
//
//  1. A tree neither votes nor commits here until it has the lock, and has found the record as it guessed.
//  2. A tree that guesses marks its calls and results, and so does one that has been sent such a message. Neither is ever
//     rejected for good. It is refused instead, and a retry does not guess.
//
// That is not safe. Whatever such a tree does shows a value that may never commit, even the holds that it takes in others' way.
// So from format 8 a reader waits, and a tree that comes with a guess from format 7 is refused before it does anything more.

// readersWait is true from the enactment of format 8, so that no guess outlives that block.
func (l *shared) readersWait() bool { return rule.ReadersWait.In(max(l.version, l.nextFormat)) }

// refuseGuess reports whether it has failed a tree that may no longer rest on a guess. Its trace is not given out.
func (l *trees) refuseGuess(p *presence) bool {
	if !p.restsOnGuess() || !l.readersWait() {
		return false
	}
	l.inTurn()
	l.halt(p)
	l.touch(p) // Its root may not know of it yet.
	p.Trace = nil
	l.failTree(p, l.fault(contract.Conflict, reason.Guessed), nil)
	return true
}

// endGuesses refuses the guesses that a switch has found under way. A participant that has voted is left to its root, which may
// have committed.
func (l *trees) endGuesses() {
	if !rule.ReadersWait.In(l.nextFormat) || l.closed() {
		return
	}
	l.eachForest(func(f *forest) {
		f.each(func(p *presence) {
			if !p.Failed && (p.isRoot() || p.unfinished()) {
				l.refuseGuess(p)
			}
		})
	})
}

// forecast is for a segment that has just begun to wait for a hold. A writer that needs no other ledger is nearly sure to commit.
func (l *strand) forecast(s *segment, w *hold.Waiter) {
	p := s.presence
	if w.Mode != hold.Exclusive || s.path != "" || len(s.Children) > 0 || !l.has(rule.Forecasts) || l.readersWait() {
		return
	}
	found := l.holds.Outlook(w)
	if found == nil || len(l.PeersWithout(rule.Forecasts)) > 0 {
		return
	}
	side := &sideRun{facts: &host{ledger: l, segment: s}, state: l.state, base: s.contract + "/"}
	left := side.run(l.program(s.contract, s.ContractVersion).Method(s.method), s.Call.Args, w.Key(), found)
	if l.keep(p, len(left)) {
		w.Forecast = left
	}
}

// read takes a shared lock, or guesses.
func (h *host) read(key string) (hold.Value, hold.Verdict) {
	if guess := h.owner().Guessed(key); guess != nil {
		return guess, hold.Granted
	}
	value, verdict := h.ledger.taker.Read(h.owner(), h.at, key, hold.Shared)
	t := h.segment.presence.Tree
	if retry := t.Priority < t.StartedMs*1000; verdict != hold.Queued || retry || h.ledger.readersWait() {
		return value, verdict
	}
	value = h.ledger.holds.Guess(h.newestWait(), h.at)
	if value == nil {
		return nil, hold.Queued
	}
	return value, hold.Granted
}

// confirm is for a guess whose turn has come.
func (l *trees) confirm(w *hold.Waiter) {
	p := l.presenceOf(w.Owner.Root, w.Owner.Serial)
	switch right := l.holds.Confirm(w); {
	case !right:
		l.failTree(p, l.fault(contract.Conflict, reason.Guessed), nil)
	case p.isRoot():
		l.conclude(p)
	default:
		l.touch(p)
	}
}

// unfinished reports whether the tree may not yet vote or commit here.
func (p *presence) unfinished() bool { return len(p.segments) > 0 || p.owner.Guesses() }

func (p *presence) restsOnGuess() bool { return p.ToldGuess || p.owner.Guesses() }

// noteGuess takes the mark of a call or a result.
func (l *trees) noteGuess(p *presence, guessed bool) {
	p.ToldGuess = p.ToldGuess || guessed && l.has(rule.Forecasts)
}

// doubtGuess replaces a final fault that a wrong guess may have caused.
func (l *trees) doubtGuess(p *presence, fault *wire.Fault) *wire.Fault {
	if !p.restsOnGuess() || contract.Retryable(fault.Code) {
		return fault
	}
	return l.fault(contract.Conflict, reason.Guessed)
}
