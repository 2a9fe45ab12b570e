// Package agenda is the clock of a simulation: a list of things to do, each at its time.
package agenda

import (
	"cmp"
	"slices"
	"time"
)

// Agenda starts empty, at time zero.
type Agenda struct {
	now    time.Duration
	events []event // latest first
}

type event struct {
	at time.Duration
	do func()
}

// Now is the time of what is being done.
func (a *Agenda) Now() time.Duration { return a.now }

// After schedules something. Things that fall due together happen in the order that they were scheduled.
func (a *Agenda) After(delay time.Duration, do func()) {
	at := a.now + max(delay, 0)
	i, _ := slices.BinarySearchFunc(a.events, at, func(e event, at time.Duration) int { return cmp.Compare(at, e.at) })
	a.events = slices.Insert(a.events, i, event{at, do})
}

// Next moves the time to the next thing to do and returns it, or nil if there is none.
func (a *Agenda) Next() func() {
	if len(a.events) == 0 {
		return nil
	}
	next := a.events[len(a.events)-1]
	a.events, a.now = a.events[:len(a.events)-1], next.at
	return next.do
}
