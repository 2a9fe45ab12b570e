package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/wire"
)

// proposalOfMany is proposal for a command that takes any number of arguments, and makes a change for each.
func (app App) proposalOfMany(use, short, example string, fill change) *cobra.Command {
	command := app.proposal(use, short, example, 1, func(proposal *wire.Proposal, args []string, now standing) error {
		var parts []*wire.Proposal
		for _, arg := range args {
			part := &wire.Proposal{Ledger: now.Ledger}
			switch err := fill(part, []string{arg}, now); {
			case err == nil:
				parts = append(parts, part)
			case errors.Is(err, errNoChange) && len(args) > 1:
				now.note("%v", err)
			default:
				return err
			}
		}
		if len(parts) == 0 {
			return errNoChange
		}
		proposal.Change = govern.Join(parts...).Change
		return nil
	})
	command.Args = cobra.MinimumNArgs(2)
	return command
}

func (app App) proposeTogether() *cobra.Command {
	command := &cobra.Command{
		Use:   "together FILE|FOLDER...",
		Short: "Join proposals into one for each ledger, which takes effect as a whole or not at all",
		Long: `Join proposals into one for each ledger, which takes effect as a whole or not at all. It needs approvals of its own.
A settlement, a fence, a cut, and a change of scheme or format cannot be joined with another change of the same ledger.`,
		Example: app.examples("propose together admit limits.proposal --out january"), Args: cobra.MinimumNArgs(1),
	}
	out := command.Flags().StringP("out", "o", "", "the `folder` to write")
	require(command, "out")
	asJSON := jsonFlag(command)
	command.RunE = app.targetFlags(command).orValidator(command).run(func(ctx context.Context, s *session, paths []string) error {
		copies, err := s.loadMotions(paths)
		if err != nil {
			return err
		}
		byLedger := map[string][]*govern.Motion{}
		for _, c := range copies {
			byLedger[c.Ledger] = append(byLedger[c.Ledger], c.Motion)
		}
		var motions []*govern.Motion
		for _, ledger := range slices.Sorted(maps.Keys(byLedger)) {
			joined, err := govern.Together(byLedger[ledger])
			if err != nil {
				return fmt.Errorf("on %s, %w", ledger, err)
			}
			motions = append(motions, joined)
		}
		return s.writeMotions(ctx, motions, *out, true, *asJSON)
	})
	return command
}

// remarks gathers what a proposer is told, so that what holds for many ledgers is said once.
type remarks struct {
	texts   []string
	ledgers map[string][]string
}

func (r *remarks) add(ledger, text string) {
	if r.ledgers == nil {
		r.ledgers = map[string][]string{}
	}
	if r.ledgers[text] == nil {
		r.texts = append(r.texts, text)
	}
	r.ledgers[text] = append(r.ledgers[text], ledger)
}

func (r *remarks) flush(to io.Writer) {
	for _, text := range r.texts {
		fmt.Fprintf(to, "On %s, %s.\n", strings.Join(r.ledgers[text], ", "), text)
	}
	*r = remarks{}
}
