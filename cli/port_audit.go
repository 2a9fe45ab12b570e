package cli

import (
	"context"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

// findingsShown is how many findings about single ids the text shows.
const findingsShown = 20

func (app App) portAuditCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "audit LEDGER/PORT",
		Short: "Compare a port with its outside system's own books",
		Long: `Compare a port with its outside system's own books. It exits with 1 if they differ.

It finds confirms and holds that the system has lost, holds that no order will end, and an escrow that differs from its holds.
It names each lost order with its deal, and with --json gives the file that propose port-repair --again takes.
It changes nothing, and is exact while deals go on.`,
		Example: app.examples("port audit cash/core --postgres env:CORE_DATABASE --as auditor"),
		Args:    cobra.ExactArgs(1),
	}
	choice, asJSON := outsideFlags(command, outsideKinds), jsonFlag(command)
	target := app.signerFlags(command, "the `member` who asks, who must be a witness of the port or an auditor")
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		asker, err := s.asker()
		if err != nil {
			return err
		}
		witness, err := choice.witness(ctx, s, args[0], asker)
		if err != nil {
			return err
		}
		defer closeOutside(witness.Outside)
		audit, err := witness.Audit(ctx)
		switch {
		case err != nil:
		case *asJSON:
			err = printJSON(s.out, viewAudit(args[0], audit))
		default:
			s.printAudit(args[0], audit)
		}
		if err == nil && len(audit.Findings) > 0 {
			return fmt.Errorf("the books of %s differ", args[0])
		}
		return err
	})
	return command
}

func (s *session) printAudit(name string, audit *connector.Audit) {
	status := audit.Status
	fmt.Fprintf(s.out, "The ledger has booked %d confirms, and has %d tries, %d holds and %d endings open.\n",
		audit.Booked.Count, status.Tries, status.Held, status.Endings)
	fmt.Fprintf(s.out, "The outside system has %d such confirms, and %d holds.\n", audit.Confirmed.Count, audit.Held)
	for _, note := range audit.Notes {
		fmt.Fprintln(s.out, "note:", plainLines(note))
	}
	about := 0
	for _, finding := range audit.Findings {
		if finding.Hold != nil {
			about++
		}
		if finding.Hold == nil || about <= findingsShown {
			fmt.Fprintln(s.out, plainLines(finding.String()))
		}
	}
	switch {
	case about > findingsShown:
		fmt.Fprintf(s.out, "%d more ids differ. --json lists them all, with their terms.\n", about-findingsShown)
	case len(audit.Findings) == 0:
		fmt.Fprintf(s.out, "The books of %s reconcile.\n", name)
	}
	if slices.ContainsFunc(audit.Findings, func(f connector.Finding) bool { return f.Kind == connector.Lost || f.HoldLost }) {
		fmt.Fprintln(s.out, "If the lost commits cannot be recovered, save this audit with --json. "+
			"`propose port-repair --again FILE` then has the lost orders carried out again, and --write-off ID gives one up.")
	}
	if slices.ContainsFunc(audit.Findings, isForgotten) {
		fmt.Fprintln(s.out, "Save this audit with --json. "+
			"`propose port-repair --forgotten FILE` then enters the forgotten orders, and keeps their deals from running again.")
	}
	if rest := audit.Unnamed(); rest != (port.Tally{}) {
		fmt.Fprintf(s.out, "If that cannot be put right, `propose port-repair --lost=%d:%d` accepts the difference that has no ids.\n",
			rest.Count, rest.Sum)
	}
	if status.UnnamedMs > 0 {
		fmt.Fprintf(s.out, "The port %s.\n", watch.WhyUnnamed)
	}
	if len(status.Revoked) > 0 {
		fmt.Fprintf(s.out, "The port is suspended until `propose port` states its terms again, since a lost block had revoked %q.\n",
			status.Revoked)
	}
	if status.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED {
		fmt.Fprintln(s.out, "The port takes no new deals until its running witnesses find that the books reconcile.")
	}
}

func isForgotten(f connector.Finding) bool { return f.Kind == connector.Forgotten }

// lostBy returns the difference of the tallies as a repair takes it, or nothing. Accepting the forgotten orders in that way would
// let their deals be paid again.
func lostBy(audit *connector.Audit) string {
	booked := audit.Booked
	for _, finding := range audit.Findings {
		if isForgotten(finding) {
			booked = booked.With(finding.Hold.ID)
		}
	}
	if booked == audit.Confirmed {
		return ""
	}
	return fmt.Sprintf("%d:%d", booked.Count-audit.Confirmed.Count, booked.Sum-audit.Confirmed.Sum)
}

type auditView struct {
	Port       string        `json:"port"`
	Reconciles bool          `json:"reconciles"`
	Stopped    bool          `json:"stopped"`
	Unnamed    bool          `json:"unnamed,omitzero"`
	Booked     uint64        `json:"booked"`
	Confirmed  uint64        `json:"confirmed"`
	Lost       string        `json:"lost,omitzero"`
	Held       int           `json:"held"`
	Findings   []findingView `json:"findings"`
	Revoked    []string      `json:"revoked,omitzero"`
	Notes      []string      `json:"notes,omitzero"`
}

type findingView struct {
	Kind  connector.FindingKind `json:"kind"`
	Text  string                `json:"text"`
	ID    port.ID               `json:"id,omitzero"`
	State string                `json:"state,omitzero"`
	// HoldLost marks a split whose deal has committed, and which can be placed again like a lost order.
	HoldLost bool `json:"hold_lost,omitzero"`
	// Root, Submitter and Deal name the deal of an order that is lost or forgotten. A forgotten one has all its Signers too.
	Root      string   `json:"root,omitzero"`
	Submitter string   `json:"submitter,omitzero"`
	Deal      string   `json:"deal,omitzero"`
	Signers   []string `json:"signers,omitzero"`
	Parties   []string `json:"parties,omitzero"`
	// Terms that are not JSON are in TermsHex. So are those of a lost or forgotten order, since printing JSON may change its bytes.
	Terms    json.RawMessage `json:"terms,omitzero"`
	TermsHex string          `json:"terms_hex,omitzero"`
}

func viewAudit(name string, audit *connector.Audit) auditView {
	view := auditView{
		Port: name, Reconciles: len(audit.Findings) == 0, Stopped: audit.Status.Stop != wire.PortStop_PORT_STOP_UNSPECIFIED,
		Booked: audit.Booked.Count, Confirmed: audit.Confirmed.Count, Lost: lostBy(audit), Held: audit.Held,
		Findings: []findingView{}, Notes: audit.Notes, Revoked: audit.Status.Revoked, Unnamed: audit.Status.UnnamedMs > 0,
	}
	for _, finding := range audit.Findings {
		shown := findingView{Kind: finding.Kind, Text: finding.Text, HoldLost: finding.HoldLost}
		if hold := finding.Hold; hold != nil {
			shown.ID, shown.State, shown.Terms = hold.ID, hold.State.String(), hold.Terms
			if !json.Valid(hold.Terms) {
				shown.Terms = nil
			}
			if shown.Terms == nil || isForgotten(finding) {
				shown.TermsHex = hex.EncodeToString(hold.Terms)
			}
		}
		if booked := finding.Booked; booked != nil {
			shown.Root, shown.Submitter, shown.Deal, shown.Parties = booked.Root, booked.Submitter, booked.ID, booked.Parties
			shown.TermsHex = hex.EncodeToString(booked.Terms)
		}
		if call := finding.Call; call != nil {
			shown.Root, shown.Submitter, shown.Deal, shown.Signers = call.Root, call.Signers[0], call.ID, call.Signers
		}
		view.Findings = append(view.Findings, shown)
	}
	return view
}
