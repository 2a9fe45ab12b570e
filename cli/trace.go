package cli

import (
	"context"
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/ops/watch"
)

func (app App) traceCommand() *cobra.Command {
	var submitters []string
	command := &cobra.Command{
		Use:   "trace ID",
		Short: "Find a call on any ledger, and draw its tree",
		Long: `Find a call on any ledger, and draw its tree, with who certified the decision or where and why it failed.

Only its signers and auditors are told. If several members have used the id, each of their calls is drawn.`,
		Example: app.examples("trace sale-17", "trace sale-17 --as inst01 --json"),
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringSliceVar(&submitters, "submitter", nil, "former `members`, not in the genesis, whose id it may be")
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage).waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		asker, err := s.asker()
		if err != nil {
			return err
		}
		found, err := watch.Find(ctx, s.Client, asker, append(submitters, memberNames(s.network.Genesis)...), args[0])
		if err == nil && len(found) == 0 {
			reason := fmt.Sprintf("no ledger remembers a call %s that %s may see, of any present or founding member", args[0], asker.Name)
			return &client.Error{Kind: client.ErrUnknown, Code: client.CodeNoRecord, Reason: reason}
		}
		for n, outcome := range found {
			if err := s.showTrace(view.OfOutcome(outcome.Id, outcome, outcome.Err()), *asJSON, n == 0); err != nil {
				return err
			}
		}
		return notAsked(err)
	})
	return command
}

func (s *session) showTrace(shown view.Outcome, asJSON, first bool) error {
	if asJSON {
		return printJSON(s.out, shown)
	}
	if !first {
		fmt.Fprintln(s.out)
	}
	err := showOutcome(s.out, shown)
	if shown.Reason != "" {
		fmt.Fprintf(s.out, "\nWhy: %s\n", plain(shown.Reason))
	}
	return err
}
