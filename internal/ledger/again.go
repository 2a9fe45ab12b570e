package ledger

import (
	"bytes"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A tree whose branches compete is usually refused, and takes turns in its client's next attempt. In two cases its root runs it
// again within the attempt. Only the first signer of a co-signed call can sign another attempt, and it may not be there. And a
// tree that is in turn already has been told that this attempt would get its verdict.
//
// To the other ledgers the second run is like a retry: the first tree aborts, and one with a new serial begins. It keeps the
// attempt's age and deadline. A receipt names its tree by the time of its start, so the new one starts strictly later. Each run
// is stricter than the last, so an attempt has three at most.

func (p *presence) mayRunAgain() bool {
	return rule.RootsRunAgain.In(p.Format) && !p.Attempt.OneByOne && (p.Attempt.InTurn || len(p.Tree.Signers) > 1)
}

// keepCall is for a tree that has just begun. Its first segment may end long before it does.
func (p *presence) keepCall(call *request.Call) {
	if !p.mayRunAgain() {
		return
	}
	if p.Attempt.Args == nil { // The change log may have had them copied already.
		p.Attempt.Args = bytes.Clone(call.Args)
	}
	p.Attempt.StartsByMs = call.ExpiresMs
	p.charge(len(call.Args))
}

// runAgain reports whether a root has answered a fault by running its tree again.
func (l *trees) runAgain(p *presence, fault *wire.Fault) bool {
	if cause := reason.Cause(fault.Cause); cause != reason.BranchesCompete && cause != reason.CannotTakeTurns || !p.mayRunAgain() {
		return false
	}
	was, startedMs := p.Attempt, max(l.clock.TimeMs, p.Tree.StartedMs+1)
	if l.clock.TimeMs < p.Tree.StartedMs || startedMs >= was.DeadlineMs || startedMs > was.StartsByMs {
		return false
	}
	next := l.newPresence(l.name)
	proto.Merge(next.Tree, p.Tree)
	next.Tree.Serial = l.newSerial(p.Tree.Signers[0], p.Tree.Id)
	next.Tree.StartedMs, next.BytesKept = startedMs, uint32(len(was.Args))
	next.Attempt = &ledgerpb.Attempt{
		Number: was.Number, Intent: was.Intent, Method: was.Method, Args: was.Args, ContractVersion: was.ContractVersion,
		DeadlineMs: was.DeadlineMs, ExpiresMs: was.ExpiresMs, StartsByMs: was.StartsByMs, Nonce: was.Nonce, Rerun: was.Rerun,
		Token: l.randomBytes(limits.TokenBytes), InTurn: true, OneByOne: was.InTurn, Due: true, Firing: was.Firing,
		TimerLine: was.TimerLine,
	}
	l.sendAborts(p, wire.Status_STATUS_REFUSED)
	l.leave(p, 0)
	l.join(next)
	l.startIfDue(next)
	return true
}

func (l *strand) startDue() {
	if l.rooted.due > 0 {
		l.rooted.each(l.startIfDue)
		l.settle()
	}
}

// startIfDue starts a tree that is to run again, once its time has come. Its signers agreed to the version that it first had.
func (l *trees) startIfDue(p *presence) {
	a := p.Attempt
	if !a.Due || p.Failed || l.clock.TimeMs+1 == p.Tree.StartedMs { // A time that has been set back is not waited for.
		return
	}
	var fault *wire.Fault
	if name, _ := partsOf(a.Method); l.activeVersion(name).GetVersion() != a.ContractVersion {
		fault = l.fault(contract.Conflict, reason.UpgradedSince, name, l.activeVersion(name).GetVersion())
	}
	a.Due = false
	l.rooted.due--
	l.startMethod(p, a.Method, a.Args, fault)
}
