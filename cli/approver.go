package cli

import (
	"bytes"
	"fmt"
	"io"
	"path/filepath"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator"
	"harbourline.example/calltree/internal/validator/mark"
	"harbourline.example/calltree/wire"
)

func (app App) approverCommand() *cobra.Command {
	var reference string
	create := &cobra.Command{
		Use: "init FOLDER", Short: "Make an approver's key, on a machine that stays offline, and the public file to pass on",
		Example: app.examples("approver init /media/safe/approver"), Args: cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, args []string) error {
			key, err := app.newKey(reference, identity.GenerateKey())
			if err != nil {
				return err
			}
			public, err := config.NewApprover(args[0], key)
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "Made the approver's key %x\nTake %s to the validator, for `approver attach`.\n",
					public, filepath.Join(args[0], config.ApproverPublicFile))
			}
			return err
		},
	}
	app.keyFlag(create, &reference)
	attach := &cobra.Command{
		Use: "attach PUBLIC-FILE FOLDER", Short: "Name an approver in the public file of the validator in a folder",
		Example: app.examples("approver attach approver.json /srv/calltree/cash"), Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			public, err := config.AttachApprover(args[0], args[1])
			if err == nil {
				fmt.Fprintf(command.OutOrStdout(), "%s names the approver %x\nPass on %s, for a genesis or a proposal.\n",
					public.Name, public.ApproverKey, filepath.Join(args[1], config.PublicFile))
			}
			return err
		},
	}
	return group("approver", "Make the offline key that governs for a seat, in place of its node key", create, attach)
}

func (app App) proposeApprovers() *cobra.Command {
	command := app.proposal("approvers LEDGER PUBLIC-FILE...", "Give seats the approvers that their validators' public files name",
		"approvers cash inst01-cash.json inst02-cash.json --out approvers.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			if !rule.Approvers.In(now.Format) {
				return fmt.Errorf("%s can have approvers only from format %d on: see `propose format`", now.Ledger, rule.Approvers)
			}
			if now.Rotation != nil {
				return fmt.Errorf("seat %d is changing hands: let that finish, or call it off", now.Rotation.Seat)
			}
			next, change := now.validators().Successors(0), new(wire.Approvers)
			for _, path := range args {
				public, err := config.ReadPublicValidator(path)
				if err != nil {
					return err
				}
				seat := next.Seat(public.NodeKey)
				seats := func(other standing) bool { return other.validators().Seat(public.NodeKey) >= 0 }
				switch {
				case seat < 0 && slices.ContainsFunc(now.named, seats):
					continue
				case seat < 0:
					return fmt.Errorf("%s: %s has no seat in %s", path, public.Name, now.Ledger)
				case !public.HasApprover():
					return fmt.Errorf("%s names no approver: see `approver attach`", path)
				case bytes.Equal(public.ApproverKey, next.Validators[seat].ApproverKey):
					continue
				case next.Validators[seat] != now.validators().Validators[seat]:
					return usageError("two files name different approvers for %s", public.Name)
				}
				next.Validators[seat] = next.Validators[seat].WithApprover(public.ApproverKey)
				change.Seats = append(change.Seats, &wire.Approver{Validator: next.Validators[seat].Name, Key: public.ApproverKey})
			}
			if len(change.Seats) == 0 {
				return fmt.Errorf("the files name no new approver, so %w", errNoChange)
			}
			proposal.Change = &wire.Proposal_Approvers{Approvers: change}
			return certify.CheckApprovers(next)
		})
	command.Args = cobra.MinimumNArgs(2)
	return command
}

func describeApprovers(t table, change *wire.Approvers, set *wire.ValidatorSet) {
	t.row("Change", "let only these APPROVERS approve proposals and sign cuts for their seats, from the next epoch on")
	for _, approver := range change.Seats {
		t.row("  for "+approver.Validator, fmt.Sprintf("%x", approver.Key))
	}
	if !set.HasApprovers() {
		t.row("  older clients", "of releases before format 7 know no approvers, and will STOP VERIFYING this ledger")
	}
}

// checkNewcomer refuses a rotation that would give a node key a say where approvers have it.
func (now standing) checkNewcomer(rotation *wire.Rotation) error {
	next := now.validators().After(rotation)
	if lacking := now.validators().LacksApprover(next); lacking != nil {
		return fmt.Errorf("the seats of %s have approvers, so %s needs one too: see `approver attach`", now.Ledger, lacking.Name)
	}
	return certify.CheckApprovers(next)
}

// checkOwnApprover refuses an approver for an operator's own seat, unless that operator has attached it. Whoever drafts the
// proposal could otherwise name keys of its own.
func checkOwnApprover(folder, name string, change *wire.Approvers) error {
	for _, approver := range change.GetSeats() {
		if approver.Validator == name && !bytes.Equal(config.AttachedApprover(folder), approver.Key) {
			return fmt.Errorf("the proposal gives %s the approver %x, which its own %s does not name",
				name, approver.Key, config.PublicFile)
		}
	}
	return nil
}

// checkFoundingApprover does the same for a genesis. Once the validator has run, its seat may have another approver.
func checkFoundingApprover(folder string, cfg validator.Config, seat int) error {
	if seat < 0 || !mark.IsUnused(cfg.MarkFile) ||
		bytes.Equal(config.AttachedApprover(folder), cfg.Ledger.Validators.Validators[seat].ApproverKey) {
		return nil
	}
	return fmt.Errorf("seat %d of the genesis does not have the approver that this folder's %s names", seat, config.PublicFile)
}

// printApprovers says which seats are governed by their node keys.
func printApprovers(out io.Writer, set *wire.ValidatorSet) {
	names := set.WithoutApprover()
	if len(names) == 0 {
		return
	}
	who := "no seat has an approver"
	if set.HasApprovers() {
		who = "there is no approver for " + plain(strings.Join(names, ", "))
	}
	fmt.Fprintf(out, "%s: %s, so reading such a validator's folder gives its vote. See `approver --help`\n", set.Ledger, who)
}
