package main

import (
	"io"

	"github.com/spf13/pflag"

	"harbourline.example/calltree/cli"
	"harbourline.example/calltree/harbourline"
	"harbourline.example/calltree/internal/scenario/workload"
)

// scenarioDevnet returns the flags that size a Harbourline devnet, and the layout that they give.
func scenarioDevnet() (*pflag.FlagSet, func() (cli.Layout, error)) {
	var first workload.Genesis
	flags := pflag.NewFlagSet("scenario", pflag.ContinueOnError)
	flags.IntVar(&first.Accounts, "accounts", 1000, "accounts in each region")
	flags.IntVar(&first.Cargoes, "cargoes", 5000, "cargoes in each region")
	flags.IntVar(&first.Regions, "regions", 1, "how many times the six ledgers are repeated")
	file := flags.String("workload", "", "begin in the first state of the workload in this `file`, for bench to drive")
	return flags, func() (cli.Layout, error) {
		if *file != "" {
			w, err := readWorkload(*file)
			if err != nil {
				return cli.Layout{}, err
			}
			first = w.Genesis
		}
		if err := first.Check(); err != nil {
			return cli.Layout{}, err
		}
		layout := cli.Layout{Members: workload.Members, Auditors: []string{workload.Auditor}}
		for _, name := range first.Ledgers() {
			layout.Ledgers = append(layout.Ledgers, cli.Ledger{
				Name:      name,
				Contracts: []string{harbourline.ContractOf(name)},
				Newest:    true,
				State:     func(w io.Writer) error { return first.WriteState(name, w) },
			})
		}
		return layout, nil
	}
}
