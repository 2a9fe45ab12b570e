package bench

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"io"
	"maps"
	"os"
	"slices"
	"strconv"
	"time"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/wire"
)

const firstAnswerTime = time.Minute

// Network is a Harbourline consortium, with the keys of all its members.
type Network struct {
	Client  *client.Client
	keys    map[string]crypto.Signer
	ledgers []string
	devnet  *devnet.Network // nil for a network that others run
	limits  string
}

// Devnet is how to start a network for a run.
type Devnet struct {
	// Dir, if set, is a new folder in which the validators' data and logs are kept.
	Dir     string
	Engines []string // which the ledgers take in turn
	Seats   fault.Seats
	Scheme  wire.Scheme
	Env     []string
	// Observers is how many each ledger has.
	Observers int
	// Format is as in devnet.Ledger.
	Format uint32
	// Earlier and Backup are as in devnet.Config.
	Earlier string
	Backup  storage.Config
	// Limits, such as locks_per_root:20000, are enacted on every ledger before the run.
	Limits string
}

// Start starts a devnet in a workload's first state, ready for its faults.
func Start(ctx context.Context, w *workload.Workload, options Devnet) (*Network, error) {
	if kept, _ := os.ReadDir(options.Dir); len(kept) > 0 {
		return nil, fmt.Errorf("%s is not empty, and a run needs a new network", options.Dir)
	}
	limits, err := parseLimits(options.Limits)
	if err != nil {
		return nil, err
	}
	cfg := devnet.Config{Dir: options.Dir, Env: options.Env, Members: workload.Members, Auditors: []string{workload.Auditor}}
	cfg.Earlier, cfg.Backup = options.Earlier, options.Backup
	cfg.Observers = options.Observers
	for _, line := range w.Faults {
		if line.Kind == "downgrade" && cfg.Earlier == "" {
			return nil, errors.New("the workload needs the binary of the release before: give it with --from")
		}
		cfg.NetworkFaults = cfg.NetworkFaults || fault.Kinds[line.Kind].Network
		cfg.Rewinds = cfg.Rewinds || line.Kind == "rewind"
		if line.Kind == "sites" && line.AtMs == 0 { // Validators remember that a peer has been near, which a real site never is.
			cfg.Layout = line.Layout
		}
		if line.Kind == "delay" && line.Between != "ledgers" && line.AtMs == 0 {
			cfg.Delay = &line.Fault
		}
	}
	for i, name := range w.Genesis.Ledgers() {
		ledger := devnet.Ledger{
			Name: name, Scheme: options.Scheme, Seats: options.Seats.Of(i), Format: options.Format,
			Contracts: []*wire.ContractVersion{{Name: harbourline.ContractOf(name), Version: harbourline.Version}},
			State:     func(to io.Writer) error { return w.Genesis.WriteState(name, to) },
		}
		if len(options.Engines) > 0 {
			ledger.Engine = options.Engines[i%len(options.Engines)]
		}
		cfg.Ledgers = append(cfg.Ledgers, ledger)
	}
	running, err := devnet.Start(ctx, cfg)
	if err != nil {
		return nil, err
	}
	network, err := connect(ctx, running.Dir, w.Genesis)
	if err != nil {
		return nil, errors.Join(err, running.Close())
	}
	network.devnet, network.limits = running, options.Limits
	if options.Limits != "" {
		if err := enactLimits(ctx, running, limits); err != nil {
			return nil, errors.Join(err, network.Close())
		}
	}
	return network, nil
}

// Connect opens a running network, and makes sure that it is in a workload's first state. Its validators stay where they are,
// so it takes the workload's first layout out of its faults.
func Connect(ctx context.Context, dir string, w *workload.Workload) (*Network, error) {
	w.Faults = slices.DeleteFunc(w.Faults, func(line *workload.Line) bool { return line.Kind == "sites" && line.AtMs == 0 })
	if len(w.Faults) > 0 {
		return nil, errors.New("a workload's faults can be applied only to a devnet that bench starts itself")
	}
	return connect(ctx, dir, w.Genesis)
}

func connect(ctx context.Context, dir string, first workload.Genesis) (*Network, error) {
	network, err := Open(dir, first)
	if err != nil {
		return nil, err
	}
	if err := network.checkFirstState(ctx, first); err != nil {
		return nil, errors.Join(err, network.Close())
	}
	return network, nil
}

// Open connects to a running network, from a network folder that has its genesis and every member's key.
func Open(dir string, first workload.Genesis) (*Network, error) {
	folder, err := config.OpenNetwork(dir)
	if err != nil {
		return nil, err
	}
	keys, keysErr := folder.Keys()
	trust, trustErr := folder.Trust()
	if err := errors.Join(keysErr, trustErr); err != nil {
		return nil, err
	}
	for _, member := range workload.Members {
		if keys[member] == nil && member != workload.Treasury {
			return nil, fmt.Errorf("%s has no key of %s, who signs in the scenario", dir, member)
		}
	}
	return &Network{Client: client.New(client.Config{Trust: trust}), keys: keys, ledgers: first.Ledgers()}, nil
}

// Close hangs up, and stops the validators if Start started them.
func (n *Network) Close() error {
	n.Client.Close()
	if n.devnet == nil {
		return nil
	}
	return n.devnet.Close()
}

// Signer signs as a member.
func (n *Network) Signer(member string) client.Signer {
	return client.Signer{Name: member, Key: n.keys[member]}
}

func (n *Network) canvass(ledger string) canvass.Ledger {
	return canvass.Ledger{Name: ledger, Client: n.Client, Auditor: n.Signer(workload.Auditor)}
}

func (n *Network) validators() []devnet.Validator {
	if n.devnet == nil {
		return nil
	}
	return n.devnet.Validators()
}

func (n *Network) crashes() error {
	if n.devnet == nil {
		return nil
	}
	return n.devnet.Err()
}

// checkFirstState reads the keys that would show a network to be of another size, or to have been used. That also opens
// the connections before a run's clock starts.
func (n *Network) checkFirstState(ctx context.Context, first workload.Genesis) error {
	ctx, cancel := within(ctx, firstAnswerTime, "the network's first answer")
	defer cancel()
	keys := telltaleKeys(first)
	values, err := n.Client.Read(ctx, n.Signer(workload.Auditor), keys...)
	if err != nil {
		return fmt.Errorf("reading the first state: %w", err)
	}
	for i, key := range keys {
		want, err := json.Marshal(first.Value(key))
		if err != nil {
			return err
		}
		if found := orNull(values[i]); workload.Canonical(found) != workload.Canonical(want) {
			return fmt.Errorf("the network is not in the workload's first state: %s is %s, not %s. "+
				"'calltree devnet --workload FILE' starts one that is", key, found, want)
		}
	}
	return nil
}

func telltaleKeys(first workload.Genesis) []string {
	keys := slices.Sorted(maps.Keys(first.Balances))
	for region := workload.Region(0); first.Has(region); region++ {
		for _, key := range []string{
			workload.BalanceKey + workload.Account(first.Accounts-1) + "/" + workload.USD,
			workload.BalanceKey + workload.Account(first.Accounts) + "/" + workload.USD,
			workload.CargoKey + "c" + strconv.Itoa(first.Cargoes-1), workload.CargoKey + "c" + strconv.Itoa(first.Cargoes),
			workload.CargoKey + "c0", workload.PositionKey + workload.USD, workload.FundsKey + workload.Pools[0],
			workload.DutyKey + workload.Countries[0], workload.PremiumsKey + workload.Insurers[0],
		} {
			keys = append(keys, region.Name(key))
		}
	}
	return keys
}
