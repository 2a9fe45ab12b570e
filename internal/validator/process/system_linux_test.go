package process

import (
	"runtime"
	"sync"
	"testing"

	"golang.org/x/sys/unix"
)

func TestOldThreadsAndNewAreScheduledAsBatchTasks(t *testing.T) {
	const threads = 16
	var locked, checked sync.WaitGroup
	changed := make(chan struct{})
	start := func() {
		locked.Add(threads)
		for range threads {
			checked.Go(func() {
				runtime.LockOSThread()
				locked.Done()
				<-changed
				if attributes, err := unix.SchedGetAttr(0, 0); err != nil || attributes.Policy == unix.SCHED_NORMAL {
					t.Errorf("a thread has %+v, %v", attributes, err)
				}
			})
		}
		locked.Wait()
	}
	start()
	if err := scheduleAsBatch(); err != nil {
		t.Error(err)
	}
	start()
	close(changed)
	checked.Wait()
}
