package ledger

import (
	"cmp"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/orders"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A call that may have been carried out in lost blocks is decided only as a split. Until then its root says that it cannot tell.
//
// After a cut or a new founding, that is every call that could be from before it, until each port has said what it has paid. The
// root's own ports speak through their witnesses (orders/doubt.go), and another ledger's through that ledger (carried_out.go).
// The doubt then narrows to the calls that they name, until a repair makes those splits (port_forgotten.go). The ledger is open
// meanwhile, so a silent port holds up no call with a new UUIDv7, and operators can always speak in its place.
//
// Refusing such calls at the port alone would be simpler. But a call that runs again need not come that far. It may find that
// its offer has gone, be rejected, and be paid again under a new id.

// untilOpen stands for a time that is not known yet, since lost blocks may have gone on until the ledger opens.
const untilOpen = never

// dateDoubts comes early in every block of an open ledger.
func (l *losses) dateDoubts() {
	l.noteOpened()
	date := func(untilMs *int64) {
		if *untilMs == untilOpen {
			*untilMs = l.lostUntilMs()
		}
	}
	for _, book := range l.ports {
		date(&book.UnheardMs)
	}
	for _, p := range l.peers {
		if p.Telling != nil {
			date(&p.Telling.AwaitedMs)
		}
	}
}

// mayBeFromBefore reports whether an id has no date, or one up to a time, which is zero for none.
// A root knows more: see early_ids.go.
func mayBeFromBefore(id string, untilMs int64) bool {
	if untilMs == 0 {
		return false
	}
	dateMs, dated := request.IDDate(id)
	return !dated || dateMs <= untilMs
}

func (l *shared) weighsPaidCalls() bool { return l.cutsEver() > 0 && l.has(rule.PaidCallsWait) }

// awaitedFor returns the word that an id of this ledger's waits for, as a refusal, or nil. A new one waits only if it is named.
func (l *ids) awaitedFor(submitter, id string, isNew bool) *wire.Fault {
	if !l.weighsPaidCalls() {
		return nil
	}
	deal := orders.Deal{Root: l.name, Submitter: submitter, ID: id}
	for _, book := range l.ports {
		if book.HasSuspects() {
			l.inTurn() // Any input may end an open order.
		}
		if !isNew && l.mayBeOlder(submitter, id, book.UnsaidMs()) || book.Suspects(deal) {
			return l.portUnavailable(book, reason.PortMayHavePaid)
		}
	}
	if !isNew && l.lacksPort() && l.mayBeOlder(submitter, id, l.openedMs()) {
		return l.portIsLost()
	}
	for _, p := range l.peers {
		if !isNew && l.mayBeOlder(submitter, id, p.Telling.GetAwaitedMs()) {
			return l.peerMayHavePaid(p)
		}
	}
	return nil
}

func (l *losses) peerMayHavePaid(p *peer) *wire.Fault {
	fault := l.fault(contract.Unavailable, reason.PeerMayHavePaid, p.Peer())
	fault.RetryAfterMs = limits.RetryAfterMs
	return fault
}

// doubtOf is awaitedFor, with the calls that a peer has named. Those may run, since that can show them to be the peer's.
func (l *ids) doubtOf(submitter, id string, isNew bool) *wire.Fault {
	if fault := l.awaitedFor(submitter, id, isNew); fault != nil {
		return fault
	}
	if claimants := l.claimantsOf(submitter, id); len(claimants) > 0 {
		return l.peerMayHavePaid(claimants[0])
	}
	return nil
}

// whyUndecidable returns the refusal that must take the place of a tree's commit or rejection, or nil.
func (l *ids) whyUndecidable(p *presence, commits bool) *wire.Fault {
	t := p.Tree
	if t.DryRun || !l.weighsPaidCalls() && len(l.charter.HeldTimers.GetPeers()) == 0 {
		return nil
	}
	if p.Attempt.Firing == nil {
		return l.doubtOf(t.Signers[0], t.Id, false)
	}
	l.inTurn()
	a := agenda{l.state}
	own := a.timerOf(p)
	if own == nil {
		return nil
	}
	isNew := a.isSinceLoss(own)
	if fault := l.doubtOf(t.Signers[0], t.Id, isNew); fault != nil {
		return fault
	}
	// Lost blocks may have rejected this firing, and paid for its fallback.
	if fault := l.doubtOf(t.Signers[0], own.Id+onRejectSuffix, isNew); fault != nil && commits {
		return fault
	}
	return a.whyHeldForPeer(own, p, commits)
}

// veil returns what is said in place of an outcome that would deny such a call, or nil if the outcome may be shown. Programs
// from before this rule take it for a call whose fate is not known, as long as it has no fault of its own.
func (l *ids) veil(o *wire.Outcome) *wire.Outcome {
	if o.Status != wire.Status_STATUS_REFUSED && o.Status != wire.Status_STATUS_UNKNOWN || o.DryRun {
		return nil
	}
	fault := cmp.Or(l.doubtOf(o.Signers[0], o.Id, false), l.awaitsLostPort(o))
	if fault == nil {
		return nil
	}
	return &wire.Outcome{
		Signers: o.Signers, Id: o.Id, Intent: o.Intent, Method: o.Method, Attempt: o.Attempt, ExpiresMs: o.ExpiresMs, Firing: o.Firing,
		Status: wire.Status_STATUS_TOO_OLD, Repeated: true, Standing: &wire.Outcome{Status: wire.Status_STATUS_UNKNOWN, Fault: fault},
	}
}

// veilFor is veil for a call that starts no tree. The id may be unknown.
func (l *ids) veilFor(call *request.Call, used *usedID) *wire.Outcome {
	if call.DryRun || !l.weighsPaidCalls() || used != nil && used.outcome.Status != wire.Status_STATUS_REFUSED {
		return nil
	}
	outcome := unstarted(call, wire.Status_STATUS_UNKNOWN)
	if used != nil {
		outcome.Attempt, outcome.Fault = max(outcome.Attempt, used.outcome.Attempt), used.outcome.Fault
	}
	return l.veil(outcome)
}

// mayHavePaid reports whether a port must refuse another ledger's tree. That ledger waits too, unless its format is older or its
// operators have ended the wait. One that has lost nothing runs no id that it has committed.
func (l porting) mayHavePaid(book *orders.Book, p *presence) bool {
	t := p.Tree
	if !l.weighsPaidCalls() || !p.isRoot() && p.forest.root.Cuts == 0 && l.predecessor.cuts == 0 {
		return false
	}
	return mayBeFromBefore(t.Id, book.UnsaidMs()) || book.Suspects(dealOfTree(t))
}

func dealOfTree(t *ledgerpb.Tree) orders.Deal {
	return orders.Deal{Root: t.Root, Submitter: t.Signers[0], ID: t.Id}
}
