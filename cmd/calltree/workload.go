package main

import (
	"errors"
	"fmt"
	"io"
	"os"
	"os/signal"
	"slices"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
)

// source is the flags that say where a command's workload comes from.
type source struct {
	name, file string
	shape      *pflag.FlagSet
	seats      fault.Seats
}

func mixFlags(mix *workload.Mix) *pflag.FlagSet {
	flags := pflag.NewFlagSet("mix", pflag.ContinueOnError)
	flags.Float64Var(&mix.Rate, "rate", mix.Rate, "deals a second, over all regions")
	flags.DurationVar(&mix.Duration, "duration", mix.Duration, "how long the load lasts")
	flags.Uint64Var(&mix.Seed, "seed", mix.Seed, "the same seed gives the same workload")
	flags.IntVar(&mix.Regions, "regions", mix.Regions, "how many times the six ledgers are repeated")
	flags.IntVar(&mix.Accounts, "accounts", mix.Accounts, "accounts in each region")
	flags.IntVar(&mix.Cargoes, "cargoes", mix.Cargoes, "cargoes in each region, if that is more than the deals need")
	flags.Float64Var(&mix.Skew, "skew", mix.Skew, "the Zipf exponent of accounts, countries and insurers")
	flags.Float64Var(&mix.Burst, "burst", mix.Burst, "send every two seconds' deals this many times faster, then none")
	flags.Float64Var(&mix.Resale, "resale", mix.Resale, "the share of cargoes that are resold after two seconds")
	flags.Float64Var(&mix.Reads, "reads", mix.Reads, "committed reads for each deal")
	flags.IntVar(&mix.Pools, "pools", mix.Pools, "how many pools the loans are spread over")
	flags.DurationVar(&mix.Deadline, "deadline", mix.Deadline, "how long one attempt may take")
	flags.DurationVar(&mix.Patience, "patience", mix.Patience, "how long refusals are retried; 0 for one attempt")
	flags.Float64Var(&mix.UUIDs, "uuids", mix.UUIDs, "the share of calls whose id is a UUIDv7, which a ledger can forget")
	flags.Int64Var(&mix.UUIDsFromMs, "uuids-from-ms", mix.UUIDsFromMs, "the Unix `time` at which those ids begin (default now)")
	flags.StringVar(&mix.Sites, "sites", mix.Sites, "put the validators at distant sites, in this `layout`: four-sites or regions")
	return flags
}

func sourceFlags(command *cobra.Command) *source {
	s := &source{shape: mixFlags(new(workload.Standard()))}
	command.Flags().StringVar(&s.file, "workload", "", "read the workload from this `file`, instead of generating it")
	command.Flags().StringVar(&s.name, "name", "standard", "the mix to start from; other flags change it ('workload --list')")
	command.Flags().Var(&s.seats, "seats", "how many validators a ledger has, from 4 to 31; the ledgers take several in turn")
	command.Flags().AddFlagSet(s.shape)
	command.MarkFlagsMutuallyExclusive("workload", "name")
	s.shape.VisitAll(func(flag *pflag.Flag) { command.MarkFlagsMutuallyExclusive("workload", flag.Name) })
	names := cobra.FixedCompletions(mixNames(), cobra.ShellCompDirectiveNoFileComp)
	cobra.CheckErr(command.RegisterFlagCompletionFunc("name", names))
	return s
}

func mixNames() (names []string) {
	for _, named := range workload.Catalogue {
		names = append(names, cobra.CompletionWithDesc(named.Usage, named.Summary))
	}
	return names
}

func (s *source) open() (*workload.Workload, error) {
	if s.file != "" {
		return readWorkload(s.file)
	}
	mix, err := workload.Lookup(s.name)
	mix.Seats = s.seats
	named := mixFlags(&mix)
	s.shape.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			err = errors.Join(err, named.Set(flag.Name, flag.Value.String()))
		}
	})
	if err != nil {
		return nil, err
	}
	return mix.Generate()
}

// readWorkload works on a nameless copy, which lasts as long as the program. A workload is read several times, and the
// original may be a pipe, or be overwritten by the run.
func readWorkload(path string) (*workload.Workload, error) {
	original, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer original.Close()
	kept, err := os.CreateTemp("", "calltree-workload-")
	if err != nil {
		return nil, err
	}
	if err := os.Remove(kept.Name()); err != nil {
		return nil, err
	}
	return workload.Read(path, io.TeeReader(original, kept), kept)
}

func workloadCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "workload",
		Short: "Print a workload of the Harbourline scenario",
		Example: `  calltree workload --rate 3000 --duration 60s --seed 1 > standard.jsonl
  calltree workload --list
  calltree workload --name isolate:customs --patience 0
  calltree workload --workload standard.jsonl --first-state cash > cash.jsonl`,
		Args: cobra.NoArgs,
	}
	from := sourceFlags(command)
	list := command.Flags().Bool("list", false, "list the named workloads")
	ledger := command.Flags().String("first-state", "", "print this `ledger`'s first state instead, for a validator to import")
	command.RunE = func(*cobra.Command, []string) error {
		signal.Reset() // There is nothing to clean up, so Ctrl-C need not wait for a long workload.
		if *list {
			return listMixes(command.OutOrStdout())
		}
		w, err := from.open()
		switch {
		case err != nil:
			return err
		case *ledger == "":
			return w.Write(command.OutOrStdout())
		case !slices.Contains(w.Genesis.Ledgers(), *ledger):
			return fmt.Errorf("the workload has no ledger %q, only %v", *ledger, w.Genesis.Ledgers())
		}
		return w.Genesis.WriteState(*ledger, command.OutOrStdout())
	}
	return command
}

func listMixes(out io.Writer) error {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	for _, named := range workload.Catalogue {
		fmt.Fprintf(table, "%s\t%s\n", named.Usage, named.Summary)
	}
	return table.Flush()
}
