package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/firststate"
)

// staleAfter is longer than an idle ledger leaves between blocks.
const staleAfter = 5 * time.Second

func (app App) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LEDGER",
		Short: "Print a ledger's committed state, in the format of a first state",
		Long: `Print a ledger's committed state, in the format of a first state. It is for auditors and operators.

The state is one validator's, as of one block, and is not certified. It has no used ids, timers or ports. To found a ledger
again, compare the exports of more operators than may lie instead: see 'validator verify-backup --export'.`,
		Example: app.examples("export cash > cash.jsonl"),
		Args:    cobra.ExactArgs(1),
	}
	target := app.operatorFlags(command).observerFlag(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		witness, asker, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		ledger, _, _ := strings.Cut(args[0], "/")
		if target.observer != "" {
			if witness.Validator, err = s.Observer(ctx, ledger, target.observer); err != nil {
				return err
			}
			if witness.Inspection, err = witness.Validator.Inspect(ctx, asker); err != nil {
				return err
			}
		}
		if at := time.UnixMilli(witness.TimeMs); time.Since(at) > staleAfter {
			fmt.Fprintf(s.notes, "This is the state of %s at block %d, of %s. It has no later block, and other validators may.\n",
				plain(witness.Validator.Name), witness.Height, at.UTC().Format(time.RFC3339))
		}
		fmt.Fprintln(s.notes, "These are only the contracts' keys. To found the ledger again, with its used ids, timers and ports, "+
			"use `validator verify-backup --export`.")
		out := jsonl.NewWriter(s.out)
		err = witness.Validator.Export(ctx, asker, func(key string, value []byte) error {
			if !out.Write(firststate.Exported(ledger+"/"+key, value)) {
				return out.Flush()
			}
			return nil
		})
		return errors.Join(err, out.Flush())
	})
	return command
}
