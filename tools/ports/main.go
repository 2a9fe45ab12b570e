// Command ports loads a port and its outside system, with or without faults, and then checks every balance outside against the
// titles that have moved. It is the calltree program with two more commands, and runs itself as validators and as connectors.
package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/port/evm/tokens"
)

// outside is a system that a run pays through. Its accounts are numbered from zero, and each begins with the opening balance.
type outside interface {
	// setUp starts the system, and has the rig open a port for it.
	setUp(ctx context.Context, r *rig) error
	// flags name the system to `port run` for one of the witnesses, or with -1 to `port audit`. With none, it runs its own witness.
	flags(witness int) []string
	// call returns the method and the arguments by which the registry makes a payment.
	call(p payment) (method string, args any)
	// balances reads every account from the system's own books, and what is still in escrow.
	balances(ctx context.Context) (balances []int64, escrow int64, err error)
	// faults are those that only this system has.
	faults() map[string]disturbance
	close() error
}

var (
	outsides = map[string]func() outside{
		"postgres": func() outside { return new(database) },
		"prepared": func() outside { return new(prepared) },
		"erc20":    func() outside { return new(erc20) },
		"vault":    func() outside { return new(vault) },
	}
	// contracts are those in Go that an outside system's port needs.
	contracts = []contract.Definition{tokens.Contract(tokenPort)}
)

type options struct {
	outside, earlier                string
	rate, hot, share                float64
	duration, retry, slow, lockWait time.Duration
	accounts, seats, depth          int
	witnesses, liars                int
	faults                          []string
	seed                            uint64
	sites                           bool
}

func main() {
	o := options{seed: rand.Uint64()}
	command := &cobra.Command{
		Use:   "load",
		Short: "Load a port, print its figures, and check the outside books. It exits with 1 if anything is wrong",
		Args:  cobra.NoArgs,
		RunE:  func(command *cobra.Command, _ []string) error { return run(command.Context(), o) },
	}
	flags := command.Flags()
	flags.StringVar(&o.outside, "outside", "postgres", fmt.Sprint("one of ", slices.Sorted(maps.Keys(outsides))))
	flags.Float64Var(&o.rate, "rate", 200, "deals a second; one in 20 fails after its payment, and one in 50 is overdrawn")
	flags.DurationVar(&o.duration, "duration", 20*time.Second, "how long the load runs before the first fault, and after each")
	flags.Float64Var(&o.hot, "hot", 20, "the `percentage` of deals that one account pays for")
	flags.Float64Var(&o.share, "share", 100, "the `percentage` of deals that need the port; the others pay on its ledger")
	flags.DurationVar(&o.retry, "retry", time.Millisecond, "how long a refused deal is tried again")
	flags.DurationVar(&o.slow, "slow", 0, "make the database take this much longer over each try")
	flags.DurationVar(&o.lockWait, "lock-wait", 50*time.Millisecond, "how long a transaction that is to be prepared waits for a row")
	flags.IntVar(&o.accounts, "accounts", 1000, "how many accounts there are")
	flags.IntVar(&o.seats, "seats", limits.DefaultSeats, "how many validators each of the two ledgers has")
	flags.IntVar(&o.depth, "depth", 0, "how many of a chain's blocks must follow one that is final; the fault reorg needs 2")
	flags.BoolVar(&o.sites, "sites", false, "put the validators at four sites")
	flags.IntVar(&o.witnesses, "witnesses", 1, "how many witnesses the port has")
	flags.IntVar(&o.liars, "liars", 0, "how many of those lie")
	flags.StringSliceVar(&o.faults, "faults", nil,
		fmt.Sprint("apply these in turn: the outside system's own, or any of ", slices.Sorted(maps.Keys(new(rig).disturbances()))))
	flags.StringVar(&o.earlier, "from", "", "for the upgrade, start the validators on this `binary` of the release before")
	flags.Uint64Var(&o.seed, "seed", o.seed, "chooses the deals")
	cli.Main(cli.App{Name: "ports", Contracts: contracts, Commands: []*cobra.Command{command, sandboxCommand()}})
}

func run(ctx context.Context, o options) (err error) {
	if outsides[o.outside] == nil || o.rate <= 0 || o.accounts < 2 || o.liars >= o.witnesses {
		return errors.New("a run needs an outside system that exists, a rate, two accounts and an honest witness")
	}
	r := &rig{options: o, system: outsides[o.outside]()}
	ctx, stop := context.WithCancel(ctx)
	defer func() {
		stop()
		err = errors.Join(err, r.close())
	}()
	known := r.disturbances()
	maps.Copy(known, r.system.faults())
	for _, name := range o.faults {
		if known[name] == nil {
			return fmt.Errorf("the fault %q is not one of %v", name, slices.Sorted(maps.Keys(known)))
		}
	}
	if err := r.start(ctx); err != nil {
		return err
	}
	fmt.Printf("Offering %v deals a second through %s, with seed %d.\n", o.rate, o.outside, o.seed)
	load, phases := r.startLoad(ctx), []phase{{"start", time.Now()}}
	sleep(ctx, o.duration)
	for _, name := range o.faults {
		phases = append(phases, phase{name, time.Now()})
		if err := known[name](ctx); err != nil {
			return fmt.Errorf("%s: %w", name, err)
		}
		sleep(ctx, o.duration)
	}
	deals := load.stop()
	phases = append(phases, phase{"end", time.Now()})
	if err := errors.Join(r.startConnectors(), load.wait(ctx)); err != nil {
		return err
	}
	printFigures(deals, phases)
	return r.checkBooks(ctx, deals)
}

func sleep(ctx context.Context, pause time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, pause)
	defer cancel()
	<-ctx.Done()
}
