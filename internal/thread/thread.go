// Package thread lets a shell of goroutines, channels and timers run unchanged in a simulation.
//
// Such a shell starts goroutines, waits, reads the clock and draws random numbers only through a Runtime. The zero Runtime
// is Go's own. With a Simulator, one thread runs at a time, until it must wait, and the simulator chooses which is next.
// So a thread may use mutexes and atomics freely, as long as it never waits while it holds a mutex.
package thread

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// Simulator stands in for Go's scheduler, clock and random numbers.
type Simulator interface {
	rand.Source
	Now() time.Time
	Go(run func())
	AfterFunc(delay time.Duration, run func()) Timer
	// Await suspends the calling thread until a condition holds.
	Await(ready func() bool)
}

// Timer is what AfterFunc returns. *time.Timer is one.
type Timer interface {
	Reset(delay time.Duration) bool
	Stop() bool
}

// Runtime is where threads run.
type Runtime struct {
	// Simulator is nil in a real validator.
	Simulator Simulator
}

// Now returns the time.
func (r Runtime) Now() time.Time {
	if r.Simulator != nil {
		return r.Simulator.Now()
	}
	return time.Now()
}

// Since returns the time that has passed.
func (r Runtime) Since(then time.Time) time.Duration {
	if r.Simulator != nil {
		return r.Simulator.Now().Sub(then)
	}
	return time.Since(then)
}

// Uint64 returns a random number, which is not fit for a secret.
func (r Runtime) Uint64() uint64 {
	if r.Simulator != nil {
		return r.Simulator.Uint64()
	}
	return rand.Uint64()
}

// Go starts a thread.
func (r Runtime) Go(run func()) {
	if r.Simulator != nil {
		r.Simulator.Go(run)
	} else {
		go withRoom(run)
	}
}

// AfterFunc starts a thread after a delay.
func (r Runtime) AfterFunc(delay time.Duration, run func()) Timer {
	if r.Simulator != nil {
		return r.Simulator.AfterFunc(delay, run)
	}
	return time.AfterFunc(delay, func() { withRoom(run) })
}

// Sleep waits for a time, or for a signal if that is not nil. It reports false if the context ends first.
func (r Runtime) Sleep(ctx context.Context, longest time.Duration, signal Signal) bool {
	if signal == nil {
		signal = NewSignal()
	}
	defer r.AfterFunc(longest, signal.Raise).Stop()
	_, raised := Receive(ctx, r, signal)
	return raised
}

// All runs some parts until one of them returns or the context ends, which stops the rest. It then waits for them.
// The first part to return gives its error to stop, which must end the context.
func (r Runtime) All(ctx context.Context, stop context.CancelCauseFunc, parts ...func(context.Context) error) {
	running := Group{Runtime: r}
	for _, part := range parts {
		running.Go(func() { stop(part(ctx)) })
	}
	running.Wait()
}

// Receive takes a value from a channel with a buffer. It reports false if the context ends first.
func Receive[T any](ctx context.Context, r Runtime, from <-chan T) (value T, received bool) {
	if r.Simulator != nil && !r.await(ctx, func() bool { return len(from) > 0 }) {
		return value, false
	}
	select {
	case value = <-from:
		return value, true
	case <-ctx.Done():
		return value, false
	}
}

// Send puts a value into a channel with a buffer. If the context ends first, it returns the cause.
func Send[T any](ctx context.Context, r Runtime, to chan<- T, value T) error {
	if r.Simulator != nil && !r.await(ctx, func() bool { return len(to) < cap(to) }) {
		return context.Cause(ctx)
	}
	select {
	case to <- value:
		return nil
	case <-ctx.Done():
		return context.Cause(ctx)
	}
}

// Done waits for a context to end.
func (r Runtime) Done(ctx context.Context) { Receive[struct{}](ctx, r, nil) }

// await lets an ended context win, where a select statement would choose at random.
func (r Runtime) await(ctx context.Context, ready func() bool) bool {
	r.Simulator.Await(func() bool { return ready() || ctx.Err() != nil })
	return ctx.Err() == nil
}

// Signal wakes the one thread that receives from it.
type Signal chan struct{}

// NewSignal returns a Signal that has not been raised.
func NewSignal() Signal { return make(Signal, 1) }

// Raise does not block. A signal that is raised twice before it is received counts once.
func (s Signal) Raise() {
	select {
	case s <- struct{}{}:
	default:
	}
}

// Group is a sync.WaitGroup on a Runtime.
type Group struct {
	Runtime Runtime
	waiter  sync.WaitGroup
	count   atomic.Int64
}

// Add counts work that has yet to end.
func (g *Group) Add(count int) {
	if count != 0 {
		g.count.Add(int64(count))
		g.waiter.Add(count)
	}
}

// Go starts a thread, and counts it until it ends.
func (g *Group) Go(run func()) {
	g.Add(1)
	g.Runtime.Go(func() {
		run()
		g.Add(-1)
	})
}

// Wait returns when all the work has ended.
func (g *Group) Wait() {
	if simulator := g.Runtime.Simulator; simulator != nil {
		simulator.Await(func() bool { return g.count.Load() == 0 })
	}
	g.waiter.Wait()
}
