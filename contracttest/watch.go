package contracttest

import (
	"cmp"
	"fmt"
	"runtime"
	"runtime/debug"
	"sync"

	"harbourline.example/calltree/contract"
)

// reruns is how often each run of a method is repeated. Go orders a map of two keys differently one time in eight, so
// this many miss that about once in 5,000 tests.
const reruns = 64

// Fail makes every segment of ledger/contract.method fail at its very end, once it has made its writes and calls,
// until restore is called. The tree is rejected as failed.
func (n *Network) Fail(method string) (restore func()) {
	n.t.Helper()
	n.ledgerOf(method)
	n.failing[method] = true
	return func() { delete(n.failing, method) }
}

// watched is a program whose methods can be made to fail, and are checked for determinism.
type watched struct {
	contract.Program
	network *Network
	name    string
}

func (w watched) Method(name string) contract.Handler {
	handler := w.Program.Method(name)
	if handler == nil {
		return nil
	}
	return watchedHandler{handler, w.network, w.name + "." + name}
}

func (w watched) JudgeRead(member, key string, value func() []byte) (allowed bool, steps int, err error) {
	defer w.showFailure(key, &err)
	value = sync.OnceValue(value) // The ledger charges for each look.
	return w.judge(key, func() (bool, int, error) { return contract.JudgeOf(w.Program).JudgeRead(member, key, value) })
}

func (w watched) JudgeStatement(member, key string) (allowed bool, steps int, err error) {
	defer w.showFailure(key, &err)
	return w.judge(key, func() (bool, int, error) { return contract.JudgeOf(w.Program).JudgeStatement(member, key) })
}

// judge asks a read rule repeatedly.
func (w watched) judge(key string, rule func() (bool, int, error)) (allowed bool, steps int, err error) {
	allowed, steps, err = rule()
	for range reruns {
		if again, _, failure := rule(); again != allowed || (failure == nil) != (err == nil) {
			w.network.divergence = cmp.Or(w.network.divergence, fmt.Sprintf("a read rule of %s is not deterministic on %s", w.name, key))
		}
	}
	return allowed, steps, err
}

// showFailure logs why a rule has failed, since a ledger tells a reader only where.
func (w watched) showFailure(key string, err *error) {
	if cause := recover(); cause != nil {
		w.network.t.Logf("contracttest: a read rule of %s panicked on %s: %v\n%s", w.name, key, cause, debug.Stack())
		panic(cause)
	}
	if *err != nil {
		w.network.t.Logf("contracttest: a read rule of %s failed on %s: %v", w.name, key, *err)
	}
}

type watchedHandler struct {
	contract.Handler
	network *Network
	name    string
}

func (w watchedHandler) Allows(host contract.Host) bool {
	return repeatedly(w, host, func(t *tape) bool { return t.allows(w.Handler) })
}

// showPanic logs a panic of Go's runtime, whose text a ledger does not certify, with the place where it happened.
func (w watchedHandler) showPanic(host contract.Host) {
	cause := recover()
	if err, ok := cause.(runtime.Error); ok {
		w.network.t.Logf("contracttest: %s/%s panicked: %v\n%s", host.Ledger(), w.name, err, debug.Stack())
	}
	if cause != nil {
		panic(cause)
	}
}

func (w watchedHandler) Run(host contract.Host, args []byte) []byte {
	return repeatedly(w, host, func(t *tape) []byte { return t.run(w.Handler, args) })
}

// repeatedly runs a method or its rule on a host, and then again on the answers that it got.
func repeatedly[T any](w watchedHandler, host contract.Host, run func(*tape) T) T {
	defer w.showPanic(host)
	method := host.Ledger() + "/" + w.name
	first := &tape{Host: host, failing: w.network.failing[method]}
	first.log = func(words string) { w.network.t.Logf("contracttest: %s: %s", method, words) }
	defer func() { // A run that waits or fails unwinds through here.
		for range reruns {
			w.network.divergence = cmp.Or(w.network.divergence, rerun(method, first, run))
		}
	}()
	return run(first)
}

// rerun runs the method on the answers of the first run, and says how it differed.
func rerun[T any](method string, first *tape, run func(*tape) T) (divergence string) {
	again := &tape{Host: first.Host, original: first}
	defer func() {
		_ = recover() // Running off the end of the tape, or the method's own panic.
		for i := range max(len(first.steps), len(again.steps)) {
			if was, is := first.operation(i), again.operation(i); was != is {
				divergence = fmt.Sprintf("%s is not deterministic: on the same answers, step %d was\n\t%s\nand then\n\t%s",
					method, i+1, was, is)
				return
			}
		}
	}()
	run(again)
	return ""
}
