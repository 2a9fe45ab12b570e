// Package devnet runs a whole consortium on one machine, with a process for each validator and throwaway keys, and
// applies faults to it from outside the validators.
package devnet

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gofrs/flock"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/devnet/faultproxy"
	"harbourline.example/calltree/internal/testing/devnet/ports"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

const loopback = "127.0.0.1"

// Config describes a devnet.
type Config struct {
	// Dir keeps the keys, data and logs. If it holds a devnet already, that one is resumed, and Host, Members,
	// Auditors and Ledgers are ignored. With no Dir, the devnet lives in a temporary folder that Close removes.
	Dir string
	// Host is the address at which clients reach the validators: loopback by default.
	Host string
	// Members get new keys. Auditors are those of them who see everything.
	Members, Auditors []string
	Ledgers           []Ledger
	// Observers is how many each ledger has at least. A devnet that is resumed also runs those that it had.
	Observers int
	// NetworkFaults sends the validators' traffic through a proxy, which the faults of the network need.
	NetworkFaults bool
	// Layout, if it is set with NetworkFaults, has the validators at their sites from the start.
	Layout *geography.Layout
	// Delay, likewise, is a fault of that kind which is in force from the start.
	Delay *fault.Fault
	// Rewinds copies a validator's data at the start and at each kill, which the rewind fault needs.
	Rewinds bool
	// Earlier is the binary of an earlier release for the validators to run. A ledger that names no format begins in its newest.
	Earlier string
	// Backup, if it has a location, is where each ledger's first observer, or else its last seat, ships its backup.
	Backup storage.Config
	// Env is added to the validators' environment.
	Env []string
	// Crashed is told when a validator stops without having been asked to.
	Crashed func(error)
	// Warned is told when the devnet has taken much of the disk, since its validators keep all their history.
	Warned func(string)
}

// Ledger describes how one ledger begins.
type Ledger struct {
	Name string
	// Seats is how many validators it begins with, if not the default.
	Seats int
	// Engine and Scheme have the defaults of package genesis.
	Engine    string
	Scheme    wire.Scheme
	Contracts []*wire.ContractVersion
	// Format is the newest unless it is set.
	Format uint32
	// State writes the first state, in the format that a ledger exports. It may be nil.
	State func(io.Writer) error
}

// Network is a running devnet. Its methods are safe for concurrent use.
type Network struct {
	// Dir is the devnet's folder, which is also a network folder for clients.
	Dir     string
	Genesis *genesis.File
	// Keys holds every member's key, by name.
	Keys map[string]crypto.Signer

	config Config
	binary string // this program, which must be built on package cli
	folder *config.Network
	lock   *flock.Flock
	ports  ports.Pool
	proxy  *faultproxy.Proxy
	// confined is set while the validators have only some of the cores.
	confined atomic.Bool

	// chores run in the background until the devnet stops.
	chores   sync.WaitGroup
	stopping chan struct{}

	remembering sync.Mutex // held while the folder's checkpoint is renewed

	mu      sync.Mutex
	ledgers map[string]*ledger
	all     []*seated // also those that are joining or have left
	crashes []error
	stopped bool
}

type ledger struct {
	rotating  sync.Mutex
	seats     []*seated    // guarded by Network.mu
	observers []*seated    // too
	leader    atomic.Int32 // the latest known
}

// Start returns once every validator is ready. The context bounds only the start.
func Start(ctx context.Context, cfg Config) (*Network, error) {
	n := &Network{config: cfg, ledgers: map[string]*ledger{}, stopping: make(chan struct{})}
	if err := n.claimFolder(); err != nil {
		return nil, err
	}
	if err := n.start(ctx); err != nil {
		n.Close()
		return nil, err
	}
	return n, nil
}

func (n *Network) claimFolder() (err error) {
	if n.config.Dir == "" {
		n.Dir, err = os.MkdirTemp("", "calltree-devnet-")
	} else if n.Dir, err = filepath.Abs(n.config.Dir); err == nil {
		err = os.MkdirAll(n.Dir, 0o700)
	}
	if err != nil {
		return err
	}
	n.lock = flock.New(filepath.Join(n.Dir, lockFile))
	locked, err := n.lock.TryLock()
	if err == nil && !locked {
		return fmt.Errorf("a devnet is running in %s already", n.Dir)
	}
	return err
}

func (n *Network) start(ctx context.Context) (err error) {
	if n.config.Observers < 0 || n.config.Observers > limits.Observers {
		return fmt.Errorf("a ledger has 0 to %d observers, not %d", limits.Observers, n.config.Observers)
	}
	if n.binary, err = os.Executable(); err != nil {
		return err
	}
	if n.config.NetworkFaults {
		listener, err := net.Listen("tcp", loopback+":0")
		if err != nil {
			return err
		}
		n.proxy = faultproxy.Serve(listener)
		n.proxy.Lay(n.config.Layout)
	}
	if delay := n.config.Delay; delay != nil {
		if err := n.applyToNetwork(*delay); err != nil {
			return err
		}
	}
	if err := n.open(); err != nil {
		return err
	}
	validators := n.seated()
	if err := each(validators, func(v *seated) error { return v.restart("") }); err != nil {
		return err
	}
	if err := n.resumeKeepers(); err != nil {
		return err
	}
	if n.config.Warned != nil {
		n.chores.Go(n.watchDisk)
	}
	if err := n.Ready(ctx); err != nil {
		return err
	}
	if err := n.startObservers(ctx); err != nil || !n.config.Rewinds {
		return err
	}
	return each(validators, (*seated).keepRunningCopy)
}

// Ledgers returns the ledgers' names, sorted.
func (n *Network) Ledgers() []string { return slices.Sorted(maps.Keys(n.ledgers)) }

// Trust returns what a new client needs to know: the genesis, and every handover so far.
func (n *Network) Trust() (*receipt.Trust, error) { return n.folder.Trust() }

// Validator describes one validator at one moment.
type Validator struct {
	Name, Ledger string
	Seat         int
	// Dir holds its keys, settings, log and data.
	Dir string
	// AdminAddress serves its health, metrics and profiles over HTTP.
	AdminAddress string
	// PID is zero if it is not running.
	PID    int
	Paused bool
	// Lie is how it lies, or empty.
	Lie string
	// EndedCPU is the processor time of this seat's processes that have ended.
	EndedCPU time.Duration
}

// Validators returns those that hold the seats, by ledger and seat.
func (n *Network) Validators() []Validator {
	var described []Validator
	for _, ledger := range n.Ledgers() {
		for seat, v := range n.seats(ledger) {
			described = append(described, v.describe())
			described[len(described)-1].Seat = seat
		}
	}
	return described
}

func (n *Network) seated() []*seated {
	var validators []*seated
	for _, name := range n.Ledgers() {
		validators = append(validators, n.seats(name)...)
	}
	return validators
}

func (n *Network) seats(ledger string) []*seated {
	n.mu.Lock()
	defer n.mu.Unlock()
	return slices.Clone(n.ledgers[ledger].seats)
}

func (n *Network) crashed(err error) {
	n.mu.Lock()
	n.crashes = append(n.crashes, err)
	n.mu.Unlock()
	if n.config.Crashed != nil {
		n.config.Crashed(err)
	}
}

// Err reports the validators that have stopped without having been asked to.
func (n *Network) Err() error {
	n.mu.Lock()
	defer n.mu.Unlock()
	return errors.Join(n.crashes...)
}

// Stop ends every validator cleanly, and leaves the folder as it is.
func (n *Network) Stop() {
	n.mu.Lock()
	if !n.stopped {
		close(n.stopping)
	}
	n.stopped = true
	validators := slices.Clone(n.all)
	n.mu.Unlock()
	_ = each(validators, (*seated).retire)
	n.chores.Wait()
}

// Close stops the devnet, and removes its folder unless Config.Dir named it.
func (n *Network) Close() error {
	n.Stop()
	if n.proxy != nil {
		n.proxy.Close()
	}
	n.ports.Release()
	err := n.lock.Unlock()
	if n.config.Dir == "" {
		return os.RemoveAll(n.Dir)
	}
	return err
}

// each acts on all the items at once.
func each[T any](items []T, act func(T) error) error {
	errs := make([]error, len(items))
	var acting sync.WaitGroup
	for i, item := range items {
		acting.Go(func() { errs[i] = act(item) })
	}
	acting.Wait()
	return errors.Join(errs...)
}
