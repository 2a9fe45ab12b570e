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

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ops/config"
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

// byLedger sorts proposals by their ledgers, and those of one by their numbers.
func byLedger(copies []motionCopy) map[string][]motionCopy {
	sorted := map[string][]motionCopy{}
	byNumber := func(a, b motionCopy) int { return cmp.Compare(a.Number, b.Number) }
	for _, c := range slices.SortedStableFunc(slices.Values(copies), byNumber) {
		sorted[c.Ledger] = append(sorted[c.Ledger], c)
	}
	return sorted
}

// checkOne refuses two proposals for one ledger, so that none is approved unawares.
func checkOne(copies []motionCopy) error {
	if len(copies) > 1 {
		return usageError("%s and %s are both for %s: name the one to approve", copies[0].path, copies[1].path, copies[0].Ledger)
	}
	return nil
}

// concerning returns the proposals for the ledger of the session's validator.
func (s *session) concerning(copies []motionCopy) ([]motionCopy, error) {
	settings, err := config.LoadValidator(s.target.validator)
	if err != nil {
		return nil, err
	}
	sorted := byLedger(copies)
	if sorted[settings.Ledger] == nil {
		return nil, fmt.Errorf("the proposal is for %s, and %s validates %s, so %w",
			abridge(slices.Sorted(maps.Keys(sorted))), settings.Name, settings.Ledger, errNotConcerned)
	}
	return sorted[settings.Ledger], nil
}

func (app App) approveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve FILE|FOLDER", Short: "Add the approvals of an operator's validators to their ledgers' proposals",
		Example: app.examples("approve admit.proposal --validator /srv/calltree/cash", "approve admit --validator /srv/calltree"),
		Args:    cobra.ExactArgs(1),
	}
	operator := app.validatorsFlags(command)
	require(command, "validator")
	guesses := guessFlag(command)
	asJSON, consent := jsonFlag(command), consentFlag(command, guesses)
	shown := new(display)
	command.RunE = operator.run(func(ctx context.Context, s *session, args []string) error {
		copies, err := s.loadMotions(args)
		if err != nil {
			return err
		}
		ours, err := s.concerning(copies)
		if err := cmp.Or(err, checkOne(ours)); err != nil {
			return err
		}
		signer, _, err := s.target.operator()
		if err != nil {
			return err
		}
		for _, c := range ours {
			if err := consent(ctx, s, c); err != nil {
				return err
			}
			for _, part := range c.Parts() {
				if err := app.checkAble(ctx, s, signer.Name, c.Ledger, part, *guesses); err != nil {
					return err
				}
			}
		}
		shown.asJSON = *asJSON
		return s.approve(ctx, ours, shown, signer)
	})
	return command
}

// checkAble refuses a change after which the approver's own validator could not go on.
func (app App) checkAble(ctx context.Context, s *session, validator, ledger string, part *wire.Proposal, guesses bool) error {
	switch change := part.Change.(type) {
	case *wire.Proposal_Activation:
		if change.Activation.Source == "" {
			return app.checkContracts([]*wire.ContractVersion{change.Activation.Contract})
		}
	case *wire.Proposal_Successors:
		return app.checkSeat(s.target.validator, change.Successors)
	case *wire.Proposal_Upgrade:
		return s.checkRelease(ctx, ledger, validator, change.Upgrade, guesses)
	}
	return nil
}

func guessFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("guess", false,
		"approve a settlement, a fence for one, or a reopening that may split a deal, or a switch beside an unproved backup")
}

// consentFlag returns a check that refuses a guess unless the approver has said that it knows it for one, and any settlement
// that the other ledgers do not bear out.
func consentFlag(command *cobra.Command, given *bool) func(context.Context, *session, motionCopy) error {
	recheck := recheckFlag(command)
	return func(ctx context.Context, s *session, c motionCopy) error {
		if c.IsGuess() && !*given {
			return fmt.Errorf("%s is part of a guess: %s. See it with review, and give --guess to approve it", c.path, guessRisk)
		}
		if c.GetReopening() != nil {
			_, err := s.confirmedBy(ctx, c.Motion)
			return err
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
	consent := consentFlag(command, guessFlag(command))
	command.RunE = app.targetFlags(command).run(func(ctx context.Context, s *session, args []string) error {
		copies, err := s.loadMotions(args)
		sorted, shown := byLedger(copies), new(display)
		for _, ledger := range slices.Sorted(maps.Keys(sorted)) {
			approvers, err := devnet.Approvers(s.network.Dir, ledger)
			if errors.Is(err, devnet.ErrNoLedger) && len(sorted) > 1 {
				fmt.Fprintf(s.notes, "The devnet does not run %s, so its validators must approve %s themselves.\n",
					ledger, sorted[ledger][0].path)
				continue
			}
			if err = cmp.Or(err, checkOne(sorted[ledger])); err == nil {
				s.seat = nil
				if sorted[ledger][0].GetReopening() != nil {
					s.seat = &approvers[0]
				}
			}
			for _, c := range sorted[ledger] {
				err = cmp.Or(err, consent(ctx, s, c))
			}
			if err != nil {
				return err
			}
			if err := s.approve(ctx, sorted[ledger], shown, approvers...); err != nil {
				return err
			}
		}
		return err
	})
	return command
}

func (s *session) approve(ctx context.Context, copies []motionCopy, shown *display, approvers ...client.Signer) error {
	for _, c := range copies {
		if err := s.addApprovals(ctx, c, approvers); err != nil {
			return err
		}
		if err := shown.show(ctx, s, c.Motion); err != nil {
			return err
		}
	}
	return nil
}

func (s *session) addApprovals(ctx context.Context, c motionCopy, approvers []client.Signer) error {
	for _, approver := range approvers {
		if err := c.Approve(approver.Key); err != nil {
			return err
		}
	}
	return durable.WhileLocked(ctx, c.path, func() error {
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
}
