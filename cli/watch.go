package cli

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/watch"
)

// inspect finds an up-to-date validator of the ledger that a name begins with, and returns who asked it.
func (s *session) inspect(ctx context.Context, name string) (witness watch.Witness, asker client.Signer, err error) {
	ledger, err := s.ledgerOf(name)
	if err != nil {
		return witness, asker, err
	}
	if asker, err = s.asker(); err != nil {
		return witness, asker, err
	}
	s.Refresh(ctx)
	witness, err = watch.Inspect(ctx, s.Client, asker, ledger)
	return witness, asker, err
}

// printRows prints a line of JSON for each row, or else a table.
func printRows[T any](s *session, asJSON bool, rows []T, headings []any, cells func(T) []any) (err error) {
	if asJSON {
		for _, row := range rows {
			err = cmp.Or(err, printJSON(s.out, row))
		}
		return err
	}
	if len(rows) == 0 {
		fmt.Fprintln(s.out, "None.")
		return nil
	}
	table := newTable(s.out, headings...)
	for _, row := range rows {
		table.row(cells(row)...)
	}
	return table.Flush()
}

func jsonFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print lines of JSON")
}

func (app App) healthCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "health",
		Short: "Show the health of every ledger",
		Long: `Show the health of every ledger, and exit with 1 if there is any problem.

With no key it shows the validators. A member's or an operator's key adds what is in flight, and the links between ledgers.`,
		Example: app.examples("health", "health --validator /srv/calltree/cash --json"),
		Args:    cobra.NoArgs,
	}
	asJSON, target := jsonFlag(command), app.operatorFlags(command)
	command.RunE = target.run(func(ctx context.Context, s *session, _ []string) error {
		asker, err := s.asker()
		if err != nil && (len(target.as) > 0 || target.validator != "") {
			return err
		}
		askable, err := s.askable()
		if err != nil {
			return err
		}
		s.Refresh(ctx)
		report := watch.Consortium(ctx, s.Client, func(ledger string) (client.Signer, bool) {
			return asker, asker.Key != nil && slices.Contains(askable, ledger)
		})
		headings := []any{"LEDGER", "READY", "LEADER", "EPOCH", "HEIGHT", "TREES", "HOLDS", "OLDEST", "BACKLOG"}
		errs := []error{printRows(s, *asJSON, report, headings, healthCells)}
		for _, health := range report {
			for _, problem := range health.Problems {
				errs = append(errs, fmt.Errorf("  %s: %s", health.Ledger, problem))
			}
		}
		if err := errors.Join(errs...); err != nil {
			return fmt.Errorf("not healthy:\n%w", err)
		}
		return nil
	})
	return command
}

func healthCells(h watch.Health) []any {
	cells := []any{h.Ledger, fmt.Sprintf("%d/%d", h.Ready, limits.Seats), cmp.Or(h.Leader, "-"), h.Epoch, h.Height}
	if f := h.Flight; f != nil {
		return append(cells, f.Trees, f.Holds, milliseconds(f.OldestMs), fmt.Sprint(f.BacklogBytes, " B"))
	}
	return append(cells, "-", "-", "-", "-")
}

type heldView struct {
	holdView
	Root       string   `json:"root"`
	Signers    []string `json:"signers"`
	ID         string   `json:"id"`
	AgeMs      int64    `json:"age_ms"`
	Queued     bool     `json:"queued"`
	WaitingFor string   `json:"waiting_for"`
}

func (v heldView) cells() []any {
	mode := v.describe()
	if v.Queued {
		mode = "wants " + mode
	}
	return []any{v.Key, mode, v.Root, strings.Join(v.Signers, ","), v.ID, milliseconds(v.AgeMs), v.WaitingFor}
}

func (app App) holdsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "holds KEY|LEDGER",
		Short:   "Show who holds a key, who queues for it, and what each is waiting for",
		Long:    "Show who holds a key, who queues for it, and what each is waiting for. It is for auditors and operators.",
		Example: app.examples("holds pool/fund/funds/main", "holds title --validator /srv/calltree/title"),
		Args:    cobra.ExactArgs(1),
	}
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).waits(command).run(func(ctx context.Context, s *session, args []string) error {
		witness, asker, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		ledger, key, _ := strings.Cut(args[0], "/")
		listed, err := witness.Validator.Holds(ctx, asker, key, "")
		if err != nil {
			return err
		}
		var views []heldView
		for _, h := range listed.Holds {
			held := holdView{ledger + "/" + h.Key, h.Mode, h.Amount}
			views = append(views, heldView{held, h.Root, h.Signers, h.Id, h.AgeMs, h.Queued, h.WaitingFor})
		}
		defer s.noteUnlisted(ledger, int(listed.Omitted))
		return printRows(s, *asJSON, views, []any{"KEY", "HOLD", "ROOT", "SIGNERS", "ID", "AGE", "WAITING FOR"}, heldView.cells)
	})
	return command
}

func (s *session) noteUnlisted(ledger string, count int) {
	if count > 0 {
		fmt.Fprintf(s.notes, "Ledger %s has %d more holds than a validator will list, which are left out.\n", ledger, count)
	}
}

func (app App) inDoubtCommand() *cobra.Command {
	var age time.Duration
	command := &cobra.Command{
		Use:   "in-doubt [ROOT]",
		Short: "List what the ledgers hold for each root's overdue decisions, with amounts",
		Long: `List what the ledgers hold for each root's overdue decisions, with amounts. It is for auditors and operators.

Only the root can release these holds, and does so by itself when it can be reached again.`,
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
		var unanswered []error
		for _, ledger := range ledgers {
			doubts, unlisted, err := watch.InDoubt(ctx, s.Client, asker, ledger, root, age)
			all, unanswered = append(all, doubts...), append(unanswered, err)
			s.noteUnlisted(ledger, unlisted)
		}
		if err = errors.Join(unanswered...); err != nil && len(all) == 0 {
			return err
		}
		slices.SortStableFunc(all, func(a, b *watch.Doubt) int { return cmp.Compare(a.Root, b.Root) })
		headings := []any{"ROOT", "KEY", "HOLD", "TREES", "DEBITS", "CREDITS", "OLDEST"}
		return errors.Join(err, printRows(s, *asJSON, all, headings, func(d *watch.Doubt) []any {
			return []any{d.Root, d.Key, d.Mode, d.Trees, d.Debits, d.Credits, milliseconds(d.OldestMs)}
		}))
	})
	return command
}

func (app App) exportCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "export LEDGER",
		Short: "Print a ledger's committed state, in the format of a first state",
		Long: `Print a ledger's committed state, in the format of a first state. It is for auditors and operators.

The state is one validator's, as of one block, and is not certified.`,
		Example: app.examples("export cash > cash.jsonl"),
		Args:    cobra.ExactArgs(1),
	}
	target := app.operatorFlags(command)
	command.ValidArgsFunction = completeWith(target.ledgerNames)
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) error {
		witness, asker, err := s.inspect(ctx, args[0])
		if err != nil {
			return err
		}
		ledger, _, _ := strings.Cut(args[0], "/")
		out := bufio.NewWriter(s.out)
		err = witness.Validator.Export(ctx, asker, func(key string, value []byte) error {
			return printJSON(out, stateLine{ledger + "/" + key, value})
		})
		return errors.Join(err, out.Flush())
	})
	return command
}
