package cli

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/wire"
)

func (app App) reviewCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "review FILE", Short: "Show a proposal in plain words, and who has approved it",
		Example: app.examples("review admit.proposal --validator /srv/calltree/cash"), Args: cobra.ExactArgs(1),
	}
	command.RunE = app.targetFlags(command).orValidator(command).run(func(_ context.Context, s *session, args []string) error {
		motion, err := load(s, args[0], govern.Parse)
		if err != nil {
			return err
		}
		return s.showMotion(motion)
	})
	return command
}

func (app App) approveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve FILE", Short: "Add a validator's approval to a proposal, with no connection",
		Example: app.examples("approve admit.proposal --validator /srv/calltree/cash"), Args: cobra.ExactArgs(1),
	}
	target := app.targetFlags(command).orValidator(command)
	require(command, "validator")
	command.RunE = target.run(func(_ context.Context, s *session, args []string) error {
		return s.approve(args[0], func(motion *govern.Motion) ([]client.Signer, error) {
			operator, ledger, err := target.operator()
			if err != nil {
				return nil, err
			}
			if ledger != motion.Ledger {
				return nil, fmt.Errorf("the proposal is for %s, and %s validates %s", motion.Ledger, operator.Name, ledger)
			}
			if activation := motion.GetActivation(); activation != nil && activation.Source == "" {
				err = app.checkContracts([]*wire.ContractVersion{activation.Contract})
			}
			return []client.Signer{operator}, err
		})
	})
	return command
}

func (app App) devnetApproveCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "approve FILE", Short: "Add the approvals of all of a ledger's validators to a proposal",
		Example: app.examples("devnet approve admit.proposal"), Args: cobra.ExactArgs(1),
	}
	command.RunE = app.targetFlags(command).run(func(_ context.Context, s *session, args []string) error {
		return s.approve(args[0], func(motion *govern.Motion) ([]client.Signer, error) {
			return devnet.Approvers(s.network.Dir, motion.Ledger)
		})
	})
	return command
}

func (s *session) approve(path string, approversOf func(*govern.Motion) ([]client.Signer, error)) error {
	motion, err := load(s, path, govern.Parse)
	if err != nil {
		return err
	}
	approvers, err := approversOf(motion)
	if err != nil {
		return err
	}
	for _, approver := range approvers {
		if err := motion.Approve(approver.Key); err != nil {
			return err
		}
	}
	if err := replace(path, motion); err != nil {
		return err
	}
	return s.showMotion(motion)
}

func (app App) enactCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "enact FILE...",
		Short:   "Submit an approved proposal, joining the approvals of several copies",
		Example: app.examples("enact admit.proposal", "enact approvals/*.proposal"),
		Args:    cobra.MinimumNArgs(1),
	}
	target := app.targetFlags(command).orValidator(command).waits(command)
	command.RunE = target.run(func(ctx context.Context, s *session, paths []string) error {
		motion, err := load(s, paths[0], govern.Parse)
		if err != nil {
			return err
		}
		for _, path := range paths[1:] {
			other, err := load(s, path, govern.Parse)
			if err != nil {
				return err
			}
			if err := motion.Merge(other); err != nil {
				return fmt.Errorf("%s and %s: %w", paths[0], path, err)
			}
		}
		if _, err := s.ledgerOf(motion.Ledger); err != nil {
			return err
		}
		if err := motion.Enact(ctx, s.Client); err != nil {
			return err
		}
		fmt.Fprintf(s.out, "Ledger %s has enacted proposal %d.\n", motion.Ledger, motion.Number)
		return nil
	})
	return command
}

func (app App) deployCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "deploy LEDGER FILE",
		Short:   "Propose, approve and enact the next version of the Starlark contract that a file is named after",
		Example: app.examples("devnet deploy hotel rooms.star"),
		Args:    cobra.ExactArgs(2),
	}
	command.RunE = app.targetFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		approvers, err := devnet.Approvers(s.network.Dir, args[0])
		if err != nil {
			return err
		}
		now, err := watch.Inspect(ctx, s.Client, approvers[0], args[0])
		if err != nil {
			return err
		}
		proposal := &wire.Proposal{Ledger: args[0]}
		name := strings.TrimSuffix(filepath.Base(args[1]), filepath.Ext(args[1]))
		if err := (activation{name: name, sourceFile: args[1]}).fill(app, proposal, now.Inspection); err != nil {
			return err
		}
		if err := govern.EnactAlone(ctx, s.Client, proposal, approvers); err != nil {
			return err
		}
		fmt.Fprintf(s.out, "Ledger %s runs %s.\n", args[0], describeContracts(proposal.GetActivation().Contract))
		return nil
	})
	return command
}

func (s *session) showMotion(motion *govern.Motion) error {
	set := s.Trust().Validators(motion.Ledger)
	var approvers []string
	for _, approver := range motion.Approvers(set) {
		approvers = append(approvers, approver.Name)
	}
	table := newTable(s.out)
	table.row("Proposal", fmt.Sprintf("number %d of ledger %s, in %s", motion.Number, motion.Ledger, s.network.Genesis.Name))
	describeChange(table, motion.Proposal, set)
	table.row("Approvals", fmt.Sprintf("%d of the %d needed  %s", len(approvers), limits.Quorum, strings.Join(approvers, ", ")))
	table.row("Fingerprint", fmt.Sprintf("%x", motion.Digest()))
	err := table.Flush()
	if source := motion.GetActivation().GetSource(); source != "" {
		fmt.Fprintf(s.out, "\n%s\n", plainLines(source))
	}
	if peer := motion.GetPeer(); peer != nil {
		fmt.Fprintln(s.out)
		err = errors.Join(err, showValidators(s.out, peer))
	}
	return err
}

func describeChange(t table, proposal *wire.Proposal, set *wire.ValidatorSet) {
	switch change := proposal.Change.(type) {
	case *wire.Proposal_Rotation:
		seat, newcomer := int(change.Rotation.Seat), change.Rotation.Newcomer
		t.row("Change", fmt.Sprintf("give seat %d to %s", seat, newcomer.GetName()))
		if seat < len(set.GetValidators()) {
			t.row("  in place of", set.Validators[seat].Name)
		}
		t.row("  node key", fmt.Sprintf("%x", newcomer.GetNodeKey()))
		t.row("  addresses", newcomer.GetPeerAddress()+" for peers, "+newcomer.GetApiAddress()+" for clients")
	case *wire.Proposal_Member:
		if len(change.Member.PublicKey) == 0 {
			t.row("Change", "remove member "+change.Member.Name)
			return
		}
		t.row("Change", "admit member "+change.Member.Name+", or replace its key")
		t.row("  key", fmt.Sprintf("%x", change.Member.PublicKey))
		if change.Member.Auditor {
			t.row("  AUDITOR", "it will see every call and every key")
		}
	case *wire.Proposal_Peer:
		t.row("Change", fmt.Sprintf("trust these validators as ledger %s, from epoch %d", change.Peer.Ledger, change.Peer.Epoch))
		t.row("  and its word", "for which members have signed its calls")
	case *wire.Proposal_Limits:
		t.row("Change", "set the limits: "+describeLimits(change.Limits))
	case *wire.Proposal_Activation:
		t.row("Change", "run contract "+describeContracts(change.Activation.Contract))
		if change.Activation.Height > 0 {
			t.row("  from block", change.Activation.Height)
		}
		if change.Activation.Source == "" {
			t.row("  built in", "a validator whose program lacks this version will stop")
		}
	}
}
