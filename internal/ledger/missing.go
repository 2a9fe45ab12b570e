package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Silence does not say which end is at fault, and clients hold their retries until the ledger that a refusal names is
// back. So a ledger that hears from nobody names itself. A holder that misses only the root names itself too, if the
// failure has a way round: the root is then in touch with others, and lacks this ledger. If the failure must wait for the
// root, then by the time that the root reads it, it is the root that has been away.

// absent reports whether trees cannot count on a peer.
func (p *peer) absent() bool {
	return p.Suspected || p.Expelled || p.Unnamed || p.Jammed() || p.Restart != nil || p.Unreadable != 0
}

// outOfReach reports whether a root's decision could not be counted on to come.
func (l *peering) outOfReach(root *peer) bool {
	return root.absent() || l.unheard(root) || l.unvouched(root)
}

// unheard reports whether a peer may never have registered this ledger. Every ledger registers the founders. It
// hears a latecomer only once it has registered that one by a proposal, and then it sends a greeting.
func (l *peering) unheard(p *peer) bool { return l.latecomer && p.Received == 0 || p.isStranger() }

// excused reports whether a peer's silence is no sign of trouble, since it need never register this ledger.
func (l *peering) excused(p *peer) bool { return l.has(rule.LatecomersExcused) && l.unheard(p) }

func (l *peering) unavailable(missing *peer) *wire.Fault {
	cause := reason.NoAnswer
	if missing.Expelled {
		cause = reason.Expelled
	} else if missing.Unnamed {
		cause = reason.Unvouched
	}
	fault := l.fault(contract.Unavailable, cause, l.name, missing.Peer())
	fault.RetryAfterMs = limits.RetryAfterMs
	if missing.Expelled || !missing.Unnamed && !l.cutOff() {
		fault.Ledger = missing.Peer()
	}
	return fault
}

func (l *peering) rootUnavailable(root *peer) *wire.Fault {
	fault := l.unavailable(root)
	fault.Ledger = l.name
	if l.unheard(root) && !root.Expelled {
		fault.Cause = string(reason.NeverHeard)
	} else if l.unvouched(root) {
		fault.Cause = string(reason.Unvouched)
	}
	return fault
}

// lose fails the trees that need a ledger which has just become absent.
func (l *trees) lose(missing *peer) {
	missing.trees.each(l.returnSpare)
	l.eachPresence(func(p *presence) {
		switch {
		case p.Failed || !slices.Contains(p.peers, missing):
		case p.forest.root == missing:
			l.failTree(p, l.rootUnavailable(missing), nil)
		default:
			l.failTree(p, l.unavailable(missing), nil)
		}
	})
}

// returnSpare is for a tree whose decision may be long in coming.
func (l *presences) returnSpare(p *presence) {
	if l.holds.ReturnSpare(&p.owner) {
		l.unpark(p)
	}
}

// blameIfSilent is for a fault that a holder has given in its own name, and that now goes to the root.
func (l *peering) blameIfSilent(root *peer, fault *wire.Fault) {
	if fault.Code == contract.Unavailable && root != nil && l.silent(root) && !l.cutOff() {
		fault.Ledger = root.Peer()
	}
}

func (l *peering) silent(p *peer) bool { return p.Suspected || p.Late(l.clock.ActiveMs) }

func (l *peering) cutOff() bool {
	silent := 0
	for _, p := range l.peers {
		switch {
		case l.excused(p):
		case l.silent(p):
			silent++
		case p.Used():
			return false
		}
	}
	return silent > 1
}
