package cli

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func (app App) timersCommand() *cobra.Command {
	var listing client.Listing
	command := &cobra.Command{
		Use:   "timers PREFIX",
		Short: "List the timers of which a member is a party",
		Long: `List the timers of which a member is a party, or all of them for an auditor. PREFIX is a ledger's name, which a slash
and the beginning of contract/name may follow. A timer is listed until it has ended. The events command then shows its outcome,
and the trace command takes its id.`,
		Example: app.examples("timers repos --as lender", "timers repos/repo/mature/ --limit 100 --json"),
		Args:    cobra.ExactArgs(1),
	}
	listingFlags(command, &listing, "timers")
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		_, err := s.ledgerOf(args[0])
		asker, askerErr := s.asker()
		if err := cmp.Or(err, askerErr); err != nil {
			return err
		}
		listing.Prefix = args[0]
		last, listed := new(client.TimerPage), 0
		defer func() { s.noteCursor(last.Next) }()
		for page, err := range s.Timers(ctx, asker, listing) {
			if err == nil {
				err = s.printTimers(page, *asJSON)
			}
			if err != nil {
				return err
			}
			last, listed = page, listed+len(page.Timers)
		}
		if !*asJSON {
			fmt.Fprintf(s.notes, "%d timers at height %d.\n", listed, last.At.Height)
		}
		if last.Lag >= time.Second {
			fmt.Fprintf(s.notes, "The ledger's timers are %v behind its time, and are catching up.\n", last.Lag.Round(time.Second))
		}
		return nil
	})
	return command
}

func (s *session) printTimers(page *client.TimerPage, asJSON bool) error {
	if asJSON {
		return printJSON(s.out, view.OfTimerPage(page))
	}
	table := newTable(s.out)
	for _, t := range page.Timers {
		does := t.Method
		if t.Rejection != nil {
			does = fmt.Sprintf("%s, since %s was rejected as %s", t.OnReject, t.Method, t.Rejection.Code)
		} else if t.OnReject != "" {
			does += ", or else " + t.OnReject
		}
		cells := []any{t.Key, timestamp(t.At.UnixMilli()), does, string(t.Args), t.ID}
		if t.Refusal != nil {
			cells = append(cells, fmt.Sprintf("%s after %d attempts: %s", t.Refusal.Code, t.Attempts, t.Refusal.Reason))
		}
		table.row(cells...)
	}
	return table.Flush()
}
