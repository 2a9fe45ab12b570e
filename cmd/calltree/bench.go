package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/scenario/bench"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/devnet"
)

type benchFlags struct {
	bench.Options
	devnet                 bench.Devnet
	network, scheme, share string
}

func benchCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "bench",
		Short: "Run a workload, audit the run and print its figures",
		Long: `Run a workload, audit the run and print its figures. It exits with 1 if anything is wrong.

It starts six ledgers of its own, unless --network names a running one.`,
		Example: `  calltree bench --rate 3000 --duration 60s
  calltree bench --name isolate:customs --patience 0
  calltree bench --workload w.jsonl --history history.jsonl --state state.jsonl
  calltree bench --workload w.jsonl --network net --share 2/4 --start 2027-01-05T12:00:00Z --history h2.jsonl`,
		Args: cobra.NoArgs,
	}
	var f benchFlags
	from, show, flags := sourceFlags(command), reportFlags(command), command.Flags()
	flags.StringVar(&f.History, "history", "", "write the history to this `file`")
	flags.StringVar(&f.State, "state", "", "write the final state to this `file`")
	flags.StringVar(&f.Profiles, "profiles", "", "write CPU and heap profiles of the run's middle third to this `folder`")
	flags.StringSliceVar(&f.devnet.Engines, "engine", []string{genesis.DefaultEngine},
		"ordering engine: "+strings.Join(genesis.Engines, " or ")+"; the ledgers take several in turn")
	flags.StringVar(&f.scheme, "scheme", genesis.SchemeName(genesis.DefaultScheme), "certificate scheme: bls or ed25519")
	flags.StringVar(&f.devnet.Dir, "dir", "", "keep the validators' data and logs in this new `folder`")
	flags.StringArrayVar(&f.devnet.Env, "env", nil, "give the validators this `NAME=VALUE`, such as GOMAXPROCS=2")
	flags.StringVar(&f.devnet.Limits, "limits", "", "first have every ledger enact these `limits`, such as locks_per_root:20000")
	flags.StringVar(&f.devnet.Earlier, "from", "", "start the validators on this `binary` of an earlier release")
	flags.Uint32Var(&f.devnet.Format, "format", 0,
		"found the ledgers in this `format` (default the newest, or the one before with --from)")
	flags.IntVar(&f.devnet.Observers, "observers", 0, "how many observers each ledger has; the audit checks their states too")
	devnet.BackupFlags(flags, &f.devnet.Backup)
	flags.IntVar(&f.Clients, "clients", len(workload.Institutions),
		"how many clients send the deals; they are dealt out to the institutions, which share one if it is 1")
	flags.IntVar(&f.Followers, "followers", 0,
		"how many programs of each institution follow its history; they take the ledgers in turn")
	flags.IntVar(&f.Statuses, "statuses", 0, "how many status queries each deal's submitter sends with it")
	flags.StringVarP(&f.network, "network", "n", "", "drive the running network whose genesis and member keys are in this `folder`")
	flags.StringVar(&f.share, "share", "", "send only part `I/N` of the workload, as one of N drivers")
	flags.TimeVar(&f.Start, "start", time.Time{}, []string{time.RFC3339}, "the `time` at which all the drivers begin")
	flags.Float64Var(&f.SlackMs, "clock-slack-ms", 0, "how far any machine's clock may be off")
	for _, own := range []string{"engine", "seats", "scheme", "dir", "env", "from", "format", "limits", "observers", "backup"} {
		command.MarkFlagsMutuallyExclusive("network", own)
	}
	command.MarkFlagsMutuallyExclusive("share", "state")
	command.RunE = func(*cobra.Command, []string) error {
		if err := f.parse(); err != nil {
			return err
		}
		w, err := from.open()
		if err != nil {
			return err
		}
		f.devnet.Seats = from.seats
		f.Progress = progressLine(command.ErrOrStderr())
		report, err := f.run(command.Context(), w)
		if err != nil {
			return err
		}
		return show(report)
	}
	return command
}

func (f *benchFlags) parse() (err error) {
	if f.devnet.Scheme, err = genesis.ParseScheme(f.scheme); err != nil || f.share == "" {
		return err
	}
	var part, of int
	if _, err := fmt.Sscanf(f.share+"\n", "%d/%d\n", &part, &of); err != nil || part < 1 || part > of {
		return fmt.Errorf("--share is %q, and must be like 2/4", f.share)
	}
	if f.network == "" || f.History == "" || f.Start.IsZero() {
		return errors.New("--share needs --network, --history and --start, so that the drivers' histories can be merged")
	}
	f.Share = bench.Share{Index: part - 1, Of: of}
	return nil
}

func (f *benchFlags) run(ctx context.Context, w *workload.Workload) (report *bench.Report, err error) {
	var network *bench.Network
	if f.network == "" {
		network, err = bench.Start(ctx, w, f.devnet)
	} else {
		network, err = bench.Connect(ctx, f.network, w)
	}
	if err != nil {
		return nil, err
	}
	defer func() { err = errors.Join(err, network.Close()) }()
	return bench.Run(ctx, network, w, f.Options)
}

// reportFlags returns a function that prints a report as the flags ask, and fails if the run did.
func reportFlags(command *cobra.Command) func(*bench.Report) error {
	asJSON := command.Flags().Bool("json", false, "print the report as one line of JSON")
	timeline := command.Flags().Bool("timeline", false, "also print the figures of each second")
	account := command.Flags().Bool("account", false, "also print where the time of deals and of blocks went")
	return func(report *bench.Report) error {
		out := command.OutOrStdout()
		if *asJSON {
			return errors.Join(json.NewEncoder(out).Encode(report), report.Err())
		}
		if *timeline && report.Figures != nil {
			report.PrintSeconds(out)
		}
		if *account {
			report.PrintAccount(out)
		}
		report.Print(out)
		return report.Err()
	}
}
