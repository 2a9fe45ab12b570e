package cli

import (
	"context"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/protocol/firststate"
)

func (app App) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LEDGER",
		Short: "Print a ledger's committed state, in the format of a first state",
		Long: `Print a ledger's committed state, in the format of a first state. It is for auditors and operators.

The state is one validator's, as of one block, and is not certified.`,
		Example: app.examples("export cash > cash.jsonl"),
		Args:    cobra.ExactArgs(1),
	}
	target := app.operatorFlags(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		witness, asker, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		ledger, _, _ := strings.Cut(args[0], "/")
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
