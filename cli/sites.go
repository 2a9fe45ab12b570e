package cli

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/sites"
	"harbourline.example/calltree/wire"
)

func (app App) proposeSites() *cobra.Command {
	command := app.proposal("site LEDGER VALIDATOR=SITE...", "Say where validators are; with no SITE, forget where one is",
		"site @all inst01-cash=london inst01-title=london --out sites", 1,
		func(proposal *wire.Proposal, args []string, now standing) error {
			var parts []*wire.Proposal
			for _, arg := range args {
				validator, site, cut := strings.Cut(arg, "=")
				hasIt := func(there standing) bool { return there.hasValidator(validator) }
				switch {
				case !cut:
					return usageError("%.80q is not VALIDATOR=SITE", arg)
				case site != "" && !request.ValidName(site):
					return usageError("%v", request.CheckName("site", site))
				case !slices.ContainsFunc(now.named, hasIt):
					return usageError("%.80q is no validator, newcomer or observer of a ledger that this is for", validator)
				case hasIt(now) && sites.Of(now.Sites, validator) != site:
					parts = append(parts, placing(validator, site))
				}
			}
			if len(parts) == 0 {
				return fmt.Errorf("no validator moves, so %w", errNoChange)
			}
			proposal.Change = govern.Join(parts...).Change
			return nil
		})
	command.Args = cobra.MinimumNArgs(2)
	return command
}

func placing(validator, site string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Site{Site: &wire.Placement{Validator: validator, Site: site}}}
}

func (now standing) hasValidator(name string) bool {
	known := slices.Concat(now.Validators.GetValidators(), now.Observers, []*wire.Validator{now.Rotation.GetNewcomer()})
	return slices.ContainsFunc(known, func(v *wire.Validator) bool { return v != nil && v.Name == name })
}

// addSite adds the site that a newcomer's or an observer's public file names, if it names one, to the proposal that admits it.
func (now standing) addSite(proposal *wire.Proposal, validator, site string) {
	if site != "" {
		proposal.Change = govern.Join(proposal, placing(validator, site)).Change
	}
}

func describeSite(t table, placement *wire.Placement) {
	if placement.GetSite() == "" {
		t.row("Change", "forget the site of "+placement.GetValidator())
	} else {
		t.row("Change", fmt.Sprintf("note that %s is in site %s", placement.Validator, placement.Site))
	}
}

// describeLayout shows the sites that a ledger would have after a proposal that moves or seats a validator.
func (s *session) describeLayout(ctx context.Context, t table, proposal *wire.Proposal, set *wire.ValidatorSet) {
	parts := proposal.Parts()
	moves := func(p *wire.Proposal) bool { return p.GetRotation() != nil || p.GetSite() != nil }
	if set == nil || !slices.ContainsFunc(parts, moves) {
		return
	}
	placements, err := watch.Sites(ctx, s.Client, proposal.Ledger)
	if err != nil {
		t.row("Sites", "not checked, since the ledger could not be asked")
		return
	}
	for _, part := range parts {
		if placement := part.GetSite(); placement != nil {
			placements = sites.With(placements, placement)
		}
		if rotation := part.GetRotation(); rotation != nil && changesSeats(set, rotation) {
			set = set.After(rotation)
		}
	}
	if layout := sites.NewLayout(set, placements); len(layout.Named()) > 0 {
		t.row("Sites afterwards", layout)
		for _, warning := range layout.Warnings() {
			t.row("  WARNING", warning)
		}
	}
}

// changesSeats is false for a rotation that calls off a change of size, or that does not fit the set.
func changesSeats(set *wire.ValidatorSet, rotation *wire.Rotation) bool {
	seat, seats := int(rotation.Seat), set.Seats()
	switch int(rotation.Seats) {
	case 0:
		return seat < seats && rotation.Newcomer != nil
	case seats + 1:
		return seat == seats && rotation.Newcomer != nil
	}
	return int(rotation.Seats) == seats-1 && seat < seats && rotation.Newcomer == nil
}

// printSites says where a genesis puts a ledger's validators, if it says.
func printSites(out io.Writer, ledger *wire.LedgerGenesis) {
	if layout := sites.NewLayout(ledger.Validators, ledger.Sites); len(layout.Named()) > 0 {
		fmt.Fprintf(out, "Sites of %s: %v\n", ledger.Validators.Ledger, layout)
		for _, warning := range layout.Warnings() {
			fmt.Fprintf(out, "  Warning: %s.\n", warning)
		}
		if len(layout.Named()) > 1 {
			fmt.Fprintf(out, "  %s.\n", sites.NearAdvice(ledger.Validators))
		}
	}
}
