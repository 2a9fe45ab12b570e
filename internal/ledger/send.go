package ledger

import (
	"strings"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A message counts as its size and this much more, which also covers what it takes once decoded. A serial counts as the
// most that it can take with its count of votes.
const (
	messageBytes = stream.MessageBytes
	hopBytes     = stream.PartBytes
	serialBytes  = 16
)

func callBytes(call *ledgerpb.Call) int {
	return messageBytes + hopBytes*len(call.Hops) + call.SizeVT()
}

// ledgerOf returns the ledger of a method or a contract.
func ledgerOf(name string) string {
	ledger, _, _ := strings.Cut(name, "/")
	return ledger
}

// partsOf returns the contract and the method of a full name that is known to be well formed.
func partsOf(full string) (contract, method string) {
	contract, method, _ = strings.Cut(full[strings.IndexByte(full, '/')+1:], ".")
	return contract, method
}

// full reports whether a lane may add no more to a stream. A heavy one may fill only half of the window, so that the
// others' calls still get through.
func (l *scheduler) full(ln *lane, to *peer) bool {
	if l.meter.heavy(ln) {
		return to.Backlog() > to.Window/2
	}
	return to.Backlog() > to.Window
}

// crowdsRoot is full for the votes and failures of a tree that a third ledger has called. That ledger named the root, and
// may have made the tree up only to fill the stream to it.
func (l *scheduler) crowdsRoot(p *presence) bool {
	if root := p.forest.root; root == nil || root.Backlog() <= root.Window/2 || !l.has(rule.RootsUncrowded) {
		return false
	}
	served := l.meter.served[p.Via]
	return served != nil && *served > int64(l.meter.budget)
}

// sendCall starts a call of a segment's, or fails the segment.
func (l *strand) sendCall(ln *lane, from *segment, call *ledgerpb.Call) {
	p, destination := from.presence, ledgerOf(call.Method)
	if destination == l.name {
		if fault := l.startSegment(p, call, from.Source); fault != nil {
			fault.Method, fault.Path = call.Method, call.Path
			l.failTree(p, fault, call.Trail)
		} else {
			p.segments[len(p.segments)-1].InRound = from.staysInRound(call.Awaited[len(call.Awaited)-1])
		}
		return
	}
	to := l.reach(from, destination)
	if to == nil {
		return
	}
	if l.isUnfit(to) {
		l.failSegment(from, l.mustSwitch(to))
		return
	}
	if l.full(ln, to) {
		l.failSegment(from, l.overloaded(reason.StreamFull, destination))
		return
	}
	if p.Tree.Firing != nil && !to.has(rule.Timers) {
		l.inTurn()
		to.Probe(l.clock.ActiveMs) // It may have switched since it last spoke.
		l.failSegment(from, l.fault(contract.Unavailable, reason.NoTimers, destination))
		return
	}
	p.need(to)
	limitFormat(call, to.Format)
	if len(call.Tree.GetExpelled()) > 0 && !to.has(rule.TreesNameExpelled) {
		call.Tree = proto.CloneOf(call.Tree) // The presence shares it.
		call.Tree.Expelled = nil
	}
	call.Share, call.Guessed = l.random.Uint64(), p.restsOnGuess()
	p.Tally, call.Unasked = p.Tally^call.Share, p.unaskedFor(to)
	if l.has(rule.ElapsedTimeSent) {
		call.ElapsedMs = l.elapsedMs(p)
	}
	l.send(to, &ledgerpb.Batch{Calls: []*ledgerpb.Call{call}}, len(call.Hops))
}

// limitFormat takes out of a call what a ledger on its way does not know. Nothing beneath that ledger then needs to pass
// through it.
func limitFormat(call *ledgerpb.Call, format uint32) {
	call.Format = min(call.Format, format)
	call.OneByOne = call.OneByOne && rule.RootsRunAgain.In(call.Format)
	call.Crossed = call.Crossed && isHopeful(call)
	if !rule.CallsCarryFormat.In(call.Format) {
		call.Format, call.InTurn = 0, false
	}
}

// sendResult ends a segment with its result. One for the caller's ledger had room when its job began. One for a third ledger
// is refused if that stream is full: the caller chose that ledger, and may have done so only to fill the stream.
func (l *strand) sendResult(ln *lane, from *segment, result *ledgerpb.Result) {
	destination := from.Call.ReplyTo
	if destination == l.name {
		from.answerInRound(result.Path)
		l.finish(from, nil)
		l.onResult(l.name, result)
		return
	}
	switch to := l.reach(from, destination); {
	case to == nil:
	case destination != from.Source && (l.has(rule.FullStreamsHoldBack) || l.meter.heavy(ln)) && l.full(ln, to):
		l.failSegment(from, l.overloaded(reason.StreamFull, destination))
	default:
		l.finish(from, nil)
		from.presence.need(to)
		result.Guessed, result.Unasked = from.presence.restsOnGuess(), from.presence.unaskedFor(to)
		l.send(to, &ledgerpb.Batch{Results: []*ledgerpb.Result{result}}, len(result.Hops))
	}
}

// send sends a job's message, and charges for it.
func (l *trees) send(to *peer, message *ledgerpb.Batch, hops int) {
	overhead := messageBytes + hopBytes*hops
	if t := l.trial; t != nil { // It sends no refusals.
		encoded := t.helper.encode(message)
		t.sentBytes += len(encoded) + overhead
		t.later(func(l *strand) {
			l.mayDepend(to)
			copy(to.Reserve(len(encoded), overhead), encoded)
		})
		l.meter.spent += (len(encoded) + overhead) / bytesPerStep
		return
	}
	if refusal := len(message.Failures) > 0 && contract.Retryable(message.Failures[0].Fault.Code); !refusal {
		l.mayDepend(to)
	}
	l.meter.spent += to.Send(message, overhead) / bytesPerStep
}

// reach returns a ledger that a segment must send to. If that is unknown, absent or behind, the segment fails instead.
func (l *strand) reach(from *segment, ledger string) *peer {
	switch to := l.streams[ledger]; {
	case to == nil:
		l.failSegment(from, l.fault(contract.NotFound, reason.Unregistered, l.name, ledger))
	case to.absent():
		l.failSegment(from, l.unavailable(to))
	case l.behind(to):
		l.failSegment(from, l.leftBehind(to))
	case len(from.presence.Tree.Actors) > 0 && !to.has(rule.Delegates):
		l.failSegment(from, l.refuseActors(reason.NoDelegates, ledger))
	case from.presence.restsOnGuess() && !to.has(rule.Forecasts):
		l.failSegment(from, l.fault(contract.Conflict, reason.Guessed))
	default:
		return to
	}
	return nil
}

func (l *trees) failSegment(s *segment, fault *wire.Fault) {
	fault.Method, fault.Path = s.Call.Method, s.Call.Path
	l.failTree(s.presence, fault, l.appendSpan(extendTrace(nil, s.Call.Trail), s, true))
}

// failTree stops a tree here, and has its root abort it. If the tree has nothing here that a commit could apply or an abort
// could free, it is forgotten at once, unless a jam has kept the root from hearing of it.
func (l *trees) failTree(p *presence, fault *wire.Fault, trace []byte) {
	l.inTurn()
	fault = l.doubtGuess(p, fault)
	if p.isRoot() {
		if !l.runAgain(p, fault) {
			l.abort(p, fault, trace)
		}
		return
	}
	l.halt(p)
	l.tellRoot(p, fault, extendTrace(extendTrace(nil, p.Trace), trace))
	if p.Votes == 0 && len(p.owner.Holds()) == 0 && (p.Known || !p.forest.root.Withheld) {
		l.leave(p, 0)
	}
}

// tellRoot sends a failure to a foreign root, or through the ledger that called this one if the root is out of reach
// or crowded.
func (l *trees) tellRoot(p *presence, fault *wire.Fault, trace []byte) {
	to := p.forest.root
	if via := l.streams[p.Via]; l.crowdsRoot(p) {
		if !l.mayBePassedOn(fault) {
			full := l.overloaded(reason.StreamFull, to.Peer())
			full.Method, full.Path = fault.Method, fault.Path
			fault = full
		}
		to = via
	} else if via != nil && l.outOfReach(to) && !via.absent() {
		if l.has(rule.FaultsDoubted) && !l.mayBePassedOn(fault) {
			// The tree could not have been decided anyway, and a retry finds the fault again.
			missing := l.rootUnavailable(to)
			missing.Method, missing.Path = fault.Method, fault.Path
			fault = missing
		}
		to = via
	} else if fault.Ledger == l.name {
		l.blameIfSilent(to, fault)
	}
	l.sendFailure(to, &ledgerpb.Failure{
		Root: p.Tree.Root, Serial: p.Tree.Serial, Fault: fault, Trace: trace, Unasked: p.unaskedFor(to),
	})
}

// sendFailure may leave out the trace, or on a jammed stream the whole failure.
func (l *trees) sendFailure(to *peer, failure *ledgerpb.Failure) {
	l.inTurn()
	if to.Backlog() > to.Window/4 {
		failure.Trace = nil
	}
	if fault := failure.Fault; !contract.Retryable(fault.Code) && l.behind(to) {
		failure.Fault = l.leftBehind(to)
		failure.Fault.Method, failure.Fault.Path = fault.Method, fault.Path
	}
	failure.Fault = l.inTermsOf(to, failure.Root, failure.Fault)
	if !l.withholds(to) {
		l.send(to, &ledgerpb.Batch{Failures: []*ledgerpb.Failure{failure}}, 0)
	}
}

func (l *trees) sendAbort(to *peer, serial uint64) {
	l.inTurn()
	if !l.keepsInDoubt(to, serial) && !l.withholds(to) {
		batch := to.Open(serialBytes)
		batch.Aborts = append(batch.Aborts, serial)
	}
}
