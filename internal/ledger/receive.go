package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
)

// receive acts on one certified batch. Acknowledged commits are forgotten last, so that a holder's notice is always
// seen while the root still knows of the commit.
func (l *Ledger) receive(from *peer, batch *ledgerpb.Batch) {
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

// onNotice learns of a holder. A commit has reached all its holders already, so an unknown tree has aborted.
func (l *Ledger) onNotice(holder *peer, serial uint64) {
	if p := l.presences[tree.ID{Root: l.name, Serial: serial}]; p != nil {
		l.addHolder(p, holder.Peer())
	} else if l.committed[serial] == nil {
		sendAbort(holder, serial)
	}
}

func (l *Ledger) onCall(from *peer, call *ledgerpb.Call) {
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
		p = l.join(&ledgerpb.Presence{Tree: t})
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

// refuseCall turns a call away before it holds anything, because no decision could come.
func (l *Ledger) refuseCall(from *peer, call *ledgerpb.Call) {
	t := call.Tree
	fault := l.fault(contract.Unauthorized, "ledger %s has not registered the tree's root, %s", l.name, t.Root)
	if root := l.streams[t.Root]; root != nil {
		fault = l.rootUnavailable(root)
	}
	fault.Method, fault.Path = call.Method, call.Path
	trace := extendTrace(extendTrace(nil, call.Trail), call.Trace)
	l.sendFailure(&ledgerpb.Failure{Root: t.Root, Serial: t.Serial, Fault: fault, Trace: trace}, from.Peer())
}

// wellFormed holds for every call that a sound ledger sends. A ledger speaks only for its own contracts.
func (l *Ledger) wellFormed(from *peer, call *ledgerpb.Call) bool {
	ledger, _, _, named := request.SplitMethod(call.Method)
	depth := len(call.Path)
	return named && ledger == l.name && ledgerOf(call.Caller) == from.Peer() && len(call.GetTree().GetSigners()) > 0 &&
		depth > 0 && depth <= limits.Depth && len(call.Awaited) == depth && int(call.ReplyDepth) <= depth &&
		slices.Max(call.Path) < limits.FanOut
}

func (l *Ledger) onResult(result *ledgerpb.Result) {
	switch p := l.presences[tree.ID{Root: result.Root, Serial: result.Serial}]; {
	case p == nil || p.Failed:
	case len(result.Path) > 0:
		l.takeResult(p, result)
	case p.isRoot() && result.Token == p.Attempt.Token:
		l.conclude(p, result)
	}
}

func (l *Ledger) onFailure(failure *ledgerpb.Failure) {
	switch p := l.presences[tree.ID{Root: failure.Root, Serial: failure.Serial}]; {
	case !request.ValidName(failure.Fault.GetCode()):
	case failure.Root != l.name:
		l.blameIfSilent(l.streams[failure.Root], failure.Fault)
		l.sendFailure(failure, "")
	case p != nil:
		l.abort(p, failure.Fault, failure.Trace)
	}
}
