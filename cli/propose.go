package cli

import (
	"cmp"
	"context"
	"strconv"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// change fills in what a proposal changes, given the arguments after the ledger.
type change func(proposal *wire.Proposal, args []string, now standing) error

// standing is a ledger as it is now, in its consortium.
type standing struct {
	*wire.Inspection
	consortium *genesis.File
}

func (app App) proposeCommand() *cobra.Command {
	command := group("propose", "Write a change to a ledger as a file, for five of its validators to approve",
		app.proposeRotation(), app.proposeMember(), app.proposeRemoval(),
		app.proposeLedger(), app.proposeLimits(), app.proposeContract())
	command.Example = app.examples(
		"propose member cash inst41.json --out admit.proposal",
		"approve admit.proposal --validator /srv/calltree/cash    # at five operators'",
		"enact admit.proposal")
	return command
}

func (app App) proposal(use, short, example string, arguments int, fill change) *cobra.Command {
	var file string
	command := &cobra.Command{
		Use: use, Short: short, Example: app.examples("propose " + example), Args: cobra.ExactArgs(1 + arguments),
	}
	command.Flags().StringVarP(&file, "out", "o", "", "the `file` to write")
	require(command, "out")
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		now, _, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		proposal := &wire.Proposal{Ledger: args[0], Number: now.NextProposal}
		if err := fill(proposal, args[1:], standing{now.Inspection, s.network.Genesis}); err != nil {
			return err
		}
		motion, err := govern.Propose(s.network.Genesis.ID, proposal)
		if err != nil {
			return err
		}
		if err := create(file, motion); err != nil {
			return err
		}
		return s.showMotion(motion)
	})
	return command
}

func (app App) proposeRotation() *cobra.Command {
	return app.proposal("rotation LEDGER SEAT PUBLIC-FILE", "Give a seat to a new validator, once it has caught up",
		"rotation cash 3 newcomer.json --out rotate.proposal", 2,
		func(proposal *wire.Proposal, args []string, _ standing) error {
			seat, err := strconv.ParseUint(args[0], 10, 32)
			if err != nil || seat >= limits.Seats {
				return usageError("the seat is %.80q, not a number from 0 to %d", args[0], limits.Seats-1)
			}
			newcomer, err := config.ReadPublicValidator(args[1])
			if err != nil {
				return err
			}
			proposal.Change = &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}}
			return certify.NewVerifier().Validator(newcomer)
		})
}

func (app App) proposeMember() *cobra.Command {
	var auditor bool
	command := app.proposal("member LEDGER PUBLIC-FILE", "Admit a member, or give one a new key",
		"member cash inst41.json --out admit.proposal", 1,
		func(proposal *wire.Proposal, args []string, _ standing) error {
			member, err := config.ReadPublicMember(args[0], auditor)
			proposal.Change = &wire.Proposal_Member{Member: member}
			return err
		})
	command.Flags().BoolVar(&auditor, "auditor", false, "let the member see every call and every key")
	return command
}

func (app App) proposeRemoval() *cobra.Command {
	return app.proposal("removal LEDGER MEMBER", "Remove a member", "removal cash inst41 --out remove.proposal", 1,
		func(proposal *wire.Proposal, args []string, _ standing) error {
			proposal.Change = &wire.Proposal_Member{Member: &wire.Member{Name: args[0]}}
			return request.CheckName("member name", args[0])
		})
}

func (app App) proposeLedger() *cobra.Command {
	return app.proposal("ledger LEDGER LEDGER-GENESIS", "Register another ledger, so that the two can call each other",
		"ledger cash freight.pb --out freight.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			joining, err := genesis.LoadLedger(args[0])
			if err != nil {
				return err
			}
			proposal.Change = &wire.Proposal_Peer{Peer: joining.Validators}
			return cmp.Or(genesis.Verify(joining), now.consortium.CheckNames(joining))
		})
}

func (app App) proposeLimits() *cobra.Command {
	var changed config.Limits
	command := app.proposal("limits LEDGER", "Change some of a ledger's limits, and keep the others",
		"limits cash --id-retention 24h --out limits.proposal", 0,
		func(proposal *wire.Proposal, _ []string, now standing) error {
			if changed == (config.Limits{}) {
				return usageError("name a limit to change")
			}
			next := limits.WithDefaults(now.Limits)
			proto.Merge(next, changed.Wire())
			proposal.Change = &wire.Proposal_Limits{Limits: next}
			return nil
		})
	flags := command.Flags()
	flags.TextVar(&changed.IDRetention, "id-retention", config.Duration{}, "the `time` for which an expired call's id is remembered")
	flags.Uint32Var(&changed.Trees, "trees", 0, "undecided trees rooted here")
	flags.Uint32Var(&changed.LocksPerRoot, "locks-per-root", 0, "exclusive locks on existing records, for each foreign root")
	flags.Uint32Var(&changed.HoldsPerRoot, "holds-per-root", 0, "inserts and reservations, for each foreign root")
	flags.Uint32Var(&changed.StreamWindowBytes, "stream-window-bytes", 0, "unacknowledged bytes on one stream")
	return command
}

func (app App) proposeContract() *cobra.Command {
	var a activation
	command := app.proposal("contract LEDGER NAME", "Deploy a Starlark contract, or activate a version of a Go one",
		"contract hotel rooms --source rooms.star --out rooms.proposal\n  "+
			app.Name+" propose contract cash bank --version 2 --height 910000 --out bank.proposal", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			a.name = args[0]
			return a.fill(app, proposal, now.Inspection)
		})
	flags := command.Flags()
	flags.StringVar(&a.sourceFile, "source", "", "the Starlark `file`; without one, the version must be built into the validators")
	flags.Uint32Var(&a.version, "version", 0, "the version (default the next)")
	flags.Uint64Var(&a.height, "height", 0, "the first block that uses it (default at once)")
	return command
}

type activation struct {
	name, sourceFile string
	version          uint32
	height           uint64
}

func (a activation) fill(app App, proposal *wire.Proposal, now *wire.Inspection) error {
	contract := &wire.ContractVersion{Name: a.name, Version: cmp.Or(a.version, 1)}
	for _, active := range now.Contracts {
		if active.Name == a.name && a.version == 0 {
			contract.Version = active.Version + 1
		}
	}
	var source []byte
	err := request.CheckName("contract name", a.name)
	switch {
	case err != nil:
	case a.sourceFile == "":
		err = app.checkContracts([]*wire.ContractVersion{contract})
	default:
		if source, err = config.ReadText(a.sourceFile); err == nil {
			_, err = script.Compile(a.name, string(source))
		}
	}
	activation := &wire.Activation{Contract: contract, Height: a.height, Source: string(source)}
	proposal.Change = &wire.Proposal_Activation{Activation: activation}
	return err
}
