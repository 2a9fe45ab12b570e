package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A writer of a record that every deal reads must wait for the deals in flight, and the later ones must wait for the writer. But
// only their votes need to. So the ledger runs a waiting writer's method on the side, to learn what it will write. A later reader
// queues for its lock as always, and meanwhile goes on with that value as its guess. Two rules make any guess safe.
//
//  1. A tree neither votes nor commits here until it has the lock, and has found the record as it guessed. It has then done just
//     what it would have done had it waited, and it holds every lock until its decision.
//  2. A tree that guesses marks its calls and results, and so does one that has been sent such a message. Neither is ever
//     rejected for good. It is refused instead, and a retry does not guess.
//
// Giving the writer its lock early, and showing readers its provisional write, would gain as much. But trees would then depend on
// each other outside the queues, where wound-wait does not see it.

// forecast is for a segment that has just begun to wait for a hold. A writer that needs no other ledger is nearly sure to commit.
func (l *strand) forecast(s *segment, w *hold.Waiter) {
	p := s.presence
	if w.Mode != hold.Exclusive || s.path != "" || len(s.Children) > 0 || !l.has(rule.Forecasts) {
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
	if retry := t.Priority < t.StartedMs*1000; verdict != hold.Queued || retry {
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
