package thread

import (
	"math/rand/v2"
	"sync"
	"sync/atomic"
)

// Spread does some jobs on up to so many threads, which it numbers from 0, and returns when all are done. A job may not wait for
// anything, and its panic is the caller's. A simulator does them one at a time, in a random order and under random numbers.
func (r Runtime) Spread(threads, jobs int, do func(thread, job int)) {
	if r.Simulator != nil {
		Shuffle(r.Simulator, threads, jobs, do)
		return
	}
	var next atomic.Int64
	var panicked atomic.Pointer[any]
	// It counts jobs and not threads, so that nobody waits for a thread that has got no core and so has taken none.
	var undone sync.WaitGroup
	undone.Add(jobs)
	one := func(thread, job int) {
		defer undone.Done()
		defer func() {
			if value := recover(); value != nil {
				panicked.Store(&value)
			}
		}()
		do(thread, job)
	}
	work := func(thread int) {
		for job := int(next.Add(1)); job <= jobs; job = int(next.Add(1)) {
			one(thread, job-1)
		}
	}
	for thread := 1; thread < min(threads, jobs); thread++ {
		go withRoom(func() { work(thread) })
	}
	work(0)
	undone.Wait()
	if value := panicked.Load(); value != nil {
		panic(*value)
	}
}

// Shuffle is Spread for a simulation.
func Shuffle(source rand.Source, threads, jobs int, do func(thread, job int)) {
	random := rand.New(source)
	for _, job := range random.Perm(jobs) {
		do(random.IntN(threads), job)
	}
}
