package cli

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/watch"
)

// enactment is what one ledger is known to have done with a proposal. After an error it may have enacted it, or may yet.
type enactment struct {
	Ledger      string `json:"ledger"`
	Number      uint64 `json:"number"`
	Fingerprint string `json:"fingerprint"`
	Enacted     bool   `json:"enacted"`
	// Repeated is set if the ledger is known to have given this answer before.
	Repeated bool   `json:"repeated,omitempty"`
	Error    string `json:"error,omitempty"`

	err error
}

// errFollowsFailure is for a numbered proposal. Another may have taken the number before it, and changed what it was approved
// for.
var errFollowsFailure = errors.New("it was not sent, since the proposal before it is not known to have been enacted")

func (app App) enactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enact FILE|FOLDER...",
		Short: "Submit approved proposals, joining the approvals of several copies",
		Long: `Submit approved proposals, joining the approvals of several copies.

Each ledger enacts its own, whatever the others do. It is safe to run the same command again, and the answers are then repeated.`,
		Example: app.examples("enact admit.proposal", "enact approvals/*.proposal"),
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON, target := jsonFlag(command), app.targetFlags(command).orValidator(command).waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, paths []string) error {
		joined, err := s.loadToEnact(paths)
		if err != nil {
			return err
		}
		sorted, outcomes := byLedger(joined), map[string][]enactment{}
		var enacting sync.WaitGroup
		for ledger, copies := range sorted {
			results := make([]enactment, len(copies))
			outcomes[ledger] = results
			enacting.Go(func() {
				for i, c := range copies {
					if i > 0 && results[i-1].err != nil && !c.StaysOpen() {
						results[i].err = errFollowsFailure
					} else {
						results[i].Repeated = watch.Judged(ctx, s.Client, ledger, c.Digest())
						results[i].err = c.Enact(ctx, s.Client)
					}
				}
			})
		}
		enacting.Wait()
		var errs []error
		for _, ledger := range slices.Sorted(maps.Keys(sorted)) {
			for i, c := range sorted[ledger] {
				errs = append(errs, s.reportEnactment(c, outcomes[ledger][i], *asJSON))
			}
		}
		return errors.Join(errs...)
	})
	return command
}

// loadToEnact joins the copies of each proposal. It refuses two of which only one could have their ledger's next number.
func (s *session) loadToEnact(paths []string) (joined []motionCopy, err error) {
	copies, err := s.loadMotions(paths)
	for _, c := range copies {
		if _, err := s.ledgerOf(c.Ledger); err != nil {
			return nil, err
		}
		i := slices.IndexFunc(joined, func(first motionCopy) bool {
			return first.Ledger == c.Ledger && first.Number == c.Number &&
				(!c.StaysOpen() || !first.StaysOpen() || first.Digest() == c.Digest())
		})
		if i < 0 {
			joined = append(joined, c)
		} else if err := joined[i].Merge(c.Motion); err != nil {
			return nil, fmt.Errorf("%s and %s: %w", joined[i].path, c.path, err)
		}
	}
	return joined, err
}

func (s *session) reportEnactment(c motionCopy, result enactment, asJSON bool) error {
	err := result.err
	result.Ledger, result.Number, result.Fingerprint, result.Enacted = c.Ledger, c.Number, fmt.Sprintf("%x", c.Digest()), err == nil
	if err != nil {
		result.Error, err = err.Error(), fmt.Errorf("%s: %w", c.path, err)
	}
	if asJSON {
		return errors.Join(err, printJSON(s.out, result))
	}
	if result.Enacted && result.Repeated {
		fmt.Fprintf(s.out, "Ledger %s has enacted proposal %s before. This repeat changes nothing, even if it was undone since.\n",
			c.Ledger, c.Name())
	} else if result.Enacted {
		fmt.Fprintf(s.out, "Ledger %s has enacted proposal %s.\n", c.Ledger, c.Name())
	}
	return err
}
