package cli

import (
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/wire"
)

func (now standing) observer(name string) *wire.Validator {
	if i := slices.IndexFunc(now.Observers, func(observer *wire.Validator) bool { return observer.Name == name }); i >= 0 {
		return now.Observers[i]
	}
	return nil
}

func (app App) proposeObserver() *cobra.Command {
	return app.proposalOfMany("observer LEDGER PUBLIC-FILE...", "Admit an observer, which follows the ledger without a seat",
		"observer cash standby.json --out observer.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			observer, site, err := config.ReadPlacedValidator(args[0])
			if err != nil {
				return err
			}
			switch known := now.observer(observer.Name); {
			case proto.Equal(known, observer):
				return fmt.Errorf("%s is an observer already, so %w", observer.Name, errNoChange)
			case now.session.Trust().Validators(now.Ledger).Seat(observer.NodeKey) >= 0:
				return fmt.Errorf("%s has a seat, and an observer needs keys of its own", observer.Name)
			case known != nil:
				now.note("%s is an observer already, and this replaces its keys and addresses", observer.Name)
			}
			proposal.Change = &wire.Proposal_Observer{Observer: observer}
			now.addSite(proposal, observer.Name, site)
			return certify.NewVerifier().Validator(observer)
		})
}

func (app App) proposeDismissal() *cobra.Command {
	return app.revocation("dismissal LEDGER OBSERVER...", "Remove an observer",
		"dismissal cash inst07-standby --out dismiss.proposal",
		func(proposal *wire.Proposal, args []string, now standing) error {
			proposal.Change = &wire.Proposal_Observer{Observer: &wire.Validator{Name: args[0]}}
			if waiting := now.Rotation; waiting.GetNewcomer() != nil && waiting.Newcomer.Name == args[0] {
				now.note("seat %d waits for %s, and this calls that off", waiting.Seat, args[0])
				return nil
			}
			has := func(there standing) bool { return there.observer(args[0]) != nil }
			if !has(now) {
				return now.restate(fmt.Sprintf("%.80q is not an observer", args[0]), has)
			}
			return nil
		})
}

func describeObserver(t table, observer *wire.Validator) {
	if len(observer.GetNodeKey()) == 0 {
		t.row("Change", "remove observer "+observer.GetName())
		t.row("  it keeps", "all that it has been sent so far")
		return
	}
	t.row("Change", "admit observer "+observer.Name+", in place of any of that name")
	t.row("  role", "OBSERVER: it will see every call and every key, and has no vote")
	describeValidator(t, observer)
}

// printObservers adds a table of them to that of the ledgers, if there are any. In JSON they are part of their ledgers.
func printObservers(out io.Writer, asJSON bool, report []watch.Health) error {
	var rows [][]any
	for _, health := range report {
		for _, o := range health.Observers {
			row := []any{o.Name, health.Ledger, "silent", "-", "-", "-", "-", "-"}
			if o.Answers {
				ready := map[bool]string{true: "yes", false: "no"}[o.Ready]
				row = append(row[:2], ready, o.Height, o.BehindBlocks, milliseconds(o.BehindMs), o.HistoryFrom, plain(o.Version))
			}
			rows = append(rows, row)
		}
	}
	if asJSON || rows == nil {
		return nil
	}
	fmt.Fprintln(out)
	headings := []any{"OBSERVER", "LEDGER", "READY", "HEIGHT", "BLOCKS BEHIND", "TIME BEHIND", "HISTORY FROM", "VERSION"}
	return printRows(out, false, rows, headings, func(row []any) []any { return row })
}

// observerFlag lets a command read the ledger that its first argument begins with from an observer.
func (t *target) observerFlag(command *cobra.Command) *target {
	command.Flags().StringVar(&t.observer, "observer", "", "read from the ledger's observer of this `name`, to spare its validators")
	return t
}

// observersFor returns the client's Observers for a command's arguments.
func (t *target) observersFor(args []string) map[string]string {
	if t.observer == "" {
		return t.observers
	}
	ledger, _, _ := strings.Cut(args[0], "/")
	return map[string]string{ledger: t.observer}
}

// checkObservers refuses a name that is mistaken, for which the client would silently ask the validators.
func (s *session) checkObservers(ctx context.Context, observers map[string]string) error {
	for _, ledger := range slices.Sorted(maps.Keys(observers)) {
		if _, err := s.ledgerOf(ledger); err != nil {
			return err
		}
		s.RefreshLedgers(ctx, ledger)
		if _, err := s.Observer(ctx, ledger, observers[ledger]); errors.Is(err, client.ErrRejected) {
			return usageError("%w", err)
		}
	}
	return nil
}
