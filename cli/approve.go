package cli

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/wire"
)

// motionCopy is a proposal with the file that it came from.
type motionCopy struct {
	*govern.Motion
	path string
}

const proposalSuffix = ".proposal"

// loadMotions reads proposals. A folder stands for the proposals in it.
func (s *session) loadMotions(paths []string) (copies []motionCopy, err error) {
	for _, path := range paths {
		files := []string{path}
		if entries, err := os.ReadDir(path); err == nil {
			files = nil
			for _, entry := range entries {
				if filepath.Ext(entry.Name()) == proposalSuffix && entry.Name()[0] != '.' {
					files = append(files, filepath.Join(path, entry.Name()))
				}
			}
		}
		if len(files) == 0 {
			return nil, fmt.Errorf("%s holds no %s files", path, proposalSuffix)
		}
		for _, file := range files {
			motion, err := load(s, file, govern.Parse)
			if err != nil {
				return nil, err
			}
			copies = append(copies, motionCopy{motion, file})
		}
	}
	return copies, nil
}

// loadToApprove reads the proposals of a file or folder. It refuses two for one ledger, so that none is approved unawares.
func (s *session) loadToApprove(path string) (map[string]motionCopy, error) {
	copies, err := s.loadMotions([]string{path})
	byLedger := map[string]motionCopy{}
	for _, c := range copies {
		if other, twice := byLedger[c.Ledger]; twice {
			return nil, usageError("%s and %s are both for %s: name the one to approve", other.path, c.path, c.Ledger)
		}
		byLedger[c.Ledger] = c
	}
	return byLedger, err
}

func (app App) approveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve FILE|FOLDER", Short: "Add a validator's approval to its ledger's proposal",
		Example: app.examples("approve admit.proposal --validator /srv/calltree/cash"), Args: cobra.ExactArgs(1),
	}
	target := app.targetFlags(command).orValidator(command)
	require(command, "validator")
	asJSON, consent := jsonFlag(command), consentFlag(command)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		copies, err := s.loadToApprove(args[0])
		if err != nil {
			return err
		}
		operator, ledger, err := target.operator()
		if err != nil {
			return err
		}
		ours, found := copies[ledger]
		if !found {
			others := abridge(slices.Sorted(maps.Keys(copies)))
			return fmt.Errorf("the proposal is for %s, and %s validates %s", others, operator.Name, ledger)
		}
		if err := consent(ctx, s, ours); err != nil {
			return err
		}
		if activation := ours.GetActivation(); activation != nil && activation.Source == "" {
			if err := app.checkContracts([]*wire.ContractVersion{activation.Contract}); err != nil {
				return err
			}
		}
		if successors := ours.GetSuccessors(); successors != nil {
			if err := app.checkSeat(target.validator, successors); err != nil {
				return err
			}
		}
		if upgrade := ours.GetUpgrade(); upgrade != nil {
			if err := s.checkRelease(ctx, ledger, operator.Name, upgrade); err != nil {
				return err
			}
		}
		return s.approve(ctx, ours, *asJSON, operator)
	})
	return command
}

// consentFlag returns a check that refuses a guess unless the approver has said that it knows it for one, and any settlement
// that the other ledgers do not bear out.
func consentFlag(command *cobra.Command) func(context.Context, *session, motionCopy) error {
	given := command.Flags().Bool("guess", false, "approve a settlement, or a fence for one, that may split a deal")
	recheck := recheckFlag(command)
	return func(ctx context.Context, s *session, c motionCopy) error {
		if c.IsGuess() && !*given {
			return fmt.Errorf("%s is part of a guess: %s. See it with review, and give --guess to approve it", c.path, guessRisk)
		}
		return recheck(ctx, s, c)
	}
}

// checkSeat refuses a set in which a validator could not sign. A ledger under Ed25519 never uses its BLS keys, so one
// may have been lost unnoticed. Five approvals thus mean that five can certify the new epoch's blocks.
func (app App) checkSeat(folder string, set *wire.ValidatorSet) error {
	settings, err := app.loadSettings(folder)
	if err != nil {
		return err
	}
	keys, err := settings.Keys()
	if err != nil {
		return err
	}
	nodeKey, err := identity.PublicKey(keys.Node)
	if err != nil {
		return err
	}
	blsKey, _ := keys.BLS.Public().([]byte)
	switch seat := set.Seat(nodeKey); {
	case seat < 0:
		return fmt.Errorf("%s has no seat among the proposal's validators", settings.Name)
	case set.Scheme == wire.Scheme_SCHEME_BLS && !bytes.Equal(set.Validators[seat].BlsKey, blsKey):
		return fmt.Errorf("%s is not the BLS key of seat %d: restore that key, or replace the validator first", settings.BLSKey, seat)
	}
	return nil
}

func (app App) devnetApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve FILE|FOLDER", Short: "Add the approvals of all of a ledger's validators to a proposal",
		Example: app.examples("devnet approve admit.proposal"), Args: cobra.ExactArgs(1),
	}
	consent := consentFlag(command)
	command.RunE = app.targetFlags(command).run(func(ctx context.Context, s *session, args []string) error {
		copies, err := s.loadToApprove(args[0])
		for _, ledger := range slices.Sorted(maps.Keys(copies)) {
			approvers, err := devnet.Approvers(s.network.Dir, ledger)
			if errors.Is(err, devnet.ErrNoLedger) && len(copies) > 1 {
				fmt.Fprintf(s.notes, "The devnet does not run %s, so its validators must approve %s themselves.\n",
					ledger, copies[ledger].path)
				continue
			}
			if err := cmp.Or(err, consent(ctx, s, copies[ledger])); err != nil {
				return err
			}
			if err := s.approve(ctx, copies[ledger], false, approvers...); err != nil {
				return err
			}
		}
		return err
	})
	return command
}

func (s *session) approve(ctx context.Context, c motionCopy, asJSON bool, approvers ...client.Signer) error {
	for _, approver := range approvers {
		if err := c.Approve(approver.Key); err != nil {
			return err
		}
	}
	err := durable.WhileLocked(ctx, c.path, func() error {
		// Other operators may have approved since the file was read.
		saved, err := load(s, c.path, govern.Parse)
		if err != nil {
			return err
		}
		if err := c.Merge(saved); err != nil {
			return fmt.Errorf("%s has changed since it was read: %w", c.path, err)
		}
		data, err := c.Marshal()
		if err != nil {
			return err
		}
		return durable.Replace(c.path, data, 0o644)
	})
	if err != nil {
		return err
	}
	return s.showMotion(ctx, c.Motion, asJSON)
}

// enactment is what one ledger is known to have done with a proposal. After an error it may have enacted it, or may yet.
type enactment struct {
	Ledger  string `json:"ledger"`
	Number  uint64 `json:"number"`
	Enacted bool   `json:"enacted"`
	Error   string `json:"error,omitempty"`
}

func (app App) enactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enact FILE|FOLDER...",
		Short: "Submit approved proposals, one for each ledger, joining the approvals of several copies",
		Long: `Submit approved proposals, one for each ledger, joining the approvals of several copies.

Each ledger enacts its own, whatever the others do. It is safe to run the same command again.

A ledger answers only if a quorum of its present validators has approved. If an approver has been replaced since, and too few
remain, the exit code is 5, since the proposal may have been enacted. Add approvals and run it again for the ledger's answer.`,
		Example: app.examples("enact admit.proposal", "enact approvals/*.proposal"),
		Args:    cobra.MinimumNArgs(1),
	}
	asJSON, target := jsonFlag(command), app.targetFlags(command).orValidator(command).waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, paths []string) error {
		copies, err := s.loadMotions(paths)
		if err != nil {
			return err
		}
		var joined []motionCopy
		for _, c := range copies {
			if _, err := s.ledgerOf(c.Ledger); err != nil {
				return err
			}
			if i := slices.IndexFunc(joined, func(first motionCopy) bool { return first.Ledger == c.Ledger }); i < 0 {
				joined = append(joined, c)
			} else if err := joined[i].Merge(c.Motion); err != nil {
				return fmt.Errorf("%s and %s: %w", joined[i].path, c.path, err)
			}
		}
		errs := make([]error, len(joined))
		var enacting sync.WaitGroup
		for i, c := range joined {
			enacting.Go(func() { errs[i] = c.Enact(ctx, s.Client) })
		}
		enacting.Wait()
		for i, c := range joined {
			result := enactment{Ledger: c.Ledger, Number: c.Number, Enacted: errs[i] == nil}
			if !result.Enacted {
				result.Error, errs[i] = errs[i].Error(), fmt.Errorf("%s: %w", c.path, errs[i])
			}
			if *asJSON {
				errs[i] = errors.Join(errs[i], printJSON(s.out, result))
			} else if result.Enacted {
				fmt.Fprintf(s.out, "Ledger %s has enacted proposal %d.\n", c.Ledger, c.Number)
			}
		}
		return errors.Join(errs...)
	})
	return command
}
