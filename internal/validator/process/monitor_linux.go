package process

/*
#include <errno.h>
#include <signal.h>
#include <sys/prctl.h>
#include <sys/syscall.h>
#include <unistd.h>

static volatile long monitor, monitor_slack, usual_slack;

static void take_slack(int number) {
	int before = errno;
	prctl(PR_SET_TIMERSLACK, syscall(SYS_gettid) == monitor ? monitor_slack : usual_slack);
	errno = before;
}

// Without a privilege only a thread itself may set its slack, so it is made to do that by a signal that has no other use.
static int choose_slacks(int thread, long nanoseconds) {
	struct sigaction action = {.sa_handler = take_slack, .sa_flags = SA_ONSTACK | SA_RESTART};
	monitor = thread;
	monitor_slack = nanoseconds;
	if (usual_slack == 0) {
		usual_slack = prctl(PR_GET_TIMERSLACK);
	}
	return sigaction(SIGRTMAX - 1, &action, NULL);
}

static int give_slack(int thread) {
	return usual_slack == 0 ? 0 : syscall(SYS_tgkill, getpid(), thread, SIGRTMAX - 1);
}

static void ignore_slack(void) {
	signal(SIGRTMAX - 1, SIG_IGN);
}
*/
import "C"

import (
	"fmt"
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// monitorSlack is how late the Go runtime's monitor may wake. It asks to sleep for 20 µs at a time, and even with a slack of 1 ms
// it had half of a validator's turns on a core. Its jobs can wait that long: it interrupts a goroutine that has run for 10 ms,
// and on its second look it replaces a thread that is blocked in a system call.
const monitorSlack = 4 * time.Millisecond

const threadsFolder = "/proc/self/task"

// threadIDs returns those of all the process's threads, in the order in which they were started. That is the order of the folder,
// and not that of the ids, which begin again at the system's limit.
func threadIDs() ([]int, error) {
	folder, err := os.Open(threadsFolder)
	if err != nil {
		return nil, err
	}
	defer folder.Close()
	threads, err := folder.Readdirnames(0)
	ids := make([]int, len(threads))
	for i, thread := range threads {
		ids[i], _ = strconv.Atoi(thread)
	}
	return ids, err
}

// monitorThread returns the first thread that the runtime has started, which is its monitor.
func monitorThread() (int, error) {
	threads, err := threadIDs()
	if err != nil {
		return 0, err
	}
	return threads[1], nil
}

// calmMonitor leaves the timers of all other threads as exact as they were.
func calmMonitor() error {
	thread, err := monitorThread()
	if err != nil {
		return err
	}
	failed, err := C.choose_slacks(C.int(thread), C.long(monitorSlack))
	if failed == 0 {
		failed, err = C.give_slack(C.int(thread))
	}
	if failed != 0 {
		return fmt.Errorf("give the runtime's monitor its timer slack: %w", err)
	}
	return nil
}

// ignoreSlack comes before an exec, which keeps a thread's pending signals but not their handlers. One of mendSlack's would
// then kill the new program.
func ignoreSlack() { C.ignore_slack() }

// mendSlack takes the monitor's slack from the threads that it has started, which inherit that and would fire every timer late.
// It takes and returns how many threads it has seen to, and does nothing while there are that many.
func mendSlack(mended int) int {
	const ownLinks = 2
	var folder unix.Stat_t
	if unix.Stat(threadsFolder, &folder) != nil || int(folder.Nlink) == ownLinks+mended {
		return mended
	}
	threads, _ := threadIDs() // Any that are missed are found next time.
	for _, id := range threads {
		C.give_slack(C.int(id)) // It fails only if the thread has ended.
	}
	return len(threads)
}
