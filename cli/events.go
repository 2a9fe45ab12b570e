package cli

import (
	"context"
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/receipt"
)

func (app App) eventsCommand() *cobra.Command {
	var (
		span     client.Range
		from     string
		receipts bool
	)
	command := &cobra.Command{
		Use:   "events LEDGER",
		Short: "Print or export the outcomes and events of a member's calls",
		Long: `Print or export the outcomes and events of a member's calls, in order, with no gap or repeat. The events
that name the member are shown too, such as a payment to it. Of their calls, it sees only the root, the submitter and the id.

An outcome is on its call's root ledger, and an event on the ledger of the contract that emitted it. Each line has the
cursor that resumes after it. A cursor that is not of this ledger's history is refused.
Validators keep everything, unless their operators have chosen a retention.

If a call that committed is split later, its root's history says so in a further line, and the exit code is 8,
unless a still later line says that it has been mended.`,
		Example: app.examples(
			"events title --as inst02 --follow",
			"events title --as inst02 --from 1042.7.9f3c01d27be4a650 --json",
			"events title --as inst02 --receipts >> title-receipts.jsonl"),
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&from, "from", "", "the `cursor` to resume from (default the oldest that is kept)")
	flags.BoolVarP(&span.Follow, "follow", "f", false, "wait for more, until Ctrl-C")
	flags.BoolVar(&span.Everyone, "everyone", false, "for an auditor: every member's calls")
	flags.BoolVar(&span.ObserverAlone, "observer-alone", false,
		"take the observer's word that nothing is left out, and ask no validator to count")
	flags.BoolVar(&receipts, "receipts", false, "print each one's receipt, for the verify command")
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage).observerFlag(command)
	command.MarkFlagsMutuallyExclusive("json", "receipts")
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		ledger, err := s.ledgerOf(args[0])
		if err != nil {
			return err
		}
		if span.ObserverAlone && target.observer == "" {
			return usageError("--observer-alone needs --observer")
		}
		if from != "" {
			if span.From, err = client.ParseCursor(from); err != nil {
				return usageError("--from: %w", err)
			}
		}
		// An auditor who was not named is only standing in for the user, and has no calls of its own.
		span.Everyone = span.Everyone || len(target.as) == 0 && len(s.network.Signers()) > 1
		asker, err := s.asker()
		if err != nil {
			return err
		}
		var splits view.Splits
		next := span.From
		defer func() {
			if next != (client.Cursor{}) {
				fmt.Fprintf(s.notes, "Resume with --from %s\n", next)
			}
		}()
		for entry, err := range s.History(ctx, asker, ledger, span) {
			if err != nil && span.Follow && ctx.Err() != nil {
				break
			}
			if failure, ok := errors.AsType[*client.Error](err); ok && failure.Code == client.CodeForeignCursor {
				next = client.Cursor{}
			}
			if err == nil {
				err = s.printEntry(entry, *asJSON, receipts)
			}
			if err != nil {
				return err
			}
			next = entry.Next()
			if entry.GetEvent() != nil {
				splits.Note(view.OfStatement(entry.Statement)[0])
			}
		}
		return splits.Err()
	})
	return command
}

func (s *session) printEntry(entry client.Entry, asJSON, asReceipt bool) error {
	if asReceipt {
		line, err := receipt.Marshal(entry.Receipt())
		if err == nil {
			err = durable.WriteLine(s.out, append(line, '\n'))
		}
		return err
	}
	for _, shown := range view.OfEntry(entry) {
		if err := printEntry(s.out, shown, asJSON); err != nil {
			return err
		}
	}
	return nil
}
