package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/ops/watch"
)

// A wait asks again after a pause that doubles, since every round costs the validators new connections.
const firstHealthPause, lastHealthPause = 250 * time.Millisecond, 2 * time.Second

func (app App) healthCommand() *cobra.Command {
	var wait time.Duration
	command := &cobra.Command{
		Use:   "health [LEDGER...]",
		Short: "Show the health of every ledger, or of some",
		Long: `Show the health of every ledger, or of those named, and exit with 1 if there is any problem.

With no key it shows the validators. A member's or an operator's key adds what is in flight, and the links between ledgers.
A member's also has each ledger make a block, to prove that it can.
Validators' warnings are always shown, and count as problems once more validators of a ledger than may lie have any
but that of a disk which is filling. Observers are listed too, and what is wrong with them is only ever a warning.
So are slow disks, a lack of CPU, lossy links and overload, which are named too.`,
		Example: app.examples("health", "health cash --validator /srv/calltree/cash --wait 5m --json"),
	}
	command.Flags().DurationVar(&wait, "wait", 0, "wait this long for the problems to end")
	asJSON := jsonFlag(command)
	command.RunE = app.operatorFlags(command).run(func(ctx context.Context, s *session, ledgers []string) error {
		for i, name := range ledgers {
			var err error
			if ledgers[i], err = s.ledgerOf(name); err != nil {
				return err
			}
		}
		all := len(ledgers) == 0
		if all {
			ledgers = s.Trust().Ledgers()
		}
		asker, err := s.optionalAsker()
		if err != nil {
			return err
		}
		until := time.Now().Add(wait)
		for pause := firstHealthPause; ; pause = min(2*pause, lastHealthPause) {
			s.RefreshLedgers(ctx, ledgers...)
			report := watch.Ledgers(ctx, s.Client, asker, ledgers)
			if all && problems(report) != nil && slices.ContainsFunc(report, hasExpelled) {
				ledgers = s.withoutGone(ctx, ledgers)
				report = watch.Ledgers(ctx, s.Client, asker, ledgers)
			}
			if all && asker.Validates == "" { // A validator's folder has no other later ledger.
				s.noteLacking(report)
			}
			if err := problems(report); err == nil || ctx.Err() != nil || time.Now().After(until) {
				headings := []any{
					"LEDGER", "READY", "LEADER", "EPOCH", "HEIGHT", "TREES", "HOLDS", "OLDEST", "BACKLOG", "QUEUED", "EXPELLED", "VERSION",
					"FORMAT", "LEADS BECAUSE",
				}
				defer printWarnings(command.ErrOrStderr(), report)
				return errors.Join(printRows(s.out, *asJSON, report, headings, healthCells), printObservers(s.out, *asJSON, report),
					printPorts(s.out, *asJSON, report), err)
			}
			time.Sleep(min(pause, time.Until(until)))
		}
	})
	return command
}

// noteLacking makes it a problem of a ledger's that it has a peer whose health cannot be asked from this folder.
func (s *session) noteLacking(report []watch.Health) {
	for i, health := range report {
		if err := s.checkFolder(health.Inspection); err != nil {
			report[i].Problems = append(report[i].Problems, strings.Split(err.Error(), "\n")...)
		}
	}
}

func hasExpelled(h watch.Health) bool { return h.Flight != nil && len(h.Flight.Expelled) > 0 }

// optionalAsker is nobody if the user has named no signer, and there is none to take by default.
func (s *session) optionalAsker() (asker watch.Asker, err error) {
	if s.target.validator != "" {
		asker.Signer, asker.Validates, err = s.target.operator()
		return asker, err
	}
	if asker.Signer, err = s.asker(); len(s.target.as) == 0 {
		return asker, nil
	}
	return asker, err
}

func printWarnings(out io.Writer, report []watch.Health) {
	for _, health := range report {
		for _, warning := range slices.Concat(health.Warnings, health.Slow) {
			_, _ = fmt.Fprintf(out, "%s: %s\n", health.Ledger, warning)
		}
	}
}

func problems(report []watch.Health) error {
	var list []error
	for _, health := range report {
		for _, problem := range health.Problems {
			list = append(list, fmt.Errorf("  %s: %s", health.Ledger, problem))
		}
	}
	if list == nil {
		return nil
	}
	return fmt.Errorf("not healthy:\n%w", errors.Join(list...))
}

func healthCells(h watch.Health) []any {
	cells := []any{h.Ledger, fmt.Sprintf("%d/%d", h.Ready, len(h.Seats)), cmp.Or(h.Leader, "-"), h.Epoch, h.Height}
	version := cmp.Or(plain(strings.Join(slices.Sorted(maps.Keys(h.Versions)), ",")), "-")
	format, cause := "-", cmp.Or(h.LeaderCause, "-")
	if h.Format != 0 {
		format = fmt.Sprint(h.Format)
	}
	if f := h.Flight; f != nil {
		return append(cells, f.Trees, f.Holds, milliseconds(f.OldestMs), fmt.Sprint(f.BacklogBytes, " B"),
			f.Queued, cmp.Or(strings.Join(f.Expelled, ","), "-"), version, format, cause)
	}
	return append(cells, "-", "-", "-", "-", "-", "-", version, format, cause)
}
