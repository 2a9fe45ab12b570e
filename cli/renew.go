package cli

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

func (app App) renewCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "renew FILE NEW",
		Short: "Add to receipts the proof that they were signed before their validators retired",
		Long: `Add to receipts the proof that they were signed before their validators retired, which is called their anchor.
Whoever has seen the handover demands it. No key is needed. Renew again only after a cut that has lost the handover.

NEW must not exist yet. It gets every receipt of FILE in the same order, even those that could not be renewed.`,
		Example: app.examples("renew sale-17.json sale-17.renewed.json"),
		Args:    cobra.ExactArgs(2),
	}
	command.RunE = app.targetFlags(command).run(func(ctx context.Context, s *session, args []string) error {
		var receipts []*wire.Receipt
		torn := readReceipts(args[0], func(saved *wire.Receipt) error {
			receipts = append(receipts, saved)
			return nil
		})
		if torn != nil && (len(receipts) == 0 || !errors.Is(torn, errTorn)) {
			return torn
		}
		if _, err := os.Lstat(args[1]); err == nil {
			return usageError("%s exists already; name a new file", args[1])
		}
		var before [][]byte
		for _, saved := range receipts {
			before = append(before, saved.Anchor)
		}
		failure := s.Renew(ctx, receipts...)
		if err := writeReceipts(args[1], receipts); err != nil {
			return err
		}
		fmt.Fprintf(s.out, "Wrote %s: %d of %d receipts gained an anchor.\n", args[1], countRenewed(receipts, before), len(receipts))
		return errors.Join(failure, torn)
	})
	return command
}

func countRenewed(receipts []*wire.Receipt, before [][]byte) (count int) {
	for n, r := range receipts {
		if !bytes.Equal(r.Anchor, before[n]) {
			count++
		}
	}
	return count
}

func writeReceipts(path string, receipts []*wire.Receipt) error {
	var text []byte
	for _, r := range receipts {
		line, err := receipt.Marshal(r)
		if err != nil {
			return err
		}
		text = append(append(text, line...), '\n')
	}
	return durable.WriteNew(path, text, 0o600)
}
