package cli

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func (app App) genesisCommand() *cobra.Command {
	return group("genesis", "Found a consortium, or a later ledger, from everyone's public files",
		app.assembleCommand(), app.genesisShowCommand())
}

func (app App) assembleCommand() *cobra.Command {
	var joining bool
	command := &cobra.Command{
		Use:   "assemble PLAN FILE",
		Short: "Assemble a genesis from a plan; whoever has the same files gets the same bytes",
		Example: app.examples(
			"genesis assemble plan.toml genesis.pb",
			"genesis assemble --joining freight.toml freight.pb"),
		Args: cobra.ExactArgs(2),
		RunE: func(command *cobra.Command, args []string) error {
			data, err := assemble(args[0], joining)
			if err != nil {
				return err
			}
			if err := config.WriteNew(args[1], data); err != nil {
				return err
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Every operator should see this id:\n%x\n", args[1], sha256.Sum256(data))
			return nil
		},
	}
	command.Flags().BoolVar(&joining, "joining", false, "the plan is for one ledger that joins a running consortium")
	return command
}

func assemble(plan string, joining bool) ([]byte, error) {
	if joining {
		ledger, err := config.AssembleLedger(plan)
		if err != nil {
			return nil, err
		}
		return ledger.MarshalVT()
	}
	file, err := config.AssembleGenesis(plan)
	if err != nil {
		return nil, err
	}
	return file.Bytes, nil
}

func (app App) genesisShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check",
		Short:   "Verify and show a network folder's genesis, and check the members' keys there against it",
		Example: app.examples("genesis check --network ~/harbourline"),
		Args:    cobra.NoArgs,
	}
	target := app.targetFlags(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		network, err := target.open()
		if err != nil {
			return err
		}
		if err := genesis.Verify(network.Foundings()...); err != nil {
			return err
		}
		out := command.OutOrStdout()
		fmt.Fprintf(out, "Consortium %s, id %x\n\n", network.Genesis.Name, network.Genesis.ID)
		membersErr := showMembers(out, network)
		for _, ledger := range network.Foundings() {
			if err := showLedger(out, ledger); err != nil {
				return err
			}
		}
		return membersErr
	}
	return command
}

func showMembers(out io.Writer, network *config.Network) error {
	keys, err := network.Keys()
	if err != nil {
		return err
	}
	var errs []error
	table := newTable(out, "MEMBER", "KEY", "")
	for _, member := range network.Genesis.Members {
		var notes []string
		if member.Auditor {
			notes = append(notes, "auditor: sees everything")
		}
		if key, ours := keys[member.Name]; ours {
			if public, _ := identity.PublicKey(key); bytes.Equal(public, member.PublicKey) {
				notes = append(notes, "your key")
			} else {
				errs = append(errs, fmt.Errorf("the genesis gives %s another key than the one in this folder", member.Name))
			}
		}
		table.row(member.Name, fmt.Sprintf("%x", member.PublicKey), strings.Join(notes, "; "))
	}
	for _, name := range network.Signers() {
		if !slices.Contains(memberNames(network.Genesis), name) {
			table.row(name, "", "your key, but not a founding member")
		}
	}
	return errors.Join(append(errs, table.Flush())...)
}

func showLedger(out io.Writer, ledger *wire.LedgerGenesis) error {
	state := "empty"
	if len(ledger.StateHash) > 0 {
		state = fmt.Sprintf("SHA-256 %x", ledger.StateHash)
	}
	fmt.Fprintf(out, "\nLedger %s: %s ordering, %s certificates\nContracts: %s\nFirst state: %s\nLimits: %s\n",
		ledger.Validators.Ledger, ledger.Engine, genesis.SchemeName(ledger.Validators.Scheme),
		describeContracts(ledger.Contracts...), state, describeLimits(ledger.Limits))
	if len(ledger.Members) > 0 {
		table := newTable(out, "MEMBER", "KEY", "AUDITOR")
		for _, member := range ledger.Members {
			table.row(member.Name, fmt.Sprintf("%x", member.PublicKey), member.Auditor)
		}
		if err := table.Flush(); err != nil {
			return err
		}
	}
	return showValidators(out, ledger.Validators)
}

func showValidators(out io.Writer, set *wire.ValidatorSet) error {
	table := newTable(out, "SEAT", "VALIDATOR", "PEERS", "CLIENTS", "NODE KEY")
	for seat, validator := range set.Validators {
		table.row(seat, validator.Name, validator.PeerAddress, validator.ApiAddress, fmt.Sprintf("%x", validator.NodeKey))
	}
	return table.Flush()
}

func describeContracts(contracts ...*wire.ContractVersion) string {
	if len(contracts) == 0 {
		return "none"
	}
	var described []string
	for _, contract := range contracts {
		described = append(described, fmt.Sprintf("%s version %d", contract.GetName(), contract.GetVersion()))
	}
	return strings.Join(described, ", ")
}

func describeLimits(set *wire.Limits) string {
	l := limits.WithDefaults(set)
	return fmt.Sprintf("ids kept %v, %d trees, %d locks and %d holds for each root, %d bytes on a stream",
		milliseconds(l.IdRetentionMs), l.Trees, l.LocksPerRoot, l.HoldsPerRoot, l.StreamWindowBytes)
}
