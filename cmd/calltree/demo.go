package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/ops/trace"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/scenario/bench"
	"harbourline.example/calltree/internal/scenario/workload"
)

const demoDealTime = time.Minute

func demoCommand() *cobra.Command {
	return &cobra.Command{
		Use:     "demo",
		Short:   "Start 42 validators, commit a deal, roll one back, run a short load and audit it",
		Example: "  calltree demo",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			return runDemo(command.Context(), command.OutOrStdout())
		},
	}
}

func runDemo(ctx context.Context, out io.Writer) (err error) {
	mix := workload.Demo()
	w, err := mix.Generate()
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "Starting six ledgers of %d validator processes each: %s.\n",
		limits.DefaultSeats, strings.Join(workload.Kinds, ", "))
	network, err := bench.Start(ctx, w, bench.Devnet{})
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, network.Close()) }()

	// The load sends these two again. Each then gets its first outcome, which puts it in the audit.
	headings := []string{"1. A sale that commits on five ledgers", "2. The same sale to a buyer who is short of euros"}
	for line, err := range w.Lines {
		if err == nil {
			fmt.Fprintf(out, "\n%s\n\n", headings[0])
			err = showSale(ctx, out, network, line)
		}
		if err != nil {
			return err
		}
		headings = headings[1:]
		if len(headings) == 0 {
			break
		}
	}

	fmt.Fprintf(out, "\n3. %v of mixed deals at %v a second, and an audit of the books\n\n", mix.Duration, mix.Rate)
	report, err := bench.Run(ctx, network, w, bench.Options{Progress: progressLine(out)})
	if err != nil {
		return err
	}
	report.Print(out)
	fmt.Fprintln(out, "\nNext: 'calltree devnet' keeps such a network running, and 'calltree bench' loads one heavily.")
	return report.Err()
}

func showSale(ctx context.Context, out io.Writer, network *bench.Network, line *workload.Line) error {
	ctx, cancel := context.WithTimeout(ctx, demoDealTime)
	defer cancel()
	var sale harbourline.Sale
	if err := json.Unmarshal(line.Args, &sale); err != nil {
		return err
	}
	keys := []string{
		workload.CargoKey + sale.Cargo, workload.BalanceKey + sale.Buyer + "/" + sale.Currency,
		workload.BalanceKey + sale.Buyer + "/" + workload.USD, workload.BalanceKey + sale.Seller + "/" + workload.USD,
		workload.PositionKey + sale.Currency, workload.DutyKey + sale.Country, workload.PremiumsKey + workload.Insurers[0],
	}
	before, err := network.Client.Read(ctx, network.Signer(workload.Auditor), keys...)
	if err != nil {
		return err
	}
	fmt.Fprintf(out, "%s sells cargo %s to %s for %d US cents, insured, paid in %s.\n\n",
		sale.Seller, sale.Cargo, sale.Buyer, sale.Price, sale.Currency)
	outcome, err := network.Client.Do(ctx, network.Call(line))
	if outcome == nil || err != nil && !errors.Is(err, client.ErrRejected) {
		return err
	}
	if err := showOutcome(out, outcome); err != nil {
		return err
	}
	after, err := network.Client.Read(ctx, network.Signer(workload.Auditor), keys...)
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(table, "  key\tbefore\tafter")
	for i, key := range keys {
		was, is := brief(before[i]), brief(after[i])
		if is == was {
			is = "unchanged"
		}
		fmt.Fprintf(table, "  %s\t%s\t%s\n", key, was, is)
	}
	return table.Flush()
}

// brief shows a cargo by its owner, and a balance as it is.
func brief(value []byte) string {
	var cargo workload.Cargo
	if json.Unmarshal(value, &cargo) == nil {
		return "owner " + cargo.Owner
	}
	return string(value)
}

func showOutcome(out io.Writer, outcome *client.Outcome) error {
	spans, err := outcome.Spans()
	if err != nil {
		return err
	}
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	trace.Tree(outcome.Outcome, spans).Draw(func(label string, segment *trace.Segment) {
		fmt.Fprintf(table, "  %s\t%s\n", label, segment.Timing())
	})
	if fault := outcome.Fault; fault != nil {
		fmt.Fprintf(table, "\nRolled back everywhere: %s at %s (%s).\n", fault.Code, fault.Method, fault.Reason)
	} else {
		fmt.Fprintf(table, "\nCommitted: %s\n", outcome.Result)
	}
	fmt.Fprintf(table, "Decided in block %d, which %s signed.\n\n", outcome.Height, strings.Join(outcome.Statement.SignedBy(), ", "))
	return table.Flush()
}
