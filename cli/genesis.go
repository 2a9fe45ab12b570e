package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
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
			data, ledgers, err := assemble(args[0], joining)
			if err != nil {
				return err
			}
			if err := config.WriteNew(args[1], data); err != nil {
				return err
			}
			for _, ledger := range ledgers {
				printSites(command.ErrOrStderr(), ledger)
			}
			fmt.Fprintf(command.OutOrStdout(), "Wrote %s. Every operator should see this id:\n%x\n", args[1], sha256.Sum256(data))
			return nil
		},
	}
	command.Flags().BoolVar(&joining, "joining", false, "the plan is for one ledger that joins a running consortium")
	return command
}

func assemble(plan string, joining bool) ([]byte, []*wire.LedgerGenesis, error) {
	if joining {
		ledger, err := config.AssembleLedger(plan)
		if err != nil {
			return nil, nil, err
		}
		data, err := ledger.MarshalVT()
		return data, []*wire.LedgerGenesis{ledger}, err
	}
	file, err := config.AssembleGenesis(plan)
	if err != nil {
		return nil, nil, err
	}
	return file.Bytes, file.Ledgers, nil
}

func (app App) genesisShowCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "check",
		Short:   "Verify and show a network folder's genesis, and check the members' keys there against it",
		Example: app.examples("genesis check --network ~/harbourline"),
		Args:    cobra.NoArgs,
	}
	target := app.targetFlags(command)
	command.Flags().DurationVar(&target.timeout, "timeout", 10*time.Second, "how long to ask the ledgers about a replaced key")
	command.RunE = target.run(func(ctx context.Context, s *session, _ []string) error {
		if err := genesis.Verify(s.network.Foundings()...); err != nil {
			return err
		}
		fmt.Fprintf(s.out, "Consortium %s, id %x\n\n", s.network.Genesis.Name, s.network.Genesis.ID)
		membersErr := s.showFounders(ctx)
		for _, ledger := range s.network.Foundings() {
			if err := showLedger(s.out, ledger); err != nil {
				return err
			}
		}
		return membersErr
	})
	return command
}

func (s *session) showFounders(ctx context.Context) error {
	keys, err := s.network.Keys()
	if err != nil {
		return err
	}
	var errs []error
	table := newTable(s.out, "MEMBER", "KEY", "")
	for _, member := range s.network.Genesis.Members {
		var notes []string
		if member.Auditor {
			notes = append(notes, "auditor: sees everything")
		}
		if key, ours := keys[member.Name]; ours {
			if public, _ := identity.PublicKey(key); bytes.Equal(public, member.PublicKey) {
				notes = append(notes, "your key")
			} else if ledger := s.ledgerKnowing(ctx, client.Signer{Name: member.Name, Key: key}); ledger != "" {
				notes = append(notes, "replaced since by your key, as "+ledger+" certifies")
			} else {
				errs = append(errs, fmt.Errorf("the genesis gives %s another key than the one in this folder, "+
					"and no ledger has confirmed that it was replaced", member.Name))
			}
		}
		table.row(member.Name, fmt.Sprintf("%x", member.PublicKey), strings.Join(notes, "; "))
	}
	for _, name := range s.network.Signers() {
		if !slices.Contains(memberNames(s.network.Genesis), name) {
			table.row(name, "", "your key, but not a founding member")
		}
	}
	return errors.Join(append(errs, table.Flush())...)
}

// ledgerKnowing returns a founding ledger that certifies an answer to a signer, as it does only for a member's present key.
func (s *session) ledgerKnowing(ctx context.Context, signer client.Signer) string {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	knowing := make(chan string, len(s.network.Genesis.Ledgers))
	for _, founding := range s.network.Genesis.Ledgers {
		go func() {
			ledger := founding.Validators.Ledger
			if _, err := s.Status(ctx, signer, ledger, signer.Name, "genesis-check"); err != nil {
				ledger = ""
			}
			knowing <- ledger
		}()
	}
	for range s.network.Genesis.Ledgers {
		if ledger := <-knowing; ledger != "" {
			return ledger
		}
	}
	return ""
}

func showLedger(out io.Writer, ledger *wire.LedgerGenesis) error {
	state := "empty"
	if len(ledger.StateHash) > 0 {
		state = fmt.Sprintf("SHA-256 %x", ledger.StateHash)
	}
	fmt.Fprintf(out, "\nLedger %s: %s ordering, %s certificates\nContracts: %s\nFirst state: %s\nLimits: %s\n",
		ledger.Validators.Ledger, ledger.Engine, genesis.SchemeName(ledger.Validators.Scheme),
		describeContracts(ledger.Contracts...), state, describeLimits(ledger.Limits))
	printSites(out, ledger)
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
	retention := milliseconds(l.IdRetentionMs).String()
	if milliseconds(l.IdRetentionMs).Milliseconds() != l.IdRetentionMs {
		retention = fmt.Sprintf("%d ms", l.IdRetentionMs) // It is more than a Duration holds.
	}
	return fmt.Sprintf("ids kept %v, %d trees, %d locks, %d holds and %d bytes for each root, "+
		"%d bytes on a stream, %d steps in a block",
		retention, l.Trees, l.LocksPerRoot, l.HoldsPerRoot, l.BytesPerRoot, l.StreamWindowBytes, l.BlockSteps)
}
