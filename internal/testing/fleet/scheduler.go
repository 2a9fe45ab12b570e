package fleet

import (
	"fmt"
	"iter"
	"runtime/debug"
	"slices"
	"time"

	"harbourline.example/calltree/internal/thread"
)

// spinLimit is how often in a row a timer may be set to a time that has passed.
const spinLimit = 1000

// scheduler is the thread.Simulator of one process. Each thread is a coroutine, which an event on the agenda resumes and
// which runs until it must wait. Time passes only then, so whatever stands for work or for a disk sleeps.
type scheduler struct {
	*machine
	// killed is set when the process ends. Its threads then never run again.
	killed  bool
	current *coroutine
	waiting []*coroutine
	// observe is called whenever the process has done something.
	observe func()
}

// coroutine runs one thread after another, since a new one would have to grow its stack again.
type coroutine struct {
	resume func() (ended, _ bool)
	yield  func(ended bool) bool
	stop   func()
	run    func()
	ready  func() bool
}

// closing is the panic that ends a thread when its fleet is closed.
type closing struct{}

func (f *Fleet) coroutineFor(run func()) (c *coroutine) {
	if last := len(f.idle) - 1; last >= 0 {
		c, f.idle = f.idle[last], f.idle[:last]
		c.run = run
		return c
	}
	c = &coroutine{run: run}
	f.coroutines = append(f.coroutines, c)
	c.resume, c.stop = iter.Pull(func(yield func(bool) bool) {
		defer func() {
			if cause := recover(); cause != nil && cause != (closing{}) {
				panic(fmt.Sprintf("%v\n%s", cause, debug.Stack()))
			}
		}()
		c.yield = yield
		for more := true; more; more = yield(true) {
			c.run()
		}
	})
	return c
}

// Close ends every thread. The fleet is of no use afterwards.
func (f *Fleet) Close() {
	for _, c := range f.coroutines {
		c.stop()
	}
}

// later schedules something that waits out a pause, and lapses if the process ends first.
func (s *scheduler) later(delay time.Duration, do func()) { s.After(delay, func() { s.awake(do) }) }

func (s *scheduler) awake(do func()) {
	if s.pauses > 0 {
		s.stalled = append(s.stalled, func() { s.awake(do) })
	} else if stopped := s.stoppedFor(); stopped > 0 {
		s.later(stopped, do)
	} else if !s.killed {
		do()
	}
}

// start runs a new thread at once. No other thread of the process may be running.
func (s *scheduler) start(run func()) { s.enter(s.coroutineFor(run)) }

func (s *scheduler) enter(c *coroutine) {
	s.current = c
	if ended, _ := c.resume(); ended {
		s.idle = append(s.idle, c)
	}
	s.current = nil
	if s.killed {
		return
	}
	s.waiting = slices.DeleteFunc(s.waiting, func(c *coroutine) bool {
		ready := c.ready()
		if ready {
			s.later(s.takes(1), func() { s.enter(c) })
		}
		return ready
	})
	s.observe()
}

func (s *scheduler) suspend() {
	if !s.current.yield(false) {
		panic(closing{})
	}
}

func (s *scheduler) sleep(time time.Duration) {
	c := s.current
	s.later(time, func() { s.enter(c) })
	s.suspend()
}

// work takes the time of some units of work.
func (s *scheduler) work(units int) { s.sleep(s.takes(units)) }

// Await implements thread.Simulator.
func (s *scheduler) Await(ready func() bool) {
	for !ready() {
		s.current.ready, s.waiting = ready, append(s.waiting, s.current)
		s.suspend()
	}
}

// Go implements thread.Simulator. Now and then a thread starts late enough for others to overtake it.
func (s *scheduler) Go(run func()) {
	s.later(s.takes(pick(s.Fleet, 1, 1, 1, 6)), func() { s.start(run) })
}

// Now implements thread.Simulator.
func (s *scheduler) Now() time.Time { return s.wall() }

// AfterFunc implements thread.Simulator.
func (s *scheduler) AfterFunc(delay time.Duration, run func()) thread.Timer {
	t := &timer{scheduler: s, run: run}
	t.Reset(delay)
	return t
}

// timer is put off far more often than it fires, so it keeps its place on the agenda and looks at the time then.
type timer struct {
	*scheduler
	run func()
	// It fires at dueAt if it is set, and looks at the time at lookAt if it is listed.
	set, listed   bool
	dueAt, lookAt time.Duration
	spins         int
}

func (t *timer) Stop() (wasSet bool) {
	wasSet, t.set = t.set, false
	return wasSet
}

func (t *timer) Reset(delay time.Duration) (wasSet bool) {
	t.spins++
	if delay > 0 {
		t.spins = 0
	} else if t.spins > spinLimit {
		t.Violate(Running, "a timer of %s spins", t.member.Name)
	}
	wasSet, t.set, t.dueAt = t.set, true, t.Agenda.Now()+max(delay, 0)
	if !t.listed || t.dueAt < t.lookAt {
		t.list()
	}
	return wasSet
}

func (t *timer) list() {
	at := t.dueAt
	t.listed, t.lookAt = true, at
	t.later(at-t.Agenda.Now(), func() {
		if !t.listed || t.lookAt != at {
			return
		}
		switch t.listed = false; {
		case !t.set:
		case t.dueAt > t.Agenda.Now():
			t.list()
		default:
			t.set = false
			t.start(t.run)
		}
	})
}
