package cli

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (app App) proposeFormat() *cobra.Command {
	var without []string
	short := fmt.Sprintf("Switch a ledger to format %d, once all its validators run this release", limits.Format)
	command := app.proposal("format LEDGER", short, "format cash --out format.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if now.Format >= limits.Format {
				return fmt.Errorf("the ledger is in format %d already, so %w", now.Format, errNoChange)
			}
			validators := slices.Clone(now.session.Trust().Validators(now.Ledger).GetValidators())
			if newcomer := now.Rotation.GetNewcomer(); newcomer != nil {
				validators = append(validators, newcomer)
			}
			for _, name := range without {
				if !slices.ContainsFunc(validators, func(v *wire.Validator) bool { return v.Name == name }) {
					return usageError("%.80q is not a validator of %s", name, now.Ledger)
				}
			}
			for _, name := range now.UnlocatedRawIds {
				now.note("after the switch, contract %s refuses ids with marks until `propose contract` has said where its raw ids are, "+
					"with --raw-ids-under or --no-raw-ids", name)
			}
			proposal.Change = &wire.Proposal_Upgrade{Upgrade: &wire.Upgrade{Format: limits.Format, Without: without}}
			return nil
		})
	command.Flags().StringSliceVar(&without, "without", nil,
		"the `names` of validators and observers that the switch need not wait for")
	return command
}

func describeUpgrade(t table, upgrade *wire.Upgrade) {
	t.row("Change", fmt.Sprintf("switch to format %d, after which no validator can go back to an earlier release", upgrade.Format))
	if len(upgrade.Without) > 0 {
		t.row("  even without", strings.Join(upgrade.Without, ", "))
	}
}

// checkRelease refuses to approve a switch for a validator that does not run a binary which knows the format. A quorum of
// approvals thus leaves too few seats on the old release to certify the block otherwise, even if a lying leader orders it early.
func (s *session) checkRelease(ctx context.Context, ledger, name string, upgrade *wire.Upgrade, guesses bool) error {
	s.RefreshLedgers(ctx, ledger)
	validators, err := s.Validators(ledger)
	if err != nil {
		return err
	}
	seat := slices.IndexFunc(validators, func(v *client.Validator) bool { return v.Name == name })
	if seat < 0 {
		return cmp.Or(s.checkAccepted(ledger), fmt.Errorf("%s has no seat on %s", name, ledger)) // A cut may have seated it.
	}
	health, err := validators[seat].Health(ctx)
	if err != nil {
		return fmt.Errorf("%s must be running, to show that it knows format %d: %w", name, upgrade.Format, err)
	}
	if health.NewestFormat < upgrade.Format {
		return fmt.Errorf("%s runs a release that does not know format %d: restart it on this one first", name, upgrade.Format)
	}
	if guesses {
		return nil
	}
	return checkBackups(ctx, validators[seat], health.UnprovedBackups)
}

// checkBackups refuses to open an old ledger to calls while a backup may have blocks that it has lost. It gives a shipper that
// has just started some seconds to compare the two.
func checkBackups(ctx context.Context, own *client.Validator, unproved []string) error {
	for until := time.Now().Add(5 * time.Second); len(unproved) > 0 && time.Now().Before(until); {
		time.Sleep(200 * time.Millisecond)
		health, err := own.Health(ctx)
		if err != nil {
			break
		}
		unproved = health.UnprovedBackups
	}
	if len(unproved) == 0 {
		return nil
	}
	return fmt.Errorf("the backup of %s has blocks that %s lacks, or cannot be compared with it, so the ledger's machines may have "+
		"been put back. Have that shipper run this release, and do what `calltree health` then says of it. To switch without that "+
		"proof, and give up whatever only that backup has, give --guess", abridge(unproved), own.Name)
}
