package ledger

import (
	"encoding/binary"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// host is the ledger as one run of one segment sees it. Every operation but a wait is logged with its answer. A later
// run takes its answers from the log until that runs out, so it repeats no effect.
type host struct {
	ledger  *strand
	segment *segment
	// unread is the part of the log that this run has not reached.
	unread []byte
	// written is what this run adds to the log. It is kept only if the segment must run again.
	written    []byte
	operations int
	at         tree.Position
	// lastKey is the latest key or prefix that the run has named, in full.
	lastKey string
	// until is the count of the block's work at which the run is suspended.
	until int
	// inside is set while the ledger's own code runs. A panic there is not the contract's, and must stop the node.
	inside bool
	// over is set once the run has been unwound or has forwarded, so that a contract that recovers can do no more.
	over bool
	ending
}

// ending is how a run ended, unless the segment returned or is waiting.
type ending struct {
	fault   *wire.Fault
	calls   []*callRecord
	forward *callRecord
	fields  []byte
	// wait is set if the run has queued for a hold.
	wait *hold.Waiter
	// suspended is set if the run has done a block's worth of work, and must go on at its next turn.
	suspended bool
}

func (l *strand) run(s *segment) ending {
	h := &l.host
	*h = host{ledger: l, segment: s, unread: s.Log, written: h.written[:0], ending: ending{calls: h.calls[:0]}}
	l.meter.spent += len(s.Call.Args)/bytesPerStep + len(s.Log)/replayedBytesPerStep
	h.until = l.spent() + l.meter.budget
	h.at.Path, h.at.Above = s.path, s.Call.Awaited
	program := l.program(s.contract, s.ContractVersion)
	if program == nil {
		return ending{fault: l.fault(contract.Failed, reason.NoContract, l.name, s.contract)}
	}
	value, panicked := h.call(program)
	if h.hasForwarded() {
		h.fault = h.checkForward(value, panicked)
	}
	if !h.inside && h.fault == nil && (h.forward != nil || !h.over && panicked == nil) {
		if fault := h.checkOldKeys(); fault != nil {
			return ending{fault: fault}
		}
	}
	switch {
	case h.inside:
		panic(panicked)
	case h.over:
		if h.fault == nil && h.forward == nil {
			s.Log = append(s.Log, h.written...)
		}
	case panicked != nil:
		h.fault = l.panicked(s, panicked)
	case len(h.unread) > 0:
		h.fault = l.fault(contract.Failed, reason.NotDeterministic)
	case len(value) > limits.ArgsBytes:
		h.fault = l.fault(contract.Failed, reason.ResultTooLarge, limits.ArgsBytes)
	case !l.keep(s.presence, len(value)):
		h.fault = l.overloaded(reason.HoldsCapped, s.presence.Tree.Root)
	default:
		s.BytesKept += uint32(len(value))
		s.Returned, s.Value, s.Log = true, value, nil
	}
	return h.ending
}

func (h *host) call(program contract.Program) (value []byte, panicked any) {
	defer func() { panicked = recover() }()
	s := h.segment
	if firing := s.firing(); firing != nil {
		timerHost{h}.claim(firing.Name)
	}
	handler := program.Method(s.method)
	if handler == nil {
		h.reject(contract.NotFound, reason.NoMethod, s.contract, s.method)
	}
	switch {
	case s.firing() != nil || handler.Allows(h):
	case h.Caller() != "":
		h.reject(contract.Unauthorized, reason.CallerBarred, h.Caller())
	default:
		h.reject(contract.Unauthorized, reason.SignersBarred, strings.Join(h.Signers(), ", "))
	}
	return handler.Run(h, s.Call.Args), nil
}

// panicked certifies a panic's words only if they are a string, and so the contract's own. An error may be worded by Go or
// by a library, and may hold an address.
func (l *strand) panicked(s *segment, value any) *wire.Fault {
	l.inTurn()
	if words, own := value.(string); own {
		return l.fault(contract.Failed, reason.PanickedWith, words)
	}
	if l.config.Panicked != nil {
		l.config.Panicked(s.Call.Method, value)
	}
	return l.fault(contract.Failed, reason.Panicked)
}

func (h *host) reject(code string, cause reason.Cause, details ...any) {
	h.fail(h.ledger.fault(code, cause, details...))
}

// begin starts an operation. If an earlier run did it, begin returns its answer. Otherwise end must follow.
func (h *host) begin(kind byte, subject string) (answer []byte, replayed bool) {
	if h.inside { // The contract has recovered from a panic of the ledger's.
		h.ledger.inTurn()
	}
	h.stopIfOver()
	h.operations++
	if h.operations > limits.Operations {
		h.reject(contract.Failed, reason.TooManyOperations, limits.Operations)
	}
	if !h.Replaying() {
		h.suspended = len(h.written) > 0 && h.ledger.spent() > h.until
		if h.suspended {
			h.unwind()
		}
		h.needRoom()
		h.inside = true
		return nil, false
	}
	h.ledger.meter.spent += replaySteps
	logged, rest := cutField(h.unread[1:])
	if h.unread[0] != kind || string(logged) != subject {
		h.reject(contract.Failed, reason.NotDeterministic)
	}
	answer, h.unread = cutField(rest)
	return answer, true
}

// end logs an operation's answer, and charges the tree for that and for what else the operation keeps.
func (h *host) end(kind byte, subject string, answer []byte, kept int) {
	l, p, size := h.ledger, h.segment.presence, len(subject)+len(answer)+kept
	h.written = appendField(appendField(append(h.written, kind), subject), answer)
	l.meter.spent += operationSteps + size/bytesPerStep
	fits := l.hasRoomToKeep(p, operationBytes+size)
	p.charge(operationBytes + size) // The hold stays until the decision, even if the tree fails now.
	p.BytesUsed += uint32(operationBytes + size)
	if p.BytesUsed > limits.TreeBytes {
		h.reject(contract.Failed, reason.TreeTooLarge, limits.TreeBytes)
	}
	if !fits {
		h.fail(l.overloaded(reason.HoldsCapped, p.Tree.Root))
	}
	h.inside = false
}

// operationBytes is about what the ledger keeps for any operation.
const operationBytes = 256

func (h *host) Ledger() string    { return h.ledger.name }
func (h *host) Signers() []string { return h.segment.presence.Tree.Signers }
func (h *host) Caller() string    { return h.segment.Call.Caller }
func (h *host) TimeMs() int64     { return h.segment.presence.Tree.StartedMs }
func (h *host) Replaying() bool   { return len(h.unread) > 0 }

// Spend implements contract.Meter.
func (h *host) Spend(steps int) { h.ledger.meter.spent += max(steps, 0) }

func (h *host) Start(method string, args []byte) int {
	if _, replayed := h.begin('c', method); !replayed {
		l, s := h.ledger, h.segment
		lineage := l.random.Uint64()
		call := h.newCall(method, args, lineage)
		child := s.addChild()
		for i := 0; i < limits.TokenBytes; i += 8 {
			binary.LittleEndian.PutUint64(child.token[i:], l.random.Uint64())
		}
		child.Method, child.Token, child.Lineage, child.StartedMs = method, child.token[:], lineage, l.sinceStart(s.presence)
		child.Awaited = h.at.Awaited
		call.ReplyTo, call.Token = l.name, child.Token
		if s.path != "" {
			call.Trail = l.appendSpan(slices.Clip(s.Call.Trail), s, false)
		}
		s.Outstanding |= 1 << h.at.Started
		h.calls = append(h.calls, call)
		h.end('c', method, nil, len(args))
	}
	h.at.Started++
	return h.at.Started - 1
}

func (h *host) newCall(method string, args []byte, lineage uint64) *callRecord {
	s := h.segment
	switch _, _, _, named := request.SplitMethod(method); {
	case !named:
		h.reject(contract.NotFound, reason.NotAMethod, method)
	case len(args) > limits.ArgsBytes:
		h.reject(contract.Failed, reason.ArgumentsTooLarge, method, limits.ArgsBytes)
	case len(s.path) >= limits.Depth:
		h.reject(contract.Failed, reason.TreeTooDeep, limits.Depth)
	case h.at.Started >= limits.FanOut:
		h.reject(contract.Failed, reason.TooManyCalls, limits.FanOut)
	}
	call := h.ledger.records.newCall(s.Call)
	h.ledger.records.calls.Retire(call) // By the next tidying it has been sent, or its segment has a copy.
	call.Tree, call.Method, call.Args = s.presence.Tree, method, args
	call.Caller = s.Call.Method[:len(s.Call.Method)-len(s.method)-1]
	call.Path = append(call.Path, byte(h.at.Started))
	call.Awaited, call.Lineage = append(call.Awaited, h.at.Awaited), append(call.Lineage, lineage)
	if h.ledger.has(rule.ProvenLineage) {
		call.Marks = s.appendMarks(call.Marks, h.at.Awaited)
	}
	return call
}

func (h *host) Wait(call int) []byte {
	if call < 0 || call >= h.at.Started {
		h.reject(contract.Failed, reason.NotStarted)
	}
	if !h.hasForwarded() { // A Forward has waited for every call.
		h.await(1 << call)
	}
	value := h.segment.Children[call].Value
	h.ledger.meter.spent += replaySteps + len(value)/bytesPerStep
	return value
}

func (h *host) await(calls uint64) {
	h.stopIfOver()
	if h.segment.Outstanding&calls != 0 {
		h.segment.Needed = calls
		h.unwind()
	}
	h.at.Awaited |= calls
}

func (h *host) Forward(method string, args, fields []byte) {
	h.await(1<<h.at.Started - 1)
	if h.Replaying() {
		h.reject(contract.Failed, reason.NotDeterministic)
	}
	returns := h.Follows(rule.ForwardReturns)
	if !returns && h.ledger.has(rule.ForwardUnwinds) && isPanicking() {
		h.reject(contract.Failed, reason.Panicked)
	}
	var lineage uint64
	if h.ledger.has(rule.ProvenLineage) {
		lineage = h.ledger.random.Uint64()
	}
	h.forward, h.fields = h.newCall(method, args, lineage), fields
	h.over = true
	if !returns {
		h.unwind()
	}
}

func (h *host) Reject(code, words string) {
	h.checkCode(code, words)
	if len(words) > limits.ReasonBytes && h.Follows(rule.CutReasonsMarked) {
		const mark = "..."
		words = clip(words, limits.ReasonBytes-len(mark)) + mark
	}
	h.fail(&wire.Fault{Code: code, Ledger: h.ledger.name, Reason: clip(words, limits.ReasonBytes)})
}

// RejectFor implements reason.Rejecter.
func (h *host) RejectFor(code string, cause reason.Cause, details ...string) {
	h.checkCode(code, string(cause))
	h.fail(h.ledger.faultOf(code, cause, details))
}

// isContractsCode keeps for the ledger the codes that tell a client to retry, or that its id is taken.
func isContractsCode(code string) bool {
	return request.ValidName(code) && !contract.Retryable(code) && code != request.IDReused
}

func (h *host) checkCode(code, words string) {
	if !isContractsCode(code) {
		h.reject(contract.Failed, reason.BadCode, code, words)
	}
}
