package ledger

import (
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/wire"
)

// About what a message takes besides its values, and what a serial takes.
const (
	messageBytes = 256
	serialBytes  = 8
)

// ledgerOf returns the ledger of a method or a contract.
func ledgerOf(name string) string {
	ledger, _, _ := strings.Cut(name, "/")
	return ledger
}

func (l *Ledger) sendCall(from *segment, call *ledgerpb.Call) {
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

func (l *Ledger) sendResult(from *segment, result *ledgerpb.Result) {
	if from.Call.ReplyTo == l.name {
		l.onResult(result)
	} else if to := l.reach(from, from.Call.ReplyTo); to != nil {
		l.need(from.presence, to)
		batch := to.Open(messageBytes + len(result.Value) + len(result.Trace))
		batch.Results = append(batch.Results, result)
	}
}

// reach returns a ledger that a segment must send to. If that is unknown or suspected, the segment fails instead.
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

// failTree stops a tree here, and has its root abort it.
func (l *Ledger) failTree(p *presence, fault *wire.Fault, trace []byte) {
	if p.isRoot() {
		l.abort(p, fault, trace)
		return
	}
	l.halt(p)
	l.sendFailure(&ledgerpb.Failure{Root: p.Tree.Root, Serial: p.Tree.Serial, Fault: fault, Trace: trace}, p.Via)
}

// sendFailure sends a failure to a foreign root, or through another ledger of the tree if the root is out of reach.
func (l *Ledger) sendFailure(failure *ledgerpb.Failure, via string) {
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
