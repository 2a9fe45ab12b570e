package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/firststate"
)

// An observer is always a little behind, so it has observerLag to reach a validator's block.
const (
	observerLag  = 3 * time.Second
	observerPoll = 100 * time.Millisecond
)

func (app App) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LEDGER",
		Short: "Print a ledger's committed state, in the format of a first state",
		Long: `Print a ledger's committed state, in the format of a first state. It is for auditors and operators.

The state is one validator's, as of one block, and is not certified. It has every block that was certified when the command
began. That takes the word of a quorum, so the command fails if fewer validators answer.

It has no used ids, timers or ports. To found a ledger again, or to read one that has no quorum, compare the exports of
more operators than may lie instead: see 'validator verify-backup --export'.`,
		Example: app.examples("export cash > cash.jsonl"),
		Args:    cobra.ExactArgs(1),
	}
	target := app.operatorFlags(command).observerFlag(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		witness, asker, err := s.inspectBy(ctx, args[0], watch.Current)
		if err != nil {
			return err
		}
		ledger, _, _ := strings.Cut(args[0], "/")
		if target.observer != "" {
			if observer, err := s.observerAt(ctx, asker, ledger, witness.Height); err != nil {
				fmt.Fprintf(s.notes, "A validator is asked in the place of the observer: %s\n", plain(err.Error()))
			} else {
				witness = observer
			}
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

// observerAt returns the observer that the user has named, once it has reached a height.
func (s *session) observerAt(ctx context.Context, asker client.Signer, ledger string, height uint64) (watch.Witness, error) {
	observer, err := s.Observer(ctx, ledger, s.target.observer)
	if err != nil {
		return watch.Witness{}, err
	}
	ctx, cancel := client.Within(ctx, observerLag, observer)
	defer cancel()
	for {
		seen, err := watch.InspectOne(ctx, s.Client, observer, asker)
		if err != nil || seen.Height >= height {
			return watch.Witness{Inspection: seen, Validator: observer}, err
		}
		select {
		case <-time.After(observerPoll):
		case <-ctx.Done():
			return watch.Witness{}, fmt.Errorf("%s is at block %d, and the ledger at %d", observer.Name, seen.Height, height)
		}
	}
}
