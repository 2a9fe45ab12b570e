package cli

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/batch"
)

func (b *batchFlags) signAsMaker(ctx context.Context, s *session, file *batch.File) error {
	signatures, err := b.sender.Make(ctx, s.Client, file)
	if _, unanswered := errors.AsType[*client.Error](err); err != nil && !unanswered {
		return usageError("%w\nNothing was signed", err)
	}
	if err == nil {
		err = durable.WriteNew(b.prepare, signatures, 0o600)
	}
	if err == nil {
		fmt.Fprintf(s.out, "Signed %s, and sent nothing. Give it to a checker with %s, to run with --approve within a day.\n",
			b.subject, b.prepare)
	}
	return err
}

// signAsChecker also stops a paired key that is by itself, whose every line would fail.
func (b *batchFlags) signAsChecker(ctx context.Context, s *session, file *batch.File) error {
	if b.approve == "" {
		return b.checkUnpaired(ctx, s)
	}
	signatures, err := os.Open(b.approve)
	if err != nil {
		return err
	}
	defer signatures.Close()
	if err := b.sender.Approve(s.Client, file, signatures); err != nil {
		return fmt.Errorf("--approve %s: %w", b.approve, err)
	}
	return nil
}

func (b *batchFlags) checkUnpaired(ctx context.Context, s *session) error {
	signer := b.keyOf[b.Name.Member]
	if !strings.Contains(signer, "/") || b.sender.Terms.DryRun || b.sender.OnlyOutcomes {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	own, _ := s.Delegates(ctx, b.sender.Keys[b.Name.Member], b.Name.Ledger) // The run will say why the ledger does not answer.
	if len(own) == 1 && own[0].Paired {
		return fmt.Errorf("%s needs a second key: have a maker run this with --prepare, and a checker with --approve", signer)
	}
	return nil
}
