package ledger

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// host is the ledger as one run of one segment sees it. Every operation but a wait is logged with its answer. A later
// run takes its answers from the log until that runs out, so it repeats no effect.
type host struct {
	ledger  *Ledger
	segment *segment
	// unread is the part of the log that this run has not reached.
	unread []byte
	// written is what this run adds to the log. It is kept only if the segment must run again.
	written    []byte
	operations int
	at         tree.Position
	// inside is set while the ledger's own code runs. A panic there is not the contract's, and must stop the node.
	inside bool
	// over is set once the run has been unwound, so that a contract that recovers can do no more.
	over bool
	ending
}

// ending is how a run ended, unless the segment returned or is waiting.
type ending struct {
	fault   *wire.Fault
	calls   []*ledgerpb.Call
	forward *ledgerpb.Call
}

// unwinding is the panic that ends a run early.
type unwinding struct{}

func (l *Ledger) run(s *segment) ending {
	h := &l.host
	*h = host{ledger: l, segment: s, unread: s.Log, written: h.written[:0]}
	h.at.Path, h.at.Above = s.path, s.Call.Awaited
	program := l.program(s.contract, s.ContractVersion)
	if program == nil {
		return ending{fault: l.fault(contract.Failed, "the contract is missing")}
	}
	value, panicked := h.call(program)
	switch {
	case h.inside:
		panic(panicked)
	case h.over:
		if h.fault == nil && h.forward == nil {
			s.Log = append(s.Log, h.written...)
		}
	case panicked != nil:
		h.fault = l.fault(contract.Failed, "the contract panicked: %s", describe(panicked))
	case len(h.unread) > 0:
		h.fault = l.fault(contract.Failed, notDeterministic)
	case len(value) > limits.ArgsBytes:
		h.fault = l.fault(contract.Failed, "the result is larger than %d bytes", limits.ArgsBytes)
	default:
		s.Returned, s.Value, s.Log = true, value, nil
	}
	return h.ending
}

const notDeterministic = "the contract is not deterministic: it did something else when it was run again"

func (h *host) call(program contract.Program) (value []byte, panicked any) {
	defer func() { panicked = recover() }()
	s := h.segment
	handler := program.Method(s.method)
	if handler == nil {
		h.reject(contract.NotFound, "contract %s has no method %s", s.contract, s.method)
	}
	if !handler.Allows(h) {
		h.reject(contract.Unauthorized, "%s may not call this method", h.who())
	}
	return handler.Run(h, s.Call.Args), nil
}

func (h *host) who() string {
	if h.Caller() != "" {
		return h.Caller()
	}
	return "a call signed by " + strings.Join(h.Signers(), ", ")
}

// describe words a panic alike on every validator, which printing an address would not.
func describe(panicked any) string {
	switch cause := panicked.(type) {
	case string:
		return cause
	case error:
		return cause.Error()
	}
	return fmt.Sprintf("a value of type %T", panicked)
}

func (h *host) unwind() {
	h.over, h.inside = true, false
	panic(unwinding{})
}

func (h *host) fail(fault *wire.Fault) {
	if !h.over {
		h.fault = fault
	}
	h.unwind()
}

func (h *host) reject(code, format string, args ...any) {
	h.fail(h.ledger.fault(code, format, args...))
}

// begin starts an operation. If an earlier run did it, begin returns its answer. Otherwise end must follow.
func (h *host) begin(kind byte, subject string) (answer []byte, replayed bool) {
	if h.over {
		h.unwind()
	}
	if h.operations++; h.operations > limits.Operations {
		h.reject(contract.Failed, "the method does more than %d operations", limits.Operations)
	}
	if !h.Replaying() {
		h.inside = true
		return nil, false
	}
	logged, rest := cutField(h.unread[1:])
	if h.unread[0] != kind || string(logged) != subject {
		h.reject(contract.Failed, notDeterministic)
	}
	answer, h.unread = cutField(rest)
	return answer, true
}

// end logs an operation's answer, and charges the tree for that and for what else the operation keeps.
func (h *host) end(kind byte, subject string, answer []byte, kept int) {
	s := h.segment
	h.written = appendField(appendField(append(h.written, kind), subject), answer)
	if s.presence.BytesUsed += uint32(operationBytes + len(subject) + len(answer) + kept); s.presence.BytesUsed > limits.TreeBytes {
		h.reject(contract.Failed, "the tree uses more than %d bytes on one ledger", limits.TreeBytes)
	}
	h.inside = false
}

// operationBytes is about what the ledger keeps for any operation.
const operationBytes = 256

func (h *host) Ledger() string    { return h.ledger.name }
func (h *host) ID() string        { return h.segment.Call.Tree.Id }
func (h *host) Signers() []string { return h.segment.Call.Tree.Signers }
func (h *host) Caller() string    { return h.segment.Call.Caller }
func (h *host) TimeMs() int64     { return h.segment.Call.Tree.StartedMs }
func (h *host) Replaying() bool   { return len(h.unread) > 0 }

func (h *host) Start(method string, args []byte) int {
	if _, replayed := h.begin('c', method); !replayed {
		l, s := h.ledger, h.segment
		call := h.newCall(method, args)
		call.ReplyTo, call.ReplyDepth, call.Token = l.name, uint32(len(call.Path)), l.random.Uint64()
		if s.path != "" {
			call.Trail = l.appendSpan(slices.Clip(s.Call.Trail), s, false)
		}
		s.Children = append(s.Children, &ledgerpb.Child{Method: method, Token: call.Token, StartedMs: l.sinceStart(s.presence)})
		s.Outstanding |= 1 << h.at.Started
		h.calls = append(h.calls, call)
		h.end('c', method, nil, len(args))
	}
	h.at.Started++
	return h.at.Started - 1
}

func (h *host) newCall(method string, args []byte) *ledgerpb.Call {
	s := h.segment
	switch _, _, _, named := request.SplitMethod(method); {
	case !named:
		h.reject(contract.NotFound, "%q is not of the form ledger/contract.method", method)
	case len(args) > limits.ArgsBytes:
		h.reject(contract.Failed, "the arguments for %s are larger than %d bytes", method, limits.ArgsBytes)
	case len(s.path) >= limits.Depth:
		h.reject(contract.Failed, "the tree is more than %d calls deep", limits.Depth)
	case h.at.Started >= limits.FanOut:
		h.reject(contract.Failed, "the method starts more than %d calls", limits.FanOut)
	}
	return &ledgerpb.Call{
		Tree: s.Call.Tree, Method: method, Args: args, Caller: s.Call.Method[:len(s.Call.Method)-len(s.method)-1],
		Path:    append(slices.Clip(s.Call.Path), byte(h.at.Started)),
		Awaited: append(slices.Clip(s.Call.Awaited), h.at.Awaited),
	}
}

func (h *host) Wait(call int) []byte {
	if call < 0 || call >= h.at.Started {
		h.reject(contract.Failed, "the method waits for a call that it has not started")
	}
	h.await(1 << call)
	return h.segment.Children[call].Value
}

func (h *host) await(calls uint64) {
	if h.over {
		h.unwind()
	}
	if h.segment.Outstanding&calls != 0 {
		h.segment.Needed = calls
		h.unwind()
	}
	h.at.Awaited |= calls
}

func (h *host) Forward(method string, args, fields []byte) {
	h.await(1<<h.at.Started - 1)
	if h.Replaying() {
		h.reject(contract.Failed, notDeterministic)
	}
	if len(fields) > limits.ArgsBytes {
		h.reject(contract.Failed, "the result is larger than %d bytes", limits.ArgsBytes)
	}
	h.forward = h.newCall(method, args)
	h.forward.Fields = fields
	h.unwind()
}

func (h *host) Emit(name string, data []byte) {
	if _, replayed := h.begin('e', name); replayed {
		return
	}
	if err := request.CheckName("event", name); err != nil {
		h.reject(contract.Failed, "%v", err)
	}
	h.checkValue(data)
	p := h.segment.presence
	p.Events = append(p.Events, &ledgerpb.Emitted{Contract: h.segment.contract, Name: name, Data: data})
	h.end('e', name, nil, len(data))
}

func (h *host) Reject(code, reason string) {
	if !request.ValidName(code) || contract.Retryable(code) {
		h.reject(contract.Failed, "a contract cannot reject with the code %q: %s", code, reason)
	}
	h.reject(code, "%s", reason)
}
