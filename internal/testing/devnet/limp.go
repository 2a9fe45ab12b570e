package devnet

import (
	"maps"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"harbourline.example/calltree/internal/order/simplex"
	"harbourline.example/calltree/internal/validator"
)

const (
	// A throttled process runs for a quarter of each quotaPeriod, which is Linux's default.
	quotaPeriod = 100 * time.Millisecond
	// slowSyncLine, followed by a duration, tells a child how much longer its syncs are to take.
	slowSyncLine = "sync "
)

// throttle stops a validator for the first part of every period, until it is revived or its process ends. It keeps to the clock,
// so that validators which were throttled together, as on one machine, stay in step.
func (v *seated) throttle(period, stopped time.Duration) error {
	p := v.process.Load()
	if !p.running() {
		return nil
	}
	limp, began := p.limps.Add(1), time.Now()
	go func() {
		for p.running() && p.limps.Load() == limp {
			if into := time.Since(began) % period; into < stopped {
				p.signal(syscall.SIGSTOP)
				time.Sleep(stopped - into)
				if !p.paused.Load() {
					p.signal(syscall.SIGCONT)
				}
			}
			if into := time.Since(began) % period; into >= stopped {
				time.Sleep(period - into)
			}
		}
	}()
	return nil
}

func (v *seated) slowDisk(by time.Duration) error {
	v.mu.Lock()
	defer v.mu.Unlock()
	if p := v.process.Load(); p.running() {
		p.slowed.Store(true)
		p.tell(slowSyncLine + by.String())
	}
	return nil
}

func (p *process) endLimp() {
	p.limps.Add(1)
	if p.slowed.Swap(false) { // A child of the release before ends on a line that it does not know.
		p.tell(slowSyncLine + "0")
	}
}

// slowSyncs is a child's side of slowDisk. It delays the syncs of a Simplex engine's log.
type slowSyncs struct{ by atomic.Int64 }

func (s *slowSyncs) install(config *validator.Config) {
	machine := simplex.RealMachine()
	machine.Files = errorfs.Wrap(machine.Files, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData {
			time.Sleep(time.Duration(s.by.Load()))
		}
		return nil
	}))
	config.Engines = maps.Clone(config.Engines)
	config.Engines["simplex"] = machine.New
}

func (s *slowSyncs) read(line string) {
	text, meant := strings.CutPrefix(line, slowSyncLine)
	if by, err := time.ParseDuration(text); meant && err == nil {
		s.by.Store(int64(by))
	}
}
