package ledger

import (
	"cmp"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A tree that waits for funds lends its age to the younger trees that it waits for. They then go before it in every queue for a
// lock, and can wound it. Otherwise a long queue of older debits could keep their own credit from a lock until its deadline.
//
// Wound-wait needs all ledgers to agree on who is older. So only a tree's root changes its age, and tells each participant
// that it knows of, then or later. It does so with its timers, which bounds what a faulty participant can make it send.

// lendAge is for a waiter for funds. Most trees end by themselves in a moment, and are not worth a message.
func (l *trees) lendAge(waiter *hold.Waiter) {
	if !l.has(rule.AgesLent) {
		return
	}
	priority := waiter.Owner.Priority - 1
	for _, owner := range l.holds.Awaited(waiter) {
		p := l.presenceOf(owner.Root, owner.Serial)
		root := p.forest.root
		switch {
		case l.clock.ActiveMs-p.JoinedMs < limits.LendAfterMs && !l.pressedForTime(owner):
		case p.isRoot():
			l.borrowAge(p, priority)
		case !p.Failed && !root.absent() && priority < cmp.Or(p.AskedPriority, owner.Priority):
			p.AskedPriority = priority
			l.sendLoan(root, p, priority)
		}
	}
}

// sendLoan may leave the loan out of a jammed stream, whose trees then fail anyway.
func (l *trees) sendLoan(to *peer, p *presence, priority int64) {
	if to.has(rule.AgesLent) && !l.withholds(to) {
		loan := &ledgerpb.Loan{Root: p.Tree.Root, Serial: p.Tree.Serial, Priority: priority}
		l.meter.spent += to.Send(&ledgerpb.Batch{Loans: []*ledgerpb.Loan{loan}}, messageBytes) / bytesPerStep
	}
}

// onLoan believes a root about its own trees, and any participant about a tree that is rooted here. Only those know its serial.
func (l *trees) onLoan(from *peer, loan *ledgerpb.Loan) {
	p := l.presenceOf(loan.Root, loan.Serial)
	if p != nil && l.has(rule.AgesLent) && !from.Expelled && (p.isRoot() || p.forest.root == from) {
		l.borrowAge(p, loan.Priority)
	}
}

func (l *trees) borrowAge(p *presence, priority int64) {
	if p.Tree.DryRun || priority <= 0 || priority >= p.owner.Priority {
		return
	}
	p.LentPriority = priority
	l.holds.SetPriority(&p.owner, priority)
	if p.isRoot() {
		p.Attempt.LentTo = 0
		l.setAlarm(p)
	}
}

// spreadAge tells the participants that have yet to hear of a root's latest loan.
func (l *trees) spreadAge(p *presence) {
	if p.LentPriority == 0 {
		return
	}
	for _, other := range p.peers[p.Attempt.LentTo:] {
		l.sendLoan(other, p, p.LentPriority)
	}
	p.Attempt.LentTo = uint32(len(p.peers))
}
