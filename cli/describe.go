package cli

import (
	"context"
	"crypto/sha256"
	"encoding/hex"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/rogpeppe/go-internal/diff"
	"github.com/spf13/cobra"
	"golang.org/x/term"

	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

// description is the JSON form of what a ledger's governance has decided.
type description struct {
	Ledger     string               `json:"ledger"`
	Epoch      uint64               `json:"epoch"`
	Scheme     string               `json:"scheme"`
	Proposals  uint64               `json:"proposals"`
	Limits     *wire.Limits         `json:"limits"`
	Validators []describedValidator `json:"validators"`
	Observers  []describedValidator `json:"observers,omitempty"`
	Members    []describedMember    `json:"members"`
	Peers      []describedPeer      `json:"peers"`
	Contracts  []describedContract  `json:"contracts"`
	Ports      []*wire.Port         `json:"ports,omitempty"`
	// Suspended says, by their names, what the ports wait for that a cut has suspended.
	Suspended map[string]string `json:"suspended_ports,omitempty"`
	// HeldTimers do not fire, since a cut may have lost their removal.
	HeldTimers *wire.HeldTimers `json:"held_timers,omitempty"`
	// Closed says what the ledger waits for after a cut.
	Closed []string `json:"closed,omitempty"`
}

type describedValidator struct {
	Name        string `json:"name"`
	NodeKey     string `json:"node_key"`
	PeerAddress string `json:"peer_address"`
	APIAddress  string `json:"api_address"`
	Site        string `json:"site,omitempty"`
}

func validatorOf(v *wire.Validator, placements []*wire.Placement) describedValidator {
	return describedValidator{v.Name, hex.EncodeToString(v.NodeKey), v.PeerAddress, v.ApiAddress, sites.Of(placements, v.Name)}
}

func (v describedValidator) cells(role string) []any {
	where := fmt.Sprintf("%s for peers, %s for clients", v.PeerAddress, v.APIAddress)
	if v.Site != "" {
		where += ", in " + v.Site
	}
	return []any{role, v.Name, v.NodeKey, where}
}

type describedMember struct {
	Name    string `json:"name"`
	Key     string `json:"key"`
	OldKey  string `json:"old_key,omitempty"`
	Auditor bool   `json:"auditor"`
}

func memberOf(m *wire.Member) describedMember {
	return describedMember{m.Name, hex.EncodeToString(m.PublicKey), hex.EncodeToString(m.OldKey), m.Auditor}
}

type describedPeer struct {
	Ledger   string `json:"ledger"`
	Expelled bool   `json:"expelled"`
}

// describedContract has no source if it is built into the validators' program.
type describedContract struct {
	Name    string `json:"name"`
	Version uint32 `json:"version"`
	SHA256  string `json:"sha256,omitempty"`
	Source  string `json:"source,omitempty"`
}

func (app App) describeCommand() *cobra.Command {
	var only string
	command := &cobra.Command{
		Use:   "describe LEDGER",
		Short: "Show a ledger's validators, members, limits, peers, ports and contracts",
		Long: `Show a ledger's validators, its members and their keys, its limits, its peers, its ports, any timers that are
held, and its contracts with their versions and source. More validators than may lie must report the same.`,
		Example: app.examples("describe cash", "describe cash --json", "describe trade --contract credits > credits.star"),
		Args:    cobra.ExactArgs(1),
	}
	command.Flags().StringVar(&only, "contract", "", "print only the source of the contract of this `name`")
	asJSON, target := jsonFlag(command), app.operatorFlags(command).waits(command)
	command.MarkFlagsMutuallyExclusive("json", "contract")
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		now, err := s.standing(ctx, args[0])
		if err != nil {
			return err
		}
		if only != "" {
			return s.printSource(ctx, now.Inspection, only)
		}
		d, err := s.describe(ctx, now.Inspection)
		if err != nil {
			return err
		}
		d.Closed = whyClosed(now.Inspection)
		if *asJSON {
			return printJSON(s.out, d)
		}
		return s.printDescription(d)
	})
	return command
}

func (s *session) source(ctx context.Context, ledger, contract string) (*wire.SourceResponse, error) {
	asker, err := s.asker()
	if err != nil {
		return nil, err
	}
	return watch.Source(ctx, s.Client, asker, ledger, contract)
}

func (s *session) describe(ctx context.Context, now *wire.Inspection) (*description, error) {
	set := s.Trust().Validators(now.Ledger)
	d := &description{
		Ledger: now.Ledger, Epoch: set.GetEpoch(), Scheme: genesis.SchemeName(set.GetScheme()), Proposals: now.NextProposal,
		Limits: now.Limits, Peers: []describedPeer{}, Contracts: []describedContract{}, HeldTimers: now.HeldTimers,
		Suspended: map[string]string{},
	}
	for _, v := range set.GetValidators() {
		d.Validators = append(d.Validators, validatorOf(v, now.Sites))
	}
	for _, observer := range now.Observers {
		d.Observers = append(d.Observers, validatorOf(observer, now.Sites))
	}
	for _, member := range now.Members {
		d.Members = append(d.Members, memberOf(member))
	}
	for _, peer := range now.Peers {
		d.Peers = append(d.Peers, describedPeer{peer.Ledger, peer.Expelled})
	}
	for _, status := range now.Ports {
		d.Ports = append(d.Ports, status.Port)
		if why := watch.WhySuspended(status); why != "" {
			d.Suspended[status.Port.GetName()] = why
		}
	}
	for _, active := range now.Contracts {
		if len((standing{Inspection: now}).port(active.Name).GetCallers()) > 0 {
			continue
		}
		found, err := s.source(ctx, now.Ledger, active.Name)
		if err != nil {
			return nil, err
		}
		contract := describedContract{Name: active.Name, Version: found.Version, Source: found.Source}
		if found.Source != "" {
			contract.SHA256 = fmt.Sprintf("%x", sha256.Sum256([]byte(found.Source)))
		}
		d.Contracts = append(d.Contracts, contract)
	}
	return d, nil
}

func (s *session) printDescription(d *description) error {
	t := newTable(s.out)
	t.row("Ledger", fmt.Sprintf("%s, in epoch %d, with %s certificates", d.Ledger, d.Epoch, d.Scheme))
	for _, why := range d.Closed {
		t.row("", "it "+why)
	}
	t.row("Proposals", fmt.Sprint(d.Proposals, " enacted"))
	t.row("Limits", describeLimits(d.Limits))
	for seat, v := range d.Validators {
		t.row(v.cells(fmt.Sprint("Seat ", seat))...)
	}
	for _, observer := range d.Observers {
		t.row(observer.cells("Observer")...)
	}
	for _, member := range d.Members {
		t.row(map[bool]string{false: "Member", true: "Auditor"}[member.Auditor], member.Name, member.Key)
		if member.OldKey != "" {
			t.row("", "  old key", member.OldKey)
		}
	}
	for _, peer := range d.Peers {
		t.row(map[bool]string{false: "Peer", true: "Expelled"}[peer.Expelled], peer.Ledger)
	}
	for _, p := range d.Ports {
		t.row("Port", p.Name)
		if why := d.Suspended[p.Name]; why != "" {
			t.row("  SUSPENDED", "it "+why)
		}
		describePortSettings(t, p)
	}
	for _, peer := range d.HeldTimers.GetPeers() {
		t.row("Held timers", fmt.Sprintf("those that reach %q, which has had a cut: see `propose timers`", peer))
	}
	for _, prefix := range d.HeldTimers.GetPrefixes() {
		t.row("Held timers", fmt.Sprintf("those under %q, set up to block %d: see `propose timers`", prefix, d.HeldTimers.Height))
	}
	var sources strings.Builder
	for _, c := range d.Contracts {
		from := "built into the validators' program"
		if c.Source != "" {
			from = "below, with SHA-256 " + c.SHA256
			fmt.Fprintf(&sources, "\n==> %s.star, version %d\n%s", c.Name, c.Version, plainLines(c.Source))
		}
		t.row("Contract", fmt.Sprintf("%s version %d, %s", c.Name, c.Version, from))
	}
	if err := t.Flush(); err != nil {
		return err
	}
	_, err := fmt.Fprint(s.out, sources.String())
	return err
}

// printSource writes a source as it is, unless that would go to a terminal, which might obey some of it.
func (s *session) printSource(ctx context.Context, now *wire.Inspection, contract string) error {
	found, err := s.source(ctx, now.Ledger, contract)
	switch {
	case err != nil:
		return err
	case found.Version == 0:
		return usageError("ledger %s has no contract %.80q, but %s", now.Ledger, contract, describeContracts(now.Contracts...))
	case found.Source == "":
		return fmt.Errorf("version %d of %s is built into the validators, so the ledger has no source", found.Version, contract)
	case isTerminal(s.out):
		found.Source = plainLines(found.Source)
	}
	_, err = fmt.Fprint(s.out, found.Source)
	return err
}

// showChanges compares a proposed source with the one that a ledger runs. With no connection, it only says so.
func (s *session) showChanges(ctx context.Context, out io.Writer, ledger string, proposed *wire.Activation) {
	name := proposed.GetContract().GetName()
	switch active, err := s.source(ctx, ledger, name); {
	case err != nil:
		fmt.Fprintf(s.notes, "It has not been compared with the version that runs now: %s\n", plain(err.Error()))
	case active.Version == 0:
		fmt.Fprintf(out, "Ledger %s has no contract of this name yet.\n", ledger)
	case active.Source == "":
		fmt.Fprintf(out, "It replaces version %d, which is built into the validators' program.\n", active.Version)
	case active.Source == proposed.Source:
		fmt.Fprintf(out, "It is the same as version %d, which runs now.\n", active.Version)
	default:
		changes := diff.Diff(fmt.Sprint("version ", active.Version), []byte(active.Source), "proposed", []byte(proposed.Source))
		fmt.Fprintf(out, "It differs from version %d, which runs now:\n%s\n", active.Version, plainLines(string(changes)))
	}
}

func isTerminal(out io.Writer) bool {
	file, ok := out.(*os.File)
	return ok && term.IsTerminal(int(file.Fd()))
}
