package process

import (
	"bytes"
	"log/slog"
	"runtime"
	"strings"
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

func TestALeaderRunsFirstOnlyWhileItLeadsAndWhereThatIsAllowed(t *testing.T) {
	niceness := func() int32 {
		attributes, err := unix.SchedGetAttr(0, 0)
		if err != nil {
			t.Fatal(err)
		}
		return attributes.Nice
	}
	var log bytes.Buffer
	first, p := niceness(), &Priority{Log: slog.New(slog.NewTextHandler(&log, nil))}
	p.leading.Store(true)
	p.apply()
	want := max(first-leaderRaise, -20)
	if strings.Contains(log.String(), "permi") {
		want = first
	}
	if got := niceness(); got != want {
		t.Errorf("a leader has niceness %d, want %d\n%s", got, want, &log)
	}
	p.leading.Store(false)
	if p.apply(); niceness() != first {
		t.Errorf("a follower has niceness %d, want %d", niceness(), first)
	}
}
