package main

import (
	"context"
	"errors"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/scenario/bench"
	"harbourline.example/calltree/internal/scenario/workload"
)

func auditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit HISTORY...",
		Short: "Audit a recorded run, merging its drivers' histories, and print its figures",
		Example: `  calltree audit --workload w.jsonl --state state.jsonl history.jsonl
  calltree audit --workload w.jsonl --network net --state state.jsonl --clock-slack-ms 20 h1.jsonl h2.jsonl`,
		Args: cobra.MinimumNArgs(1),
	}
	var record bench.Record
	from, show := sourceFlags(command), reportFlags(command)
	command.Flags().StringVar(&record.State, "state", "", "the `file` that has the final state, which is otherwise not checked")
	command.Flags().Float64Var(&record.SlackMs, "clock-slack-ms", 0, "how far any machine's clock may be off")
	network := command.Flags().StringP("network", "n", "", "first write the state file, from the network in this `folder`")
	command.RunE = func(_ *cobra.Command, histories []string) error {
		if *network != "" && record.State == "" {
			return errors.New("--network needs --state, the file to write")
		}
		w, err := from.open()
		if err == nil && *network != "" {
			err = exportState(command.Context(), *network, w.Genesis, record.State)
		}
		if err != nil {
			return err
		}
		record.Histories = histories
		report, err := bench.Review(command.Context(), w, record)
		if err != nil {
			return err
		}
		return show(report)
	}
	return command
}

func exportState(ctx context.Context, dir string, first workload.Genesis, path string) error {
	network, err := bench.Open(dir, first)
	if err != nil {
		return err
	}
	defer network.Close()
	network.Client.Refresh(ctx)
	return network.Export(ctx, path)
}
