package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/internal/ops/watch"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

type heldView struct {
	view.Hold
	Root       string   `json:"root"`
	Serial     string   `json:"serial"`
	Signers    []string `json:"signers"`
	ID         string   `json:"id"`
	AgeMs      int64    `json:"age_ms"`
	Queued     bool     `json:"queued"`
	WaitingFor string   `json:"waiting_for"`
}

func (v heldView) cells() []any {
	mode := describeHold(v.Hold)
	if v.Queued {
		mode = "wants " + mode
	}
	return []any{v.Key, mode, v.Root, v.Serial, strings.Join(v.Signers, ","), v.ID, milliseconds(v.AgeMs), v.WaitingFor}
}

// serialText is how a tree's serial is shown and given. It is text even in JSON, where a double would round it.
func serialText(serial uint64) string { return fmt.Sprintf("%016x", serial) }

func (app App) holdsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "holds KEY|LEDGER",
		Short: "Show who holds a key, who queues for it, and what each is waiting for",
		Long: `Show who holds a key, who queues for it, and what each is waiting for. It is for auditors and operators.

With --id it follows one deal on a ledger: what the deal holds and waits for there, and then who holds the keys that it wants.`,
		Example: app.examples("holds pool/fund/funds/main", "holds title --id sale-17 --validator /srv/calltree/title"),
		Args:    cobra.ExactArgs(1),
	}
	id := command.Flags().String("id", "", "follow the unfinished deal with this `id`")
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		ledger, key, _ := strings.Cut(args[0], "/")
		following := command.Flags().Changed("id")
		if following && (key != "" || *id == "") {
			return usageError("--id takes a deal's id, and goes with a ledger instead of a key")
		}
		witness, asker, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		var listed []*wire.HoldDetail
		if following {
			listed, err = witness.HoldsOfCall(ctx, asker, *id)
		} else {
			listed, err = witness.Holds(ctx, asker, key, "")
		}
		if err != nil {
			return err
		}
		var views []heldView
		for _, h := range listed {
			held := view.Hold{Key: ledger + "/" + h.Key, Mode: h.Mode, Amount: h.Amount}
			views = append(views, heldView{held, h.Root, serialText(h.Serial), h.Signers, h.Id, h.AgeMs, h.Queued, h.WaitingFor})
		}
		headings := []any{"KEY", "HOLD", "ROOT", "SERIAL", "SIGNERS", "ID", "AGE", "WAITING FOR"}
		return printRows(s.out, *asJSON, views, headings, heldView.cells)
	})
	return command
}

func (app App) inDoubtCommand() *cobra.Command {
	var age time.Duration
	command := &cobra.Command{
		Use:   "in-doubt [ROOT]",
		Short: "List what the ledgers hold for each root's overdue decisions, with amounts",
		Long: `List what the ledgers hold for each root's overdue decisions, with amounts. It is for auditors and operators.

The root releases these holds by itself when it can be reached again. If it has been expelled,
'propose settle' can too.`,
		Example: app.examples("in-doubt", "in-doubt cash --older-than 1m --json"),
		Args:    cobra.MaximumNArgs(1),
	}
	command.Flags().DurationVar(&age, "older-than", milliseconds(limits.OldHoldMs), "leave out younger holds")
	asJSON, target := jsonFlag(command), app.operatorFlags(command).waits(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) (err error) {
		var root string
		if len(args) > 0 {
			root, err = s.ledgerOf(args[0])
		}
		asker, askerErr := s.asker()
		ledgers, ledgersErr := s.askable()
		if err := cmp.Or(err, askerErr, ledgersErr); err != nil {
			return err
		}
		s.Refresh(ctx)
		var all []*watch.Doubt
		found := charters{}
		if target.validator == "" { // A validator speaks only for its own ledger.
			found = s.searchCharters(ctx, ledgers)
		}
		unanswered := []error{s.checkFolder(slices.Collect(maps.Values(found))...)}
		for _, ledger := range s.leaveOutGone(found, ledgers) {
			if ledger == root {
				continue // A root is never in doubt about its own trees, and it may well be gone.
			}
			doubts, err := watch.InDoubt(ctx, s.Client, asker, ledger, root, age)
			all, unanswered = append(all, doubts...), append(unanswered, err)
		}
		if err = errors.Join(unanswered...); err != nil && len(all) == 0 {
			return err
		}
		slices.SortStableFunc(all, func(a, b *watch.Doubt) int { return cmp.Compare(a.Root, b.Root) })
		headings := []any{"ROOT", "KEY", "HOLD", "TREES", "DEBITS", "CREDITS", "OLDEST"}
		return errors.Join(err, printRows(s.out, *asJSON, all, headings, func(d *watch.Doubt) []any {
			if d.Mode == request.OutsideHold { // Only the outside system knows the amounts.
				return []any{d.Root, d.Key, d.Mode, d.Trees, "?", "?", milliseconds(d.OldestMs)}
			}
			return []any{d.Root, d.Key, d.Mode, d.Trees, d.Debits, d.Credits, milliseconds(d.OldestMs)}
		}))
	})
	return command
}
