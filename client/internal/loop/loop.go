// Package loop runs tasks on one goroutine, in batches, so that what they share needs no lock.
package loop

import (
	"context"
	"sync"
	"time"
)

// Linger is how long work that is not urgent waits for company, counted from the last pass that had such work. A
// task that comes alone does not wait at all.
const Linger = 3 * time.Millisecond

// Task is given the time of the pass that runs it.
type Task func(now time.Time)

// Loop is a queue of tasks. Its one timer is the only thing that wakes it.
type Loop struct {
	timer *time.Timer

	mu     sync.Mutex
	tasks  []Task
	wakeAt time.Time // zero if the timer is not set
	// lingering is set while a task that is not urgent is queued. Such tasks were last run at lingeredAt.
	lingering  bool
	lingeredAt time.Time
	// until is a time before which such tasks need not run.
	until  time.Time
	closed bool
}

// New returns a loop that has yet to be run.
func New() *Loop {
	timer := time.NewTimer(time.Hour)
	timer.Stop()
	return &Loop{timer: timer}
}

// Post queues a task for a pass that begins within Linger, or by the time given to LingerUntil. It reports false if the
// loop has ended.
func (l *Loop) Post(task Task) bool { return l.post(task, Linger) }

// Rush is Post without lingering.
func (l *Loop) Rush(task Task) bool { return l.post(task, 0) }

func (l *Loop) post(task Task, linger time.Duration) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if !l.closed {
		l.tasks = append(l.tasks, task)
		l.lingering = l.lingering || linger > 0
		at := l.lingeredAt.Add(linger)
		if linger > 0 && l.until.After(at) {
			at = l.until
		}
		l.wakeBy(at)
	}
	return !l.closed
}

// LingerUntil lets the tasks that are posted from now on wait until a time.
func (l *Loop) LingerUntil(at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.until = at
}

// WakeBy asks for a pass no later than a time.
func (l *Loop) WakeBy(at time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.wakeBy(at)
}

func (l *Loop) wakeBy(at time.Time) {
	if l.wakeAt.IsZero() || at.Before(l.wakeAt) {
		l.wakeAt = at.Add(1) // never zero
		l.timer.Reset(time.Until(at))
	}
}

// Run ends each pass with after. Once the context has ended, it runs the tasks that are left, and returns.
func (l *Loop) Run(ctx context.Context, after Task) {
	var tasks []Task
	for {
		select {
		case <-l.timer.C:
		case <-ctx.Done():
		}
		now, closed := time.Now(), ctx.Err() != nil
		l.mu.Lock()
		tasks, l.tasks = l.tasks, tasks[:0]
		if l.lingering {
			l.lingeredAt = now
		}
		l.wakeAt, l.lingering, l.closed = time.Time{}, false, closed
		l.mu.Unlock()
		for _, task := range tasks {
			task(now)
		}
		if closed {
			return
		}
		clear(tasks)
		after(now)
	}
}
