package ledger

import (
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A run ends early by a panic, so a Go contract's deferred functions run after it is over. Nothing that they ask for is done.
// After a wait that loses nothing, since the method runs again and defers the same. After a failure the tree aborts anyway.
//
// A Forward ends a run too, but without a panic, so that the ledger sees how the method itself ends. The tree may then commit
// and the method never runs again. So it must return nothing, and whatever else it asks for fails the tree.

// unwinding is the panic that ends a run early.
type unwinding struct{}

func (h *host) unwind() {
	h.over, h.inside = true, false
	panic(unwinding{})
}

func (h *host) fail(fault *wire.Fault) {
	if !h.hasForwarded() || !h.Follows(rule.ForwardReturns) {
		h.stopIfOver()
	}
	h.fault = fault
	h.unwind()
}

// stopIfOver returns only if the run has not ended.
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

// checkForward returns a fault unless a method that has forwarded went on to end in the one way that it may.
func (h *host) checkForward(value []byte, panicked any) *wire.Fault {
	switch {
	case panicked != nil && panicked != (unwinding{}):
		return h.ledger.panicked(h.segment, panicked)
	case len(value) > 0 && h.Follows(rule.ForwardReturns):
		return h.ledger.fault(contract.Failed, reason.ResultBesideForward)
	}
	return nil
}
