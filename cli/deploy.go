package cli

import (
	"cmp"
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/wire"
)

func (app App) deployCommand() *cobra.Command {
	var name string
	var raw rawIDs
	command := &cobra.Command{
		Use:     "deploy LEDGER FILE",
		Short:   "Propose, approve and enact the next version of a Starlark contract",
		Example: app.examples("devnet deploy hotel rooms.star", "devnet deploy hotel rooms_v2.star --name rooms"),
		Args:    cobra.ExactArgs(2),
	}
	command.Flags().StringVar(&name, "name", "", "the `contract` (default the one that the file is named after)")
	raw.addFlags(command)
	command.RunE = app.targetFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		ledger, file := args[0], args[1]
		approvers, err := devnet.Approvers(s.network.Dir, ledger)
		if err != nil {
			return err
		}
		now, err := watch.Charter(ctx, s.Client, approvers[0], ledger)
		if err != nil {
			return err
		}
		deployed := activation{name: cmp.Or(name, strings.TrimSuffix(filepath.Base(file), filepath.Ext(file))), sourceFile: file}
		deployed.rawIDs = raw
		if twin := lookalike(deployed.name, now.Contracts); twin != "" && name == "" {
			return usageError("%s runs %s already: give --name %[2]s for its next version, or --name %s for a new, empty contract",
				ledger, twin, deployed.name)
		}
		proposal := &wire.Proposal{Ledger: ledger}
		if err := deployed.fill(app, proposal, standing{Inspection: now, session: s, ctx: ctx}); err != nil {
			return err
		}
		if err := govern.EnactAlone(ctx, s.Client, proposal, approvers); err != nil {
			return err
		}
		fmt.Fprintf(s.out, "Ledger %s runs %s.\n", ledger, describeContracts(proposal.GetActivation().Contract))
		return nil
	})
	return command
}

// editionMarks are what people add to the name of a file for another edition of it.
var editionMarks = regexp.MustCompile(`^new[-_]|([-_]?v?[0-9]+|[-_](new|old|next|copy|fix|fixed|final|updated))+$`)

// lookalike returns the contract of which a new name seems to be another edition, if there is one.
func lookalike(name string, active []*wire.ContractVersion) string {
	if slices.ContainsFunc(active, func(c *wire.ContractVersion) bool { return c.Name == name }) {
		return ""
	}
	stem := func(name string) string { return editionMarks.ReplaceAllString(strings.ToLower(name), "") }
	for _, contract := range active {
		if stem(contract.Name) == stem(name) || strings.EqualFold(contract.Name, stem(name)) {
			return contract.Name
		}
	}
	return ""
}
