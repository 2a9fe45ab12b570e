package format1

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"unicode/utf8"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/migrate/format1/hold"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type host struct {
	ledger     *Ledger
	segment    *segment
	unread     []byte
	written    []byte
	operations int
	at         tree.Position
	inside     bool
	over       bool
	ending
}

type ending struct {
	fault   *wire.Fault
	calls   []*format1pb.Call
	forward *format1pb.Call
}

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
	case len(value) > maxArgsBytes:
		h.fault = l.fault(contract.Failed, "the result is larger than %d bytes", maxArgsBytes)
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

func (h *host) begin(kind byte, subject string) (answer []byte, replayed bool) {
	if h.over {
		h.unwind()
	}
	if h.operations++; h.operations > maxOperations {
		h.reject(contract.Failed, "the method does more than %d operations", maxOperations)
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

func (h *host) end(kind byte, subject string, answer []byte, kept int) {
	s := h.segment
	h.written = appendField(appendField(append(h.written, kind), subject), answer)
	if s.presence.BytesUsed += uint32(operationBytes + len(subject) + len(answer) + kept); s.presence.BytesUsed > maxTreeBytes {
		h.reject(contract.Failed, "the tree uses more than %d bytes on one ledger", maxTreeBytes)
	}
	h.inside = false
}

const operationBytes = 256

// Format1 asks the contract library for the verdicts and the words of format 1.
func (h *host) Format1() {}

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
		s.Children = append(s.Children, &format1pb.Child{Method: method, Token: call.Token, StartedMs: l.sinceStart(s.presence)})
		s.Outstanding |= 1 << h.at.Started
		h.calls = append(h.calls, call)
		h.end('c', method, nil, len(args))
	}
	h.at.Started++
	return h.at.Started - 1
}

func (h *host) newCall(method string, args []byte) *format1pb.Call {
	s := h.segment
	switch _, _, _, named := request.SplitMethod(method); {
	case !named:
		h.reject(contract.NotFound, "%q is not of the form ledger/contract.method", method)
	case len(args) > maxArgsBytes:
		h.reject(contract.Failed, "the arguments for %s are larger than %d bytes", method, maxArgsBytes)
	case len(s.path) >= maxDepth:
		h.reject(contract.Failed, "the tree is more than %d calls deep", maxDepth)
	case h.at.Started >= maxFanOut:
		h.reject(contract.Failed, "the method starts more than %d calls", maxFanOut)
	}
	return &format1pb.Call{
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
	if len(fields) > maxArgsBytes {
		h.reject(contract.Failed, "the result is larger than %d bytes", maxArgsBytes)
	}
	h.forward = h.newCall(method, args)
	h.forward.Fields = fields
	h.unwind()
}

func (h *host) Emit(name string, data []byte) {
	if _, replayed := h.begin('e', name); replayed {
		return
	}
	if err := checkName("event", name); err != nil {
		h.reject(contract.Failed, "%v", err)
	}
	h.checkValue(data)
	p := h.segment.presence
	p.Events = append(p.Events, &format1pb.Emitted{Contract: h.segment.contract, Name: name, Data: data})
	h.end('e', name, nil, len(data))
}

func (h *host) Reject(code, reason string) {
	if !request.ValidName(code) || contract.Retryable(code) {
		h.reject(contract.Failed, "a contract cannot reject with the code %q: %s", code, reason)
	}
	h.reject(code, "%s", reason)
}

func (h *host) Get(key string, lock contract.Lock) []byte {
	if answer, replayed := h.begin('g', key); replayed {
		return answer
	}
	var value hold.Value
	verdict := hold.Granted
	switch lock {
	case contract.Unlocked:
		value = h.ledger.store.Get(h.fullKey(key))
	case contract.ForUpdate:
		value, verdict = h.ledger.holds.Read(h.owner(), h.at, h.fullKey(key), hold.Exclusive)
	default:
		value, verdict = h.ledger.holds.Read(h.owner(), h.at, h.fullKey(key), hold.Shared)
	}
	h.obey(verdict, key)
	record := value.JSON()
	h.end('g', key, record, 0)
	return record
}

func (h *host) Put(key string, value []byte) {
	if _, replayed := h.begin('p', key); !replayed {
		h.checkValue(value)
		h.obey(h.ledger.holds.Write(h.owner(), h.at, h.fullKey(key), hold.Record(value)), key)
		h.end('p', key, nil, len(value))
	}
}

func (h *host) Delete(key string) {
	if _, replayed := h.begin('d', key); !replayed {
		h.obey(h.ledger.holds.Write(h.owner(), h.at, h.fullKey(key), nil), key)
		h.end('d', key, nil, 0)
	}
}

func (h *host) Scan(prefix, after string, limit int) []contract.Entry {
	answer, replayed := h.begin('s', prefix)
	if !replayed {
		if limit < 1 || limit > maxScanEntries {
			h.reject(contract.Failed, "a scan's limit must be from 1 to %d", maxScanEntries)
		}
		base := h.segment.contract + "/"
		found, verdict := h.ledger.holds.Scan(h.owner(), h.at, h.fullPrefix(prefix), base+after, limit)
		h.obey(verdict, prefix)
		for _, each := range found {
			answer = appendField(appendField(answer, each.Key[len(base):]), each.Value.JSON())
		}
		h.end('s', prefix, answer, 0)
	}
	var entries []contract.Entry
	for len(answer) > 0 {
		var key, value []byte
		key, answer = cutField(answer)
		value, answer = cutField(answer)
		entries = append(entries, contract.Entry{Key: string(key), Value: value})
	}
	return entries
}

func (h *host) Open(key string) bool {
	answer, replayed := h.begin('o', key)
	if !replayed {
		created, verdict := h.ledger.holds.Open(h.owner(), h.at, h.fullKey(key))
		h.obey(verdict, key)
		if created {
			answer = []byte{1}
		}
		h.end('o', key, answer, 0)
	}
	return answer != nil
}

func (h *host) Add(key string, amount int64) {
	if _, replayed := h.begin('a', key); !replayed {
		h.obey(h.ledger.holds.Add(h.owner(), h.at, h.fullKey(key), amount), key)
		h.end('a', key, nil, 0)
	}
}

func (h *host) Balance(key string) (int64, bool) {
	answer, replayed := h.begin('b', key)
	if !replayed {
		amount, verdict := h.ledger.holds.Amount(h.owner(), h.at, h.fullKey(key))
		if verdict != hold.Missing {
			h.obey(verdict, key)
			answer = binary.AppendVarint(nil, amount)
		}
		h.end('b', key, answer, 0)
	}
	amount, _ := binary.Varint(answer)
	return amount, answer != nil
}

func (h *host) owner() *hold.Owner { return &h.segment.presence.owner }

func (h *host) fullKey(key string) string {
	if key == "" {
		h.reject(contract.Invalid, "a key is empty")
	}
	return h.fullPrefix(key)
}

func (h *host) fullPrefix(prefix string) string {
	full := h.segment.contract + "/" + prefix
	if len(full) > maxKeyBytes || !utf8.ValidString(prefix) {
		h.reject(contract.Invalid, "a key must be UTF-8, and at most %d bytes with its contract's name", maxKeyBytes)
	}
	return full
}

func (h *host) checkValue(value []byte) {
	if len(value) == 0 || len(value) > maxValueBytes {
		h.reject(contract.Failed, "a value must be from 1 to %d bytes", maxValueBytes)
	}
}

func (h *host) obey(verdict hold.Verdict, key string) {
	switch verdict {
	case hold.Granted:
	case hold.Queued, hold.Uncertain:
		h.unwind()
	case hold.Insufficient:
		h.reject(contract.Insufficient, "%s is too low", key)
	case hold.Overflow:
		h.reject(contract.Invalid, "%s would pass 2^63-1", key)
	case hold.Missing:
		h.reject(contract.NotFound, "there is no %s", key)
	case hold.WrongKind:
		h.reject(contract.Failed, "%s is used both as a record and as a balance", key)
	case hold.Unordered:
		h.reject(contract.Failed, "two branches of the tree touch %s, and no call or awaited result orders them", key)
	case hold.Undecided:
		h.reject(contract.Conflict, "what a dry run finds in %s depends on an undecided tree", key)
	case hold.Capped:
		h.fail(h.ledger.overloaded("trees rooted at %s hold too much here", h.owner().Root))
	}
}
