package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/watch"
)

const healthEvery = 200 * time.Millisecond

func (app App) healthCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "health",
		Short: "Show the health of every ledger",
		Long: `Show the health of every ledger, and exit with 1 if there is any problem.

With no key it shows the validators. A member's or an operator's key adds what is in flight, and the links between ledgers.`,
		Example: app.examples("health", "health --validator /srv/calltree/cash --wait 5m --json"),
		Args:    cobra.NoArgs,
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait this long for the problems to end")
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).run(func(ctx context.Context, s *session, _ []string) error {
		signerFor, err := s.inspector()
		if err != nil {
			return err
		}
		for until := time.Now().Add(wait); ; time.Sleep(healthEvery) {
			s.Refresh(ctx)
			report := watch.Consortium(ctx, s.Client, signerFor)
			if err := problems(report); err == nil || ctx.Err() != nil || time.Now().After(until) {
				headings := []any{"LEDGER", "READY", "LEADER", "EPOCH", "HEIGHT", "TREES", "HOLDS", "OLDEST", "BACKLOG"}
				return errors.Join(printRows(s.out, *asJSON, report, headings, healthCells), err)
			}
		}
	})
	return command
}

// inspector says who can inspect each ledger. Nobody need be able to, unless the user has named a signer.
func (s *session) inspector() (func(ledger string) (client.Signer, bool), error) {
	asker, err := s.asker()
	if err != nil && (len(s.target.as) > 0 || s.target.validator != "") {
		return nil, err
	}
	askable, err := s.askable()
	return func(ledger string) (client.Signer, bool) {
		return asker, asker.Key != nil && slices.Contains(askable, ledger)
	}, err
}

func problems(report []watch.Health) error {
	var list string
	for _, health := range report {
		for _, problem := range health.Problems {
			list += "\n  " + health.Ledger + ": " + problem
		}
	}
	if list == "" {
		return nil
	}
	return errors.New("not healthy:" + list)
}

func healthCells(h watch.Health) []any {
	cells := []any{h.Ledger, fmt.Sprintf("%d/%d", h.Ready, limits.Seats), cmp.Or(h.Leader, "-"), h.Epoch, h.Height}
	if f := h.Flight; f != nil {
		return append(cells, f.Trees, f.Holds, milliseconds(f.OldestMs), fmt.Sprint(f.BacklogBytes, " B"))
	}
	return append(cells, "-", "-", "-", "-")
}
