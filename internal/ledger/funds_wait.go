package ledger

import (
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A wait for funds is outside wound-wait. The tree that it waits for may be younger, and may need a lock that the waiter has.
// No ledger can see that cycle, so time breaks it: the waiter is refused, and its retry queues behind the trees that have begun.
//
// The waiter must be refused before its own deadline, or it would keep its age. And any number of waiters may be ahead in the
// queue for that lock, so their waits must not add up to the other tree's deadline. Each of the two therefore gives such waits
// no more than half of the time that it has.
//
// It is not enough that waiters give way to a tree that they need. Beside a second credit they need neither, and yet they wait
// for both. So a waiter also gives way to a younger tree that has a reservation on the balance. An older one can wound the waiter
// instead, and so a slow tree cuts short no more than one wait of a call that does not need it.

// fundsWaitIsOver is for a waiter that can still be neither granted nor rejected.
func (l *timers) fundsWaitIsOver(waiter *hold.Waiter, pressed *hold.Group) bool {
	waited := l.clock.ActiveMs - waiter.SinceMs
	if waited > limits.FundsWaitMs || !l.has(rule.FundsWaitsEnd) {
		return waited > limits.FundsWaitMs
	}
	p := l.presenceOf(waiter.Owner.Root, waiter.Owner.Serial)
	left := l.leftMs(p)
	if !p.isRoot() {
		left -= p.forest.root.RoundTripMs
	}
	return waited > left || l.holds.NeedsOneOf(waiter, pressed) || l.holds.IsAheadOfOneOf(waiter, pressed)
}

// pressedForTime reports whether a tree has used half of the time with which it came here, and may yet commit in the rest.
func (l *trees) pressedForTime(owner *hold.Owner) bool {
	p := l.presenceOf(owner.Root, owner.Serial)
	left := l.leftMs(p)
	return left > 0 && l.clock.ActiveMs-p.JoinedMs > left && (p.isRoot() || !p.forest.root.absent())
}

func (l *trees) leftMs(p *presence) int64 { return allowedMs(p.Tree) - int64(l.elapsedMs(p)) }
