package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/testing/fault"
	"harbourline.example/calltree/wire"
)

type devnetOptions struct {
	backup                     storage.Config
	dir, host, scheme, earlier string
	engines, ledgers, members  []string
	seats                      fault.Seats
	format                     uint32
	observers                  int
	direct                     bool
}

func (app App) devnetCommand() *cobra.Command {
	var o devnetOptions
	command := &cobra.Command{
		Use:   "devnet",
		Short: "Run a whole consortium on this machine, with throwaway keys",
		Long: `Run a whole consortium on this machine, with throwaway keys, until Ctrl-C.

Other commands find the devnet by themselves. Its subcommands apply faults to it.`,
		Example: app.examples(
			"devnet",
			"devnet --dir net                                      # keep the data, and resume from it",
			"devnet --seats 4,7,13                                 # ledgers of different sizes",
			"devnet --ledgers hotel,train --members alice,bob      # empty ledgers to deploy contracts on",
			"devnet kill cash leader                               # from another terminal"),
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			cfg, err := app.devnetConfig(o)
			if err != nil {
				return err
			}
			return app.runDevnet(command.Context(), cfg, command.OutOrStdout())
		},
	}
	flags := command.Flags()
	flags.StringVar(&o.dir, "dir", "", "keep the keys and data in this `folder`, or resume the devnet that is there")
	flags.StringVar(&o.host, "host", "", "the `address` of this machine at which clients connect (default loopback)")
	flags.StringSliceVar(&o.engines, "engine", []string{genesis.DefaultEngine},
		"ordering engine: "+strings.Join(genesis.Engines, " or ")+"; the ledgers take several in turn")
	flags.Var(&o.seats, "seats", "how many validators a ledger has, from 4 to 31; the ledgers take several in turn")
	flags.StringVar(&o.scheme, "scheme", genesis.SchemeName(genesis.DefaultScheme), "certificate scheme: bls or ed25519")
	flags.StringSliceVar(&o.ledgers, "ledgers", nil, "start these empty ledgers instead of the usual ones")
	flags.StringSliceVar(&o.members, "members", nil, "admit these members, and one named auditor, instead of the usual ones")
	flags.Uint32Var(&o.format, "format", 0, "found the ledgers in this `format` (default the newest that their binary knows)")
	flags.StringVar(&o.earlier, "from", "", "start the validators on this `binary` of an earlier release")
	flags.IntVar(&o.observers, "observers", 0, "how many observers each ledger has, named LEDGER-o0 and so on")
	flags.BoolVar(&o.direct, "direct", false, "link validators directly, which is faster but rules out faults of the network")
	devnet.BackupFlags(flags, &o.backup)
	flags.AddFlagSet(app.DevnetFlags)
	command.AddCommand(append(app.faultCommands(), app.devnetApproveCommand(), app.deployCommand())...)
	return command
}

func (app App) layout(o devnetOptions) (layout Layout, err error) {
	if app.Devnet != nil {
		if layout, err = app.Devnet(); err != nil {
			return layout, err
		}
	}
	if o.ledgers != nil {
		layout.Ledgers = nil
		for i, name := range o.ledgers {
			if slices.Contains(o.ledgers[:i], name) {
				return layout, usageError("--ledgers names %.80q twice", name)
			}
			layout.Ledgers = append(layout.Ledgers, Ledger{Name: name})
		}
	}
	if o.members != nil {
		layout.Auditors = []string{"auditor"}
		layout.Members = slices.Compact(slices.Sorted(slices.Values(slices.Concat(o.members, layout.Auditors))))
	}
	return layout, nil
}

func (app App) devnetConfig(o devnetOptions) (devnet.Config, error) {
	layout, layoutErr := app.layout(o)
	scheme, schemeErr := genesis.ParseScheme(o.scheme)
	cfg := devnet.Config{
		Dir: o.dir, Host: o.host, Members: layout.Members, Auditors: layout.Auditors,
		NetworkFaults: !o.direct, Rewinds: true, Observers: o.observers, Earlier: o.earlier, Backup: o.backup,
	}
	if len(o.engines) == 0 {
		return cfg, usageError("--engine names no engine")
	}
	for _, engine := range o.engines {
		if !slices.Contains(genesis.Engines, engine) {
			return cfg, usageError("--engine %.80q is not one of %s", engine, strings.Join(genesis.Engines, ", "))
		}
	}
	for i, ledger := range layout.Ledgers {
		contracts, err := app.firstVersions(ledger)
		if err != nil {
			return cfg, err
		}
		cfg.Ledgers = append(cfg.Ledgers, devnet.Ledger{
			Name: ledger.Name, Engine: o.engines[i%len(o.engines)], Scheme: scheme, Seats: o.seats.Of(i),
			Contracts: contracts, State: ledger.State,
			Format: o.format,
		})
	}
	return cfg, errors.Join(layoutErr, schemeErr)
}

func (app App) firstVersions(ledger Ledger) ([]*wire.ContractVersion, error) {
	var first []*wire.ContractVersion
	for _, name := range ledger.Contracts {
		versions := app.versions(name)
		if versions == nil {
			return nil, fmt.Errorf("this program has no contract named %q", name)
		}
		version := slices.Min(versions)
		if ledger.Newest {
			version = slices.Max(versions)
		}
		first = append(first, &wire.ContractVersion{Name: name, Version: version})
	}
	return first, nil
}

func (app App) runDevnet(ctx context.Context, cfg devnet.Config, out io.Writer) error {
	report := func(event any) { fmt.Fprintln(out, time.Now().Format(time.TimeOnly), event) }
	cfg.Crashed = func(err error) {
		if ctx.Err() == nil {
			report(err)
		}
	}
	cfg.Warned = func(warning string) { report(warning) }
	network, err := devnet.Start(ctx, cfg)
	if err != nil {
		return err
	}
	if err := network.Control(ctx, func(f fault.Fault) { report(f) }); err != nil {
		return errors.Join(err, network.Close())
	}
	fmt.Fprintf(out, "Ledgers  %s\nMembers  %s\nFolder   %s\n",
		strings.Join(network.Ledgers(), ", "), abridge(memberNames(network.Genesis)), network.Dir)
	closeExplorer, err := exploreDevnet(ctx, network, out)
	if err != nil {
		return errors.Join(err, network.Close())
	}
	defer closeExplorer()
	if err := app.announce(network.Dir); err != nil {
		fmt.Fprintf(out, "Give other commands --network %s, since %v.\n", network.Dir, err)
	}
	fmt.Fprintf(out, "%d validators are ready. Ctrl-C stops them.\n", len(network.Validators()))
	<-ctx.Done()
	return network.Close()
}

func memberNames(file *genesis.File) (names []string) {
	for _, member := range file.Members {
		names = append(names, member.Name)
	}
	return names
}

// abridge lists names, leaving out the middle of a long list.
func abridge(names []string) string {
	const head, tail = 2, 5
	if len(names) > 2*(head+tail) {
		names = slices.Concat(names[:head], []string{"..."}, names[len(names)-tail:])
	}
	return strings.Join(names, ", ")
}

// devnetLink is the link to the folder of the devnet that commands use when they are told of no network.
func (app App) devnetLink() (string, error) {
	cache, err := os.UserCacheDir()
	return filepath.Join(cache, app.Name, "devnet"), err
}

func (app App) announce(dir string) error {
	link, err := app.devnetLink()
	if err != nil {
		return err
	}
	if target, _ := os.Readlink(link); target != dir && devnet.Running(link) {
		return errors.New("another devnet was here first")
	}
	return errors.Join(os.MkdirAll(filepath.Dir(link), 0o700), os.RemoveAll(link), os.Symlink(dir, link))
}
