package format1

import (
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

const (
	messageBytes = 256
	serialBytes  = 8
)

func ledgerOf(name string) string {
	ledger, _, _ := strings.Cut(name, "/")
	return ledger
}

func (l *Ledger) sendCall(from *segment, call *format1pb.Call) {
	destination := ledgerOf(call.Method)
	if destination == l.name {
		l.startSegment(from.presence, call)
		return
	}
	to := l.reach(from, destination)
	if to == nil {
		return
	}
	if to.Backlog() > int(l.charter.Limits.StreamWindowBytes) {
		l.failSegment(from, l.overloaded("the stream to %s is full", destination))
		return
	}
	l.need(from.presence, to)
	batch := to.Open(messageBytes + len(call.Args) + len(call.Fields) + len(call.Trail) + len(call.Trace))
	batch.Calls = append(batch.Calls, call)
}

func (l *Ledger) sendResult(from *segment, result *format1pb.Result) {
	if from.Call.ReplyTo == l.name {
		l.onResult(result)
	} else if to := l.reach(from, from.Call.ReplyTo); to != nil {
		l.need(from.presence, to)
		batch := to.Open(messageBytes + len(result.Value) + len(result.Trace))
		batch.Results = append(batch.Results, result)
	}
}

func (l *Ledger) reach(from *segment, ledger string) *peer {
	switch to := l.streams[ledger]; {
	case to == nil:
		l.failSegment(from, l.fault(contract.NotFound, "ledger %s has not registered a ledger %s", l.name, ledger))
	case to.Suspected:
		l.failSegment(from, l.unavailable(ledger))
	default:
		return to
	}
	return nil
}

func (l *Ledger) failSegment(s *segment, fault *wire.Fault) {
	fault.Method, fault.Path = s.Call.Method, s.Call.Path
	l.failTree(s.presence, fault, l.appendSpan(extendTrace(extendTrace(nil, s.Call.Trail), s.Trace), s, true))
}

func (l *Ledger) failTree(p *presence, fault *wire.Fault, trace []byte) {
	if p.isRoot() {
		l.abort(p, fault, trace)
		return
	}
	l.halt(p)
	l.sendFailure(&format1pb.Failure{Root: p.Tree.Root, Serial: p.Tree.Serial, Fault: fault, Trace: trace}, p.Via)
}

func (l *Ledger) sendFailure(failure *format1pb.Failure, via string) {
	to := l.streams[failure.Root]
	if other := l.streams[via]; other != nil && (to == nil || l.outOfReach(to) && !other.Suspected) {
		to = other
	} else if failure.Fault.Ledger == l.name {
		l.blameIfSilent(to, failure.Fault)
	}
	if to != nil {
		batch := to.Open(messageBytes + len(failure.Fault.Reason) + len(failure.Trace))
		batch.Failures = append(batch.Failures, failure)
	}
}

func (l *Ledger) receive(from *peer, batch *format1pb.Batch) {
	l.mergeStamp(batch.Stamp)
	acknowledged := from.Acknowledge(batch.Acknowledged, l.clock.ActiveMs)
	for _, serial := range batch.Commits {
		l.onDecision(from, serial, true)
	}
	for _, serial := range batch.Notices {
		l.onNotice(from, serial)
	}
	for _, call := range batch.Calls {
		l.onCall(from, call)
	}
	for _, result := range batch.Results {
		l.onResult(result)
	}
	for _, failure := range batch.Failures {
		if fault := failure.Fault; fault != nil {
			fault.Cause, fault.Details = "", nil // Format 1 dropped the fields that it did not know.
		}
		l.onFailure(failure)
	}
	for _, serial := range batch.Aborts {
		l.onDecision(from, serial, false)
	}
	if acknowledged {
		l.onAcknowledged(from)
	}
	l.settle()
}

func (l *Ledger) onDecision(root *peer, serial uint64, commit bool) {
	if p := l.presences[tree.ID{Root: root.Peer(), Serial: serial}]; p != nil {
		l.leave(p, commit)
	}
}

func (l *Ledger) onNotice(holder *peer, serial uint64) {
	if p := l.presences[tree.ID{Root: l.name, Serial: serial}]; p != nil {
		l.addHolder(p, holder.Peer())
	} else if l.committed[serial] == nil {
		sendAbort(holder, serial)
	}
}

func (l *Ledger) onCall(from *peer, call *format1pb.Call) {
	if !l.wellFormed(from, call) {
		return
	}
	t := call.Tree
	p, root := l.presences[tree.ID{Root: t.Root, Serial: t.Serial}], l.streams[t.Root]
	if t.Root != l.name && (root == nil || l.outOfReach(root)) {
		l.refuseCall(from, call)
		return
	}
	if p == nil && root != nil {
		p = l.join(&format1pb.Presence{Tree: t})
		l.need(p, root)
		if from != root {
			batch := root.Open(serialBytes)
			batch.Notices = append(batch.Notices, t.Serial)
		}
	}
	if p == nil || p.Failed || p.segmentAt(call.Path) != nil {
		return
	}
	if from != root {
		p.Via = from.Peer()
	}
	l.startSegment(p, call)
}

func (l *Ledger) refuseCall(from *peer, call *format1pb.Call) {
	t := call.Tree
	fault := l.fault(contract.Unauthorized, "ledger %s has not registered the tree's root, %s", l.name, t.Root)
	if root := l.streams[t.Root]; root != nil {
		fault = l.rootUnavailable(root)
	}
	fault.Method, fault.Path = call.Method, call.Path
	trace := extendTrace(extendTrace(nil, call.Trail), call.Trace)
	l.sendFailure(&format1pb.Failure{Root: t.Root, Serial: t.Serial, Fault: fault, Trace: trace}, from.Peer())
}

func (l *Ledger) wellFormed(from *peer, call *format1pb.Call) bool {
	ledger, _, _, named := request.SplitMethod(call.Method)
	depth := len(call.Path)
	return named && ledger == l.name && ledgerOf(call.Caller) == from.Peer() && len(call.GetTree().GetSigners()) > 0 &&
		depth > 0 && depth <= maxDepth && len(call.Awaited) == depth && int(call.ReplyDepth) <= depth &&
		slices.Max(call.Path) < maxFanOut
}

func (l *Ledger) onResult(result *format1pb.Result) {
	switch p := l.presences[tree.ID{Root: result.Root, Serial: result.Serial}]; {
	case p == nil || p.Failed:
	case len(result.Path) > 0:
		l.takeResult(p, result)
	case p.isRoot() && result.Token == p.Attempt.Token:
		l.conclude(p, result)
	}
}

func (l *Ledger) onFailure(failure *format1pb.Failure) {
	switch p := l.presences[tree.ID{Root: failure.Root, Serial: failure.Serial}]; {
	case !request.ValidName(failure.Fault.GetCode()):
	case failure.Root != l.name:
		l.blameIfSilent(l.streams[failure.Root], failure.Fault)
		l.sendFailure(failure, "")
	case p != nil:
		l.abort(p, failure.Fault, failure.Trace)
	}
}

func (l *Ledger) outOfReach(root *peer) bool {
	return root.Suspected || l.latecomer && root.Received == 0
}

func (l *Ledger) unavailable(missing string) *wire.Fault {
	fault := l.fault(contract.Unavailable, "ledger %s gets no answer from ledger %s", l.name, missing)
	fault.RetryAfterMs = retryAfterMs
	if !l.cutOff() {
		fault.Ledger = missing
	}
	return fault
}

func (l *Ledger) rootUnavailable(root *peer) *wire.Fault {
	fault := l.unavailable(root.Peer())
	fault.Ledger = l.name
	if l.latecomer && root.Received == 0 {
		fault.Reason += ", which may not have registered it"
	}
	return fault
}

func (l *Ledger) blameIfSilent(root *peer, fault *wire.Fault) {
	if fault.Code == contract.Unavailable && root != nil && l.silent(root) && !l.cutOff() {
		fault.Ledger = root.Peer()
	}
}

func (l *Ledger) silent(p *peer) bool { return p.Suspected || p.Late(l.clock.ActiveMs) }

func (l *Ledger) cutOff() bool {
	silent := 0
	for _, p := range l.peers {
		switch {
		case l.silent(p):
			silent++
		case p.Used():
			return false
		}
	}
	return silent > 1
}
