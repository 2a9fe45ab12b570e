package devnet

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"runtime"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	stopPatience = 20 * time.Second
	logTailBytes = 2000
)

// process is one run of a validator.
type process struct {
	command *exec.Cmd
	// lifeline is its standard input. Child reads clock offsets and outages from it, and stops when it closes.
	lifeline       io.Writer
	log            string
	lie            string
	paused, slowed atomic.Bool
	// limps counts the throttles that have begun or ended. Each lasts until it changes.
	limps atomic.Int64
	// dismissed is set once its end is no surprise.
	dismissed atomic.Bool
	ended     chan struct{}
}

func (p *process) start(crashed func(error)) error {
	log, err := os.OpenFile(p.log, os.O_CREATE|os.O_WRONLY|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer log.Close()
	p.command.Stdout, p.command.Stderr, p.command.SysProcAttr = log, log, childAttributes()
	if p.lifeline, err = p.command.StdinPipe(); err != nil {
		return err
	}
	started := make(chan error)
	p.ended = make(chan struct{})
	go func() {
		defer close(p.ended)
		// The child takes its timer slack from this thread and dies with it. The thread ends with the goroutine.
		runtime.LockOSThread()
		err := shareMachine()
		if err == nil {
			err = p.command.Start()
		}
		started <- err
		if err != nil {
			return
		}
		// A validator that has been rotated out ends by itself, without an error.
		if err := p.command.Wait(); err != nil && !p.dismissed.Load() {
			crashed(p.obituary())
		}
	}()
	return <-started
}

func (p *process) running() bool {
	if p == nil {
		return false
	}
	select {
	case <-p.ended:
		return false
	default:
		return true
	}
}

// signal and tell fail only if the process has ended, which its waiter reports.
func (p *process) signal(signal os.Signal) { _ = p.command.Process.Signal(signal) }

func (p *process) tell(line string) { _, _ = fmt.Fprintln(p.lifeline, line) }

func (p *process) setPaused(paused bool) {
	p.paused.Store(paused)
	if paused {
		p.signal(syscall.SIGSTOP)
	} else {
		p.signal(syscall.SIGCONT)
	}
}

// end sends a signal and waits for the process to end, killing it if it takes too long.
func (p *process) end(signal os.Signal) {
	if !p.running() {
		return
	}
	p.dismissed.Store(true)
	p.signal(signal)
	p.setPaused(false)
	impatience := time.AfterFunc(stopPatience, func() { p.signal(syscall.SIGKILL) })
	defer impatience.Stop()
	<-p.ended
}

func (p *process) cpu() time.Duration {
	if p == nil || p.running() {
		return 0
	}
	return p.command.ProcessState.UserTime() + p.command.ProcessState.SystemTime()
}

// obituary says how a process ended, with the end of its log, or the start of a panic's trace.
func (p *process) obituary() error {
	log, _ := os.ReadFile(p.log)
	from := max(bytes.LastIndex(log, []byte("\npanic: ")), bytes.LastIndex(log, []byte("\nfatal error: ")))
	if from < 0 {
		from = max(0, len(log)-logTailBytes)
	}
	excerpt := bytes.TrimSpace(log[from:min(len(log), from+logTailBytes)])
	return fmt.Errorf("stopped (%s). From its log:\n%s", p.command.ProcessState, excerpt)
}
