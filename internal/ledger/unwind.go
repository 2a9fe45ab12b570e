package ledger

import (
	"runtime"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A run ends early by a panic, so a Go contract's deferred functions run after it is over. Nothing that they ask for is done.
// After a wait that loses nothing, since the method runs again and defers the same. After a failure the tree aborts anyway.
// But after a Forward the tree may commit and the method never runs again, so whatever would be skipped fails the tree.

// unwinding is the panic that ends a run early.
type unwinding struct{}

func (h *host) unwind() {
	h.over, h.inside = true, false
	panic(unwinding{})
}

func (h *host) fail(fault *wire.Fault) {
	h.stopIfOver()
	h.fault = fault
	h.unwind()
}

// stopIfOver returns only if the run has not been unwound.
func (h *host) stopIfOver() {
	if h.hasForwarded() {
		h.fault = h.ledger.fault(contract.Failed, reason.AfterForward)
	}
	if h.over {
		h.unwind()
	}
}

// hasForwarded reports whether the run has ended with a Forward that still stands. Before format 4, nothing could undo one.
func (h *host) hasForwarded() bool {
	return h.forward != nil && h.fault == nil && h.ledger.has(rule.ForwardUnwinds)
}

// isPanicking reports whether its caller runs beneath a function that a panic has called. Unwinding from there would replace
// that panic, and Go keeps no trace of one that was replaced, so a deferred Forward would commit half of a method.
func isPanicking() bool { return slices.Contains(wholeStack(runtime.Callers), panicSite) }

// wholeStack doubles its buffer until the stack fits. Fetching it in pieces would walk all the earlier frames for each piece.
func wholeStack(callers func(skip int, to []uintptr) int) []uintptr {
	for size := 64; ; size *= 2 {
		stack := make([]uintptr, size)
		if found := callers(0, stack); found < size {
			return stack[:found]
		}
	}
}

// panicSite is the place in Go's runtime from which a panic calls deferred functions.
var panicSite = func() (site uintptr) {
	defer func() {
		var caller [1]uintptr
		runtime.Callers(2, caller[:]) // It skips itself and this function.
		site, _ = caller[0], recover()
	}()
	panic(unwinding{})
}()
