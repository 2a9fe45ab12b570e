package devnet

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/wire"
)

const (
	liarBinary = "calltree-liar"
	logFile    = "validator.log"
	copyFolder = "data.rewind"
)

// seated is one identity with its folder, across the processes that run it.
type seated struct {
	network  *Network
	place    faultproxy.Place // where it began: it moves if an earlier seat is removed
	dir      string
	settings *config.Validator
	public   *wire.Validator
	// fresh is set for an observer that this run of the devnet has admitted.
	fresh bool

	process  atomic.Pointer[process] // the latest, replaced under mu
	endedCPU atomic.Int64            // of those before it
	silent   atomic.Bool             // its site has an outage

	mu      sync.Mutex // held for the whole of a fault
	offset  time.Duration
	retired bool
	earlier bool // it runs Config.Earlier
	copying sync.WaitGroup
	copyErr error // valid after copying.Wait
}

// works reports whether it is running, and is honest.
func (v *seated) works() bool {
	p := v.process.Load()
	return p.running() && !p.paused.Load() && p.lie == ""
}

func (v *seated) describe() Validator {
	p := v.process.Load()
	described := Validator{
		Name: v.public.Name, Ledger: v.place.Ledger, Seat: v.place.Seat, Dir: v.dir,
		AdminAddress: v.settings.AdminListen, EndedCPU: time.Duration(v.endedCPU.Load()) + p.cpu(),
	}
	if p.running() {
		described.PID, described.Paused, described.Lie = p.command.Process.Pid, p.paused.Load(), p.lie
	}
	return described
}

func (v *seated) command(lie string) *exec.Cmd {
	n, settings := v.network, filepath.Join(v.dir, config.ValidatorFile)
	command := exec.Command(v.program(), ChildCommand, settings)
	if lie != "" {
		command = exec.Command(filepath.Join(filepath.Dir(n.binary), liarBinary), "--how", lie, settings)
	}
	// Validators that each believe they have the whole machine waste much of it on spinning threads.
	cores := runtime.GOMAXPROCS(0)
	share := min(cores, max(2, 6*cores/len(n.seated())))
	command.Env = slices.Concat([]string{fmt.Sprint("GOMAXPROCS=", share)}, os.Environ(), n.config.Env)
	if n.proxy != nil {
		command.Env = append(command.Env, proxyVariable+"="+n.proxy.Address())
	}
	return command
}

// restart kills the process, if any, and starts one that lies in the given way, or an honest one.
func (v *seated) restart(lie string) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return v.replaceProcess(lie)
}

func (v *seated) replaceProcess(lie string) error {
	if v.retired {
		return nil
	}
	next := &process{command: v.command(lie), log: filepath.Join(v.dir, logFile), lie: lie}
	if _, err := exec.LookPath(next.command.Path); err != nil {
		return fmt.Errorf("%w; `make build` puts %s beside calltree", err, liarBinary)
	}
	if err := v.halt(); err != nil {
		return err
	}
	err := next.start(func(err error) { v.network.crashed(fmt.Errorf("%s %w", v.public.Name, err)) })
	if err != nil {
		return err
	}
	next.tell(v.offset.String())
	if v.silent.Load() {
		v.tellSilence(next)
	}
	v.endedCPU.Add(int64(v.process.Swap(next).cpu()))
	return nil
}

// halt leaves nothing using the validator's data.
func (v *seated) halt() error {
	v.process.Load().end(syscall.SIGKILL)
	v.copying.Wait()
	return v.copyErr
}

func (v *seated) kill() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if err := v.halt(); err != nil || !v.network.config.Rewinds {
		return err
	}
	v.copying.Go(func() { v.copyErr = replaceFolder(filepath.Join(v.dir, copyFolder), v.settings.Data) })
	return nil
}

func (v *seated) stop() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.process.Load().end(syscall.SIGTERM)
	return v.halt()
}

// keepRunningCopy copies the data as a crash would leave it.
func (v *seated) keepRunningCopy() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	p := v.process.Load()
	p.setPaused(true)
	defer p.setPaused(false)
	return replaceFolder(filepath.Join(v.dir, copyFolder), v.settings.Data)
}

func (v *seated) wipe() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	return errors.Join(v.halt(), os.RemoveAll(v.settings.Data))
}

func (v *seated) rewind() error {
	if !v.network.config.Rewinds {
		return errors.New("this devnet keeps no copies of old data")
	}
	v.mu.Lock()
	defer v.mu.Unlock()
	return errors.Join(v.halt(), replaceFolder(v.settings.Data, filepath.Join(v.dir, copyFolder)))
}

func (v *seated) pause() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p := v.process.Load(); p.running() {
		p.setPaused(true)
	}
	return nil
}

func (v *seated) revive() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p := v.process.Load(); p.running() && p.lie == "" {
		p.setPaused(false)
		p.endLimp()
		return nil
	}
	return v.replaceProcess("")
}

func (v *seated) skew(offset time.Duration) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.offset = offset
	if p := v.process.Load(); p.running() {
		p.tell(offset.String())
	}
	return nil
}

// retire stops the validator cleanly, for good.
func (v *seated) retire() error {
	v.mu.Lock()
	defer v.mu.Unlock()
	v.retired = true
	v.process.Load().end(syscall.SIGTERM)
	return v.halt()
}

// replaceFolder makes a folder a copy of another, which may be missing. Pebble's tables never change, and are shared.
func replaceFolder(to, from string) error {
	if err := os.RemoveAll(to); err != nil {
		return err
	}
	return filepath.WalkDir(from, func(path string, entry fs.DirEntry, err error) error {
		target := to + strings.TrimPrefix(path, from)
		switch {
		case err != nil:
		case entry.IsDir():
			err = os.Mkdir(target, 0o700)
		case filepath.Ext(path) == ".sst":
			err = os.Link(path, target)
		default:
			err = copyFile(target, path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	})
}

func copyFile(to, from string) error {
	source, err := os.Open(from)
	if err != nil {
		return err
	}
	defer source.Close()
	target, err := os.OpenFile(to, os.O_CREATE|os.O_WRONLY|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = target.ReadFrom(source)
	return errors.Join(err, target.Close())
}
