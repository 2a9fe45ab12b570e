package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/view"
)

const observerAloneUsage = "take the observer's word, and ask no validator to vouch for it; for an observer of your own"

func (app App) changesCommand() *cobra.Command {
	return app.readsChanges((*client.Client).Changes, &cobra.Command{
		Use:   "changes LEDGER",
		Short: "Print every write, posting and event that a member may see, with its deal",
		Long: `Print every write, posting and event that a member may see, with its deal, in order and with no gap or repeat.
A record is shown as gone when it is deleted, or is no longer readable. On a call's root ledger, its signers and the
auditors also get its method, arguments and result.

With --json, each line is a whole block, with the cursor that resumes after it.`,
		Example: app.examples("changes title --as inst02", "changes cash --as inst02 --from now --follow --json"),
	})
}

func (app App) historyCommand() *cobra.Command {
	return app.readsChanges((*client.Client).Versions, &cobra.Command{
		Use:   "history KEY",
		Short: "Print the versions of a record that a member may read",
		Long: `Print the versions of a record that a member may read, oldest first, each with the deal that wrote it.
KEY is ledger/contract/rest. A version from the ledger's first state, or from before its oldest change, is not shown.
For a balance, use the statement command.`,
		Example: app.examples("history title/registry/cargo/c7 --as inst02"),
	})
}

type changeSource func(
	*client.Client, context.Context, client.Signer, string, client.ChangeRange,
) iter.Seq2[*client.ChangedBlock, error]

func (app App) readsChanges(source changeSource, command *cobra.Command) *cobra.Command {
	flags := command.Flags()
	from := flags.String("from", "", "the `cursor` to resume from, or now (default the oldest that is kept)")
	follow := flags.BoolP("follow", "f", false, "wait for more, until Ctrl-C")
	alone := flags.Bool("observer-alone", false, observerAloneUsage)
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage).observerFlag(command)
	command.Args, command.ValidArgsFunction = cobra.ExactArgs(1), completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		if _, err := s.ledgerOf(args[0]); err != nil {
			return err
		}
		if *alone && target.observer == "" {
			return usageError("--observer-alone needs --observer")
		}
		span, err := view.ChangesFrom(*from)
		if err != nil {
			return usageError("--from: %w", err)
		}
		span.Follow, span.ObserverAlone = *follow, *alone
		asker, err := s.asker()
		if err != nil {
			return err
		}
		none := "No changes"
		if strings.Contains(args[0], "/") {
			none = "No changes to a record of that name (a balance has a statement instead)"
		}
		err = s.printBlocks(source(s.Client, ctx, asker, args[0], span), none, *asJSON)
		if *follow && ctx.Err() != nil {
			return nil
		}
		return err
	})
	return command
}

// printBlocks ends its JSON with the last block, even if that has nothing but a cursor.
func (s *session) printBlocks(blocks iter.Seq2[*client.ChangedBlock, error], none string, asJSON bool) (failure error) {
	var last *client.ChangedBlock
	shown := false
	for block, err := range blocks {
		if err == nil && !block.IsEmpty() {
			shown, err = true, printChanged(s.out, block, asJSON)
		}
		failure = err
		if err != nil {
			break
		}
		last = block
	}
	if refusal, ok := errors.AsType[*client.Error](failure); last == nil || ok && refusal.Code == client.CodeForeignCursor {
		return failure
	}
	if asJSON && last.IsEmpty() {
		failure = errors.Join(failure, printChanged(s.out, last, asJSON))
	}
	if !shown {
		fmt.Fprintf(s.notes, "%s up to height %d. ", none, last.At.Height)
	}
	fmt.Fprintf(s.notes, "Resume with --from %s\n", last.At.Cursor)
	return failure
}

var whyListAgain = map[string]string{
	client.RulesChanged: "the rules for reading have changed, so other keys may now be readable",
	client.NoVerdict:    "a rule for reading gave no verdict on a change, which is left out",
}

func printChanged(out io.Writer, block *client.ChangedBlock, asJSON bool) error {
	if asJSON {
		return printJSON(out, view.OfChanges(block))
	}
	var text bytes.Buffer
	when := fmt.Sprintf("%s  height %d", timestamp(block.At.Time.UnixMilli()), block.At.Height)
	if block.ListAgain != "" {
		fmt.Fprintf(&text, "%s  list the ledger again: %s\n", when, whyListAgain[block.ListAgain])
	}
	for i := range block.Deals {
		fmt.Fprintf(&text, "%s  ", when)
		printDeal(&text, &block.Deals[i])
	}
	for _, b := range block.Balances {
		if b.Gone {
			fmt.Fprintf(&text, "%s  %s is gone\n", when, plain(b.Key))
		} else {
			fmt.Fprintf(&text, "%s  %s is %d\n", when, plain(b.Key), b.Balance)
		}
	}
	return durable.WriteLine(out, text.Bytes())
}

func printDeal(text *bytes.Buffer, deal *client.Deal) {
	line := func(kind string, cells ...string) {
		for i, cell := range cells {
			cells[i] = plain(cell)
		}
		fmt.Fprintf(text, "  %-7s %s\n", kind, strings.Join(cells, "  "))
	}
	name := "deal " + deal.Reference
	if deal.ID != "" {
		name = deal.ID + " of " + deal.Submitter
	}
	fmt.Fprintln(text, plain(name+" on "+deal.Root))
	if deal.Method != "" {
		line("call", deal.Method, string(deal.Args))
		line("result", string(deal.Result))
	}
	for _, r := range deal.Records {
		if r.JSON == nil {
			line("gone", r.Key)
		} else {
			line("record", r.Key, string(r.JSON))
		}
	}
	for _, p := range deal.Postings {
		line("posting", p.Key, fmt.Sprintf("%+d, leaving %d", p.Amount, p.Balance))
	}
	for _, e := range deal.Events {
		line("event", strings.TrimPrefix(e.Contract+"."+e.Name, "."), string(e.Data))
	}
}
