package cli

import (
	"fmt"
	"strconv"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/wire"
)

func (app App) proposeRotation() *cobra.Command {
	return app.proposal("rotation LEDGER SEAT PUBLIC-FILE", "Give a seat to a new validator, once it has caught up",
		"rotation cash 3 newcomer.json --out rotate.proposal", 2,
		func(proposal *wire.Proposal, args []string, now standing) error {
			seat, err := strconv.ParseUint(args[0], 10, 32)
			if seats := now.validators().Seats(); err != nil || seat >= uint64(seats) {
				return usageError("the seat is %.80q, not a number from 0 to %d", args[0], seats-1)
			}
			newcomer, site, err := config.ReadPlacedValidator(args[1])
			if err != nil {
				return err
			}
			if err := now.checkWaiting(uint32(seat)); err != nil {
				return err
			}
			proposal.Change = &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: uint32(seat), Newcomer: newcomer}}
			now.addSite(proposal, newcomer.Name, site)
			return certify.NewVerifier().Validator(newcomer)
		})
}

func (app App) proposeScheme() *cobra.Command {
	return app.proposal("scheme LEDGER bls|ed25519", "Change how a ledger's validators sign its certificates",
		"scheme @all bls --out bls", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			scheme, err := genesis.ParseScheme(args[0])
			if err != nil {
				return usageError("%v", err)
			}
			present := now.session.Trust().Validators(now.Ledger)
			if scheme == present.GetScheme() {
				return fmt.Errorf("the scheme is %s already, so %w", genesis.SchemeName(scheme), errNoChange)
			}
			proposal.Change = &wire.Proposal_Successors{Successors: present.Successors(scheme)}
			return nil
		})
}
