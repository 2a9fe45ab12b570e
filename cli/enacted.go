package cli

import (
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/encoding/protojson"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// shownEnactment is the JSON form of a ledger's record of a proposal.
type shownEnactment struct {
	Ledger      string          `json:"ledger"`
	Number      uint64          `json:"number"`
	Epoch       uint64          `json:"epoch"`
	Height      uint64          `json:"height"`
	TimeMs      int64           `json:"time_ms"`
	Fingerprint string          `json:"fingerprint"`
	Subjects    []string        `json:"subjects"`
	Approvals   []shownApproval `json:"approvals"`
	// Proposal is the whole message, in the API's JSON. Only an auditor gets it.
	Proposal json.RawMessage `json:"proposal,omitempty"`
}

type shownApproval struct {
	Validator string `json:"validator"`
	Key       string `json:"key"`
	Signature string `json:"signature"`
	ByNodeKey bool   `json:"by_node_key"`
}

func (app App) enactedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "enacted LEDGER",
		Short: "List the proposals that a ledger has enacted, and who approved each",
		Long: `List the proposals that a ledger has enacted since it has been in format 7, oldest first, and who approved each.
The ledger certifies the list, and keeps it for good. Any member sees what each proposal was about, and an auditor sees it all.`,
		Example: app.examples("enacted cash --as auditor", "enacted cash --json"),
		Args:    cobra.ExactArgs(1),
	}
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		ledger, err := s.ledgerOf(args[0])
		asker, askerErr := s.asker()
		if err := cmp.Or(err, askerErr); err != nil {
			return err
		}
		count := 0
		for record, err := range s.Enactments(ctx, asker, ledger) {
			if err == nil {
				err = s.printEnactment(ledger, record, *asJSON)
			}
			if err != nil {
				return err
			}
			count++
		}
		if !*asJSON {
			fmt.Fprintf(s.notes, "Proposals that %s has enacted: %d.\n", ledger, count)
		}
		return nil
	})
	return command
}

func (s *session) printEnactment(ledger string, record *wire.Enactment, asJSON bool) error {
	shown := shownEnactment{
		Ledger: ledger, Number: record.Number, Epoch: record.Epoch, Height: record.Height, TimeMs: record.TimeMs,
		Fingerprint: hex.EncodeToString(record.Digest), Subjects: record.Subjects,
	}
	for _, a := range record.Approvals {
		key, signature := hex.EncodeToString(a.Signature.GetPublicKey()), hex.EncodeToString(a.Signature.GetSignature())
		shown.Approvals = append(shown.Approvals, shownApproval{a.Validator, key, signature, a.ByNodeKey})
	}
	var parts []*wire.Proposal
	if len(record.Proposal) > 0 {
		proposal, err := request.OpenProposal(s.network.Genesis.ID, record.Proposal)
		if err != nil {
			return err
		}
		if shown.Proposal, err = protojson.Marshal(proposal); err != nil {
			return err
		}
		parts = proposal.Parts()
	}
	if asJSON {
		return printJSON(s.out, shown)
	}
	t := newTable(s.out)
	t.row("Enacted", fmt.Sprintf("%s, in block %d of epoch %d", timestamp(record.TimeMs), record.Height, record.Epoch))
	t.row("About", strings.Join(record.Subjects, ", "))
	for _, part := range parts {
		describeChange(t, part, s.validatorsIn(ledger, record.Epoch))
	}
	for _, a := range shown.Approvals {
		with := map[bool]string{false: "approver", true: "NODE KEY"}[a.ByNodeKey]
		t.row("Approved for", fmt.Sprintf("%s, by its %s %s", a.Validator, with, a.Key))
	}
	t.row("Fingerprint", shown.Fingerprint)
	t.row()
	return t.Flush()
}

// validatorsIn is nil for an epoch from before the folder's checkpoint.
func (s *session) validatorsIn(ledger string, epoch uint64) *wire.ValidatorSet {
	sets, _ := s.Trust().Epochs(ledger)
	for _, set := range sets {
		if set.Epoch == epoch {
			return set
		}
	}
	return nil
}
