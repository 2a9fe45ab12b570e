package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/genesis"
)

func (app App) checkpointCommand() *cobra.Command {
	var seeds []string
	command := &cobra.Command{
		Use:   "checkpoint",
		Short: "Follow every ledger's handovers, and save them in the network folder",
		Long: `Follow every ledger's handovers, and save them in the network folder. Other commands save those that they meet.

If every validator that the folder knows has retired, name a current one with --seed. A seed is not trusted.
The exit code is 4 unless a quorum of every ledger's validators confirms its epoch. Whatever was learnt is saved all the same.`,
		Example: app.examples("checkpoint", "checkpoint --seed cash=cash.inst09.example:7001"),
		Args:    cobra.NoArgs,
	}
	command.Flags().StringSliceVar(&seeds, "seed", nil, "a validator's client address, as `ledger=host:port`")
	target := app.targetFlags(command).orValidator(command).waits(command)
	command.PreRunE = func(*cobra.Command, []string) error {
		target.seeds = map[string][]string{}
		for _, seed := range seeds {
			ledger, address, _ := strings.Cut(seed, "=")
			if _, err := genesis.SplitAddress(address); err != nil {
				return usageError("--seed takes ledger=host:port, not %.200q", seed)
			}
			target.seeds[ledger] = append(target.seeds[ledger], address)
		}
		return nil
	}
	command.RunE = target.run(func(ctx context.Context, s *session, _ []string) error {
		behind := s.catchUp(ctx)
		if err := s.network.Remember(s.Trust()); err != nil {
			return err
		}
		fmt.Fprintln(s.out, "Wrote", filepath.Join(s.network.Dir, config.CheckpointFile))
		err := printRows(s.out, false, s.Trust().Ledgers(), []any{"LEDGER", "EPOCH"}, func(ledger string) []any {
			return []any{ledger, s.Trust().Validators(ledger).Epoch}
		})
		return errors.Join(err, behind)
	})
	return command
}

// catchUp follows every ledger's handovers, and fails for each ledger that it has not reached when the context ends.
func (s *session) catchUp(ctx context.Context) error {
	ledgers := s.withoutGone(ctx, s.Trust().Ledgers())
	failures := make([]error, len(ledgers))
	var group sync.WaitGroup
	for i, ledger := range ledgers {
		group.Go(func() {
			for s.RefreshLedgers(ctx, ledger); !s.isCurrent(ctx, ledger); s.RefreshLedgers(ctx, ledger) {
				failures[i] = s.checkAccepted(ledger)
				if failures[i] != nil {
					return
				}
				select {
				case <-time.After(time.Second):
				case <-ctx.Done():
					const why = "too few of its validators have answered, so it may have had later handovers; --seed names a newer one"
					failures[i] = &client.Error{Kind: client.ErrRefused, Code: contract.Unavailable, Ledger: ledger, Reason: why}
					return
				}
			}
			failures[i] = s.checkAccepted(ledger)
		})
	}
	group.Wait()
	return errors.Join(failures...)
}

// isCurrent reports whether a quorum of the newest known epoch's validators are still in it. Fewer would not do, since f
// may have missed a handover, and f more may lie.
func (s *session) isCurrent(ctx context.Context, ledger string) bool {
	ctx, cancel := context.WithTimeout(ctx, client.DefaultPatience)
	defer cancel()
	epoch := s.Trust().Validators(ledger).Epoch
	validators, _ := s.Validators(ledger) // With none, the answer is no.
	answers, agreed := make(chan bool, len(validators)), 0
	for _, v := range validators {
		go func() {
			health, err := v.Health(ctx)
			answers <- err == nil && health.Epoch == epoch
		}()
	}
	for _, v := range validators {
		if <-answers {
			agreed++
		}
		if agreed >= v.Set().Quorum() {
			return true
		}
	}
	return false
}
