package process

import (
	"os"
	"os/exec"
	"runtime"
	"strings"
	"testing"

	"golang.org/x/sys/unix"
)

// A signal that comes during the exec stays pending, as one that is blocked does.
func TestNoSignalForSlackOutlivesARelaunch(t *testing.T) {
	const stage, slackSignal = "RELAUNCH_STAGE", 63
	switch os.Getenv(stage) {
	case "":
		child := exec.CommandContext(t.Context(), os.Args[0], "-test.run", "^"+t.Name()+"$")
		child.Env = append(os.Environ(), stage+"=before")
		if output, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, output)
		}
	case "before":
		runtime.LockOSThread()
		t.Setenv(stage, "after")
		if err := calmMonitor(); err != nil {
			t.Fatal(err)
		}
		var blocked unix.Sigset_t
		blocked.Val[0] = 1 << (slackSignal - 1)
		if err := unix.PthreadSigmask(unix.SIG_BLOCK, &blocked, nil); err != nil {
			t.Fatal(err)
		}
		mendSlack(0)
		t.Fatal(Relaunch())
	default:
		status, err := os.ReadFile("/proc/self/status")
		if err != nil || strings.Contains(string(status), "SigPnd:\t4") {
			t.Errorf("the signal is pending, or that is not known: %v\n%s", err, status)
		}
	}
}
