package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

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

Only its signers and auditors are told. If several members have used the id, each of their calls is drawn.

The id may have been used on several roots, so every ledger is asked. If one is down, what the others know is drawn at once, and
that ledger is awaited until --timeout. If it has not answered by then, it is named, and the exit code is 5.
The same goes, with no wait, for a ledger that another has registered and that the network folder lacks.`,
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
		return s.trace(ctx, asker, append(submitters, memberNames(s.network.Genesis)...), args[0], *asJSON)
	})
	return command
}

func (s *session) trace(ctx context.Context, asker client.Signer, submitters []string, id string, asJSON bool) (err error) {
	drawn := map[*client.Outcome]bool{}
	draw := func(found watch.Findings) {
		for _, outcome := range found.Calls {
			if !drawn[outcome] && err == nil {
				err = s.showTrace(view.OfOutcome(outcome.Id, outcome, outcome.Err()), asJSON, len(drawn) == 0)
				drawn[outcome] = true
			}
		}
	}
	found := watch.Find(ctx, s.Client, asker, submitters, id, func(found watch.Findings) bool {
		draw(found)
		if len(found.Silent) > 0 {
			fmt.Fprintf(s.notes, "Waiting for %s, where the id may have been used too.\n", strings.Join(found.Silent, ", "))
		}
		return err == nil
	})
	draw(found)
	if len(found.Calls) == 0 {
		reason := fmt.Sprintf("no ledger remembers a call %s that %s may see, of any present or founding member", id, asker.Name)
		var none error = &client.Error{Kind: client.ErrUnknown, Code: client.CodeNoRecord, Reason: reason}
		return cmp.Or(errors.Join(found.Incomplete, found.TurnedAway), none)
	}
	if found.TurnedAway != nil { // One need not be a member of every ledger, so this is no failure.
		fmt.Fprintln(s.notes, plain(found.TurnedAway.Error()))
	}
	return cmp.Or(err, found.Incomplete)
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
