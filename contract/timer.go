package contract

import (
	"time"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Timer has the ledger call one of the contract's own methods at some time. That starts a new tree, which no member has signed.
// Its only signer is the contract, as "ledger:contract". The method's rules are not asked, so one with none is for timers alone.
//
// A firing is tried again for as long as it is refused, and commits at most once.
type Timer struct {
	At     time.Time
	Method string
	// Args may be nil for a method that takes an empty object.
	Args any
	// OnReject, if it is set, is called in the same way, with the same arguments, if Method's tree is rejected.
	OnReject string
	// Parties may list the timer, and see its outcomes, traces and events. If it is nil, they are the signers of the tree that
	// sets the timer, or that tree's own parties if a timer started it.
	Parties []string
}

// Firing is the timer that has started a tree.
type Firing struct {
	Name string
	// At is the time for which it was set. The tree's own time is later.
	At time.Time
	// In a firing of OnReject, Rejection is the code with which the timer's method was rejected, and RejectedBy is the ledger.
	Rejection, RejectedBy string
}

// Scheduler is a Host that has timers. Every ledger's Host is one.
type Scheduler interface {
	// Schedule sets a timer if the tree commits.
	Schedule(name string, atMs int64, method string, args []byte, onReject string, parties []string)
	// Unschedule removes a timer if the tree commits, and rejects the tree if there is none.
	Unschedule(name string)
	// Scheduled returns the time for which a timer is set.
	Scheduled(name string) (atMs int64, found bool)
	// Firing returns the timer that has called this segment's method.
	Firing() (firing Firing, found bool)
}

// Schedule sets a timer if the tree commits, in place of any other of the contract's that has this name.
func (c Context) Schedule(name string, timer Timer) {
	args := []byte("{}")
	if timer.Args != nil {
		args = operand(c, timer.Args)
	}
	atMs := int64(-1) // UnixMilli may wrap round.
	if !timer.At.Before(time.UnixMilli(0)) && !timer.At.After(time.UnixMilli(limits.LatestTimerMs)) {
		atMs = timer.At.UnixMilli()
	}
	c.host.(Scheduler).Schedule(name, atMs, timer.Method, args, timer.OnReject, timer.Parties)
}

// Unschedule removes a timer if the tree commits. It rejects the call as not_found if there is no such timer, so it never commits
// as well as that timer's firing. The firing itself may call it, to no effect.
func (c Context) Unschedule(name string) { c.host.(Scheduler).Unschedule(name) }

// Scheduled returns the time for which a timer is set. It locks the timer, which cannot fire until the tree is decided.
func (c Context) Scheduled(name string) (at time.Time, found bool) {
	atMs, found := c.host.(Scheduler).Scheduled(name)
	if !found {
		return at, false
	}
	return time.UnixMilli(atMs).UTC(), true
}

// Firing returns the timer that has called this method, if one has.
func (c Context) Firing() (firing Firing, found bool) { return c.host.(Scheduler).Firing() }

// Checker is a Handler whose arguments can be checked long before it runs, as a timer's are.
type Checker interface {
	// Check rejects the call through the host, unless Run would take these arguments.
	Check(host Host, args []byte)
}

// Check implements Checker.
func (f *function[A, R]) Check(host Host, args []byte) {
	if _, misfit := decode[A](host, args, fromCaller); misfit != nil {
		fault.At("the timer's arguments", misfit).Reject(host, Invalid)
	}
}
