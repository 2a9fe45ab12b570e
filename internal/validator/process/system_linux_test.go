package process

import (
	"log/slog"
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
	if err := schedule(0); err != nil {
		t.Error(err)
	}
	start()
	close(changed)
	checked.Wait()
}

func TestPriorityFollowsUrgencyOnlyWhereItCanBeRaised(t *testing.T) {
	niceness := func() int32 {
		attributes, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attributes.Nice
	}
	first, p := niceness(), NewPriority(slog.New(slog.DiscardHandler))
	for _, urgency := range []Urgency{Waiting, Leading, Following} {
		p.urgency.Store(int32(urgency))
		p.apply()
		want := first
		if p.allowed {
			want = min(max(first-int32(urgency), -20), 19)
		}
		if got := niceness(); got != want {
			t.Errorf("at urgency %d the niceness is %d, want %d", urgency, got, want)
		}
	}
}
