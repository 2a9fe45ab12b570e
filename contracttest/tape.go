package contracttest

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/wire"
)

// tape is a host that records what a method does. If it has an original, it takes its answers from that instead of
// from the ledger.
type tape struct {
	contract.Host
	original *tape
	failing  bool
	// log shows words that a ledger leaves out of a reason.
	log   func(words string)
	steps []step
	// asking is set within an operation, so that a panic is then the host's and not the method's.
	asking bool
}

type step struct {
	operation string
	// An operation that waits or fails has no answer.
	answered bool
	answer   any
}

func (t *tape) operation(i int) string {
	if i >= len(t.steps) {
		return "nothing more"
	}
	return t.steps[i].operation
}

func ask[T any](t *tape, live func() T, format string, args ...any) T {
	i := len(t.steps)
	t.steps = append(t.steps, step{operation: fmt.Sprintf(format, args...)})
	t.asking = true
	if t.original == nil {
		answer := live()
		t.steps[i].answered, t.steps[i].answer, t.asking = true, answer, false
		return answer
	}
	if t.original.operation(i) != t.operation(i) || !t.original.steps[i].answered {
		panic("contracttest: end of tape")
	}
	t.asking = false
	return t.original.steps[i].answer.(T)
}

func (t *tape) do(live func(), format string, args ...any) {
	ask(t, func() bool { live(); return true }, format, args...)
}

func (t *tape) run(handler contract.Handler, args []byte) []byte {
	defer t.notePanic()
	result := handler.Run(t, args)
	t.do(t.failIfAsked, "return %s", result)
	return result
}

func (t *tape) allows(handler contract.Handler) bool {
	defer t.notePanic()
	allowed := handler.Allows(t)
	t.do(func() {}, "allow the call: %t", allowed)
	return allowed
}

// notePanic makes a step of a method's own panic, since a ledger certifies its words.
func (t *tape) notePanic() {
	cause := recover()
	if words, own := cause.(string); own && !t.asking {
		t.steps = append(t.steps, step{operation: "panic with " + words})
	}
	if cause != nil {
		panic(cause)
	}
}

func (t *tape) failIfAsked() {
	if t.failing {
		t.Host.Reject(contract.Failed, "the test made this method fail")
	}
}

// Spend charges the ledger for the first run alone, since a validator makes no others.
func (t *tape) Spend(steps int) {
	if meter, ok := t.Host.(contract.Meter); ok && t.original == nil {
		meter.Spend(steps)
	}
}

// Replaying makes the method encode every operand, so that they can be compared.
func (t *tape) Replaying() bool { return false }

func (t *tape) Get(key string, lock contract.Lock) []byte {
	return ask(t, func() []byte { return t.Host.Get(key, lock) }, "get %q in lock mode %d", key, lock)
}

func (t *tape) Put(key string, value []byte) {
	t.do(func() { t.Host.Put(key, value) }, "put %q %s", key, value)
}

func (t *tape) Delete(key string) { t.do(func() { t.Host.Delete(key) }, "delete %q", key) }

func (t *tape) Scan(prefix, after string, limit int) []contract.Entry {
	scan := func() []contract.Entry { return t.Host.Scan(prefix, after, limit) }
	return ask(t, scan, "scan %d of %q after %q", limit, prefix, after)
}

func (t *tape) Open(key string) bool {
	return ask(t, func() bool { return t.Host.Open(key) }, "open %q", key)
}

func (t *tape) Add(key string, amount int64) {
	t.do(func() { t.Host.Add(key, amount) }, "add %d to %q", amount, key)
}

func (t *tape) Balance(key string) (amount int64, found bool) {
	type balance struct {
		amount int64
		found  bool
	}
	b := ask(t, func() (b balance) { b.amount, b.found = t.Host.Balance(key); return b }, "read balance %q", key)
	return b.amount, b.found
}

func (t *tape) Start(method string, args []byte) int {
	return ask(t, func() int { return t.Host.Start(method, args) }, "call %s %s", method, args)
}

func (t *tape) Wait(call int) []byte {
	return ask(t, func() []byte { return t.Host.Wait(call) }, "wait for call %d", call)
}

func (t *tape) Forward(method string, args, fields []byte) {
	t.do(func() { t.failIfAsked(); t.Host.Forward(method, args, fields) }, "forward to %s %s with %s", method, args, fields)
}

func (t *tape) Emit(name string, data []byte) {
	t.do(func() { t.Host.Emit(name, data) }, "emit %s %s", name, data)
}

func (t *tape) EmitTo(members []string, name string, data []byte) {
	t.do(func() { t.Host.(contract.Announcer).EmitTo(members, name, data) }, "emit %s %s to %q", name, data, members)
}

func (t *tape) Append(log string, entry []byte) {
	t.do(func() { t.Host.(contract.Appender).Append(log, entry) }, "append %s to %q", entry, log)
}

func (t *tape) Ask(terms []byte) []byte {
	return slices.Clone(ask(t, func() []byte { return t.Host.(contract.Asker).Ask(terms) }, "ask its port for %q", terms))
}

func (t *tape) AskCall(method string, args []byte) []byte {
	return ask(t, func() []byte { return t.Host.(contract.Asker).AskCall(method, args) }, "ask its port to %s %s", method, args)
}

func (t *tape) Asked() []contract.Order {
	tries := slices.Clone(ask(t, func() []contract.Order { return t.Host.(contract.Asker).Asked() }, "list its tree's tries"))
	for i := range tries {
		tries[i].Terms = slices.Clone(tries[i].Terms)
	}
	return tries
}

func (t *tape) Place() []byte {
	return slices.Clone(ask(t, func() []byte { return t.Host.(contract.Asker).Place() }, "read its port's place"))
}

func (t *tape) RequireReconciled(part string) {
	t.do(func() { t.Host.(contract.Asker).RequireReconciled(part) }, "require that %q reconciles in its port", part)
}

func (t *tape) Reject(code, words string) {
	t.do(func() { t.Host.Reject(code, words) }, "reject as %s: %s", code, words)
}

func (t *tape) RejectFor(code string, cause reason.Cause, details ...string) {
	t.do(func() {
		if rejecter, ok := t.Host.(reason.Rejecter); ok {
			rejecter.RejectFor(code, cause, details...)
		}
		t.Host.Reject(code, reason.Text(&wire.Fault{Cause: string(cause), Details: details}))
	}, "reject as %s for %s: %q", code, cause, details)
}

func (t *tape) Uncertified(words string) {
	if t.original == nil {
		t.log(words)
	}
}
