package cli

import (
	"bufio"
	"cmp"
	"context"
	"encoding/csv"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func (app App) statementCommand() *cobra.Command {
	var from, to, csvFile string
	command := &cobra.Command{
		Use:   "statement KEY",
		Short: "Show every change to a balance, certified to be complete",
		Long: `Show every change to a balance, with the deal that made it, between the opening and the closing balance. KEY is
ledger/contract/rest. Its contract must let the member see the statement, unless the member is an auditor.

A PLACE is a cursor from read, list, events or an earlier statement; a height, which means the end of that block; or a
date or a time by the ledger's clock. A date begins at midnight UTC. A statement that begins where another closed misses
nothing and repeats nothing.`,
		Example: app.examples(
			"statement cash/bank/balance/inst02:1/USD --as inst02",
			"statement cash/bank/balance/inst02:1/USD --as inst02 --from 2027-03-01 --to 2027-04-01 --csv march.csv",
			"statement cash/bank/balance/inst02:1/USD --as inst02 --from 1042.7.9f3c01d27be4a650 --json"),
		Args: cobra.ExactArgs(1),
	}
	flags := command.Flags()
	flags.StringVar(&from, "from", "", "the `place` of the opening balance (default the oldest that is kept)")
	flags.StringVar(&to, "to", "", "the `place` of the closing balance (default the present)")
	flags.StringVar(&csvFile, "csv", "", "write a `file` for a spreadsheet, or - for standard output")
	asJSON, target := jsonFlag(command), app.signerFlags(command, askerUsage).observerFlag(command)
	command.MarkFlagsMutuallyExclusive("json", "csv")
	command.RunE = target.run(func(ctx context.Context, s *session, args []string) (err error) {
		var period client.Period
		if period.From, err = client.ParseBound(from); err != nil {
			return usageError("--from: %w", err)
		}
		if period.To, err = client.ParseBound(to); err != nil {
			return usageError("--to: %w", err)
		}
		if period.To.Time.After(time.Now()) {
			return usageError("--to: %s has not come, so a statement cannot close there yet. Leave it out to close now", to)
		}
		if _, err := time.Parse(time.DateOnly, from); err == nil && from == to {
			fmt.Fprintf(s.notes, "This period is empty, since a date means its first moment. For that day, give --to the next.\n")
		}
		write := func(out io.Writer) error {
			buffered := bufio.NewWriter(out)
			printer := textStatement(buffered)
			if csvFile != "" {
				printer = csvStatement(buffered)
			} else if *asJSON {
				printer = func(line view.Posting) error { return printJSON(buffered, line) }
			}
			return errors.Join(s.statement(ctx, args[0], period, printer), buffered.Flush())
		}
		if csvFile == "" || csvFile == "-" {
			return write(s.out)
		}
		if begins, err := beginning(csvFile); err != nil {
			return usageError("--csv: %w", err)
		} else if len(begins) > 0 && !slices.Equal(firstRow(begins), statementColumns) {
			return usageError("--csv would replace %s, which is not a statement: name another file", csvFile)
		}
		return writeWhole(csvFile, write)
	})
	return command
}

// statement prints the closing line only if all before it is complete.
func (s *session) statement(ctx context.Context, key string, period client.Period, printer func(view.Posting) error) error {
	_, err := s.ledgerOf(key)
	asker, askerErr := s.asker()
	if err := cmp.Or(err, askerErr); err != nil {
		return err
	}
	opened := false
	for sheet, err := range s.Statement(ctx, asker, key, period) {
		if err != nil {
			return err
		}
		for _, lie := range sheet.Refuted {
			fmt.Fprintf(s.notes, "An answer was set aside, and another validator gave the right one: %s\n", plain(lie.Error()))
		}
		if !opened {
			err, opened = printer(view.Opening(key, sheet)), true
		}
		for _, change := range view.Changes(key, sheet) {
			err = cmp.Or(err, printer(change))
		}
		if !sheet.More {
			err = cmp.Or(err, printer(view.Closing(key, sheet)))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// textStatement has columns of fixed widths, so that a long statement is shown as it comes.
func textStatement(out io.Writer) func(view.Posting) error {
	const row = "%-27s  %8v  %16v  %19v  %s\n"
	return func(line view.Posting) error {
		when, amount, what := "", "", line.Kind+" balance, at cursor "+line.Cursor
		if line.TimeMs != 0 {
			when = timestamp(line.TimeMs)
		}
		switch line.Kind {
		case "opening":
			fmt.Fprintf(out, row, "TIME", "HEIGHT", "AMOUNT", "BALANCE", "DEAL")
		case "change":
			amount, what = fmt.Sprintf("%+d", line.Amount), plain(fmt.Sprintf("%s of %s on %s", line.ID, line.Submitter, line.Root))
		}
		_, err := fmt.Fprintf(out, row, when, line.Height, amount, line.Balance, what)
		return err
	}
}

var statementColumns = []string{"kind", "key", "height", "time", "root", "submitter", "id", "amount", "balance", "cursor"}

func csvStatement(out io.Writer) func(view.Posting) error {
	writer := csv.NewWriter(out)
	writer.UseCRLF = true
	return func(line view.Posting) error {
		var rows [][]string
		var when, amount string
		if line.TimeMs != 0 {
			when = time.UnixMilli(line.TimeMs).UTC().Format("2006-01-02T15:04:05.000Z")
		}
		switch line.Kind {
		case "opening":
			rows = [][]string{statementColumns}
		case "change":
			amount = strconv.FormatInt(line.Amount, 10)
		}
		return writer.WriteAll(append(rows, []string{
			line.Kind, inert(line.Key), strconv.FormatUint(line.Height, 10), when, inert(line.Root), inert(line.Submitter), inert(line.ID),
			amount, strconv.FormatInt(line.Balance, 10), line.Cursor,
		}))
	}
}

// inert keeps a spreadsheet from taking text that another member chose for a formula, by putting an apostrophe before it.
// Text that begins with an apostrophe gets one too, so taking one away always gives the text back.
func inert(text string) string {
	text = plain(text)
	if strings.ContainsAny(text[:min(1, len(text))], "=+-@' ") {
		return "'" + text
	}
	return text
}
