package process

import (
	"fmt"
	"os"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// Only the monitor keeps sleeping by nanosleep while a goroutine is busy.
func TestOnlyTheRuntimesMonitorGetsTheSlack(t *testing.T) {
	own, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
	thread, err := monitorThread()
	if err == nil {
		err = calmMonitor()
	}
	if err != nil {
		t.Fatal(err)
	}
	await := func(file, prefix string) {
		for tries := 0; ; tries++ {
			got, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", thread, file))
			switch {
			case strings.HasPrefix(string(got), prefix):
				return
			case err != nil:
				t.Skipf("this system does not show a thread's %s: %v", file, err)
			case tries == 1_000_000:
				t.Fatalf("the thread's %s is %q, want %q", file, got, prefix)
			}
		}
	}
	await("syscall", fmt.Sprint(unix.SYS_NANOSLEEP, " "))
	await("timerslack_ns", fmt.Sprintln(monitorSlack.Nanoseconds()))
	if now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0); now != own {
		t.Errorf("this thread's slack went from %d to %d", own, now)
	}
}

// Ids rise to the system's limit, and begin again.
func TestTheMonitorIsTheThreadWithTheNextID(t *testing.T) {
	monitor, err := monitorThread()
	all, _ := threadIDs()
	since := func(id int) uint32 { return uint32(id - os.Getpid()) }
	for _, id := range all {
		if err != nil || id != os.Getpid() && since(id) < since(monitor) {
			t.Fatalf("among %v, the monitor is %d: %v", all, monitor, err)
		}
	}
}

func TestAThreadThatHasInheritedTheMonitorsSlackLosesIt(t *testing.T) {
	runtime.LockOSThread() // The thread ends with the test.
	slack := func() int {
		now, _ := unix.PrctlRetInt(unix.PR_GET_TIMERSLACK, 0, 0, 0, 0)
		return now
	}
	if err := calmMonitor(); err != nil {
		t.Fatal(err)
	}
	mendSlack(0) // An earlier test may have left this thread an heir. It takes its own signal before the call returns.
	usual := slack()
	if usual == int(monitorSlack) {
		t.Fatal("the thread has the monitor's slack")
	}
	if err := unix.Prctl(unix.PR_SET_TIMERSLACK, uintptr(monitorSlack), 0, 0, 0); err != nil {
		t.Skipf("this system has no timer slack: %v", err)
	}
	if mended := mendSlack(0); mended < 2 || slack() != usual {
		t.Errorf("after %d threads were mended, this one's slack is %d, want %d", mended, slack(), usual)
	}
}
