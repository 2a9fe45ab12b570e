package cli

import (
	"fmt"
	"io"

	"harbourline.example/calltree/internal/ops/watch"
)

// printPorts adds a table of them to that of the ledgers, if there are any. In JSON they are part of their ledgers.
func printPorts(out io.Writer, asJSON bool, report []watch.Health) error {
	var rows [][]any
	for _, health := range report {
		for _, p := range health.Ports {
			rows = append(rows, []any{health.Ledger + "/" + p.Name, p.State, p.Tries, p.Held, p.Endings, p.Splits, p.Booked})
		}
	}
	if asJSON || len(rows) == 0 {
		return nil
	}
	fmt.Fprintln(out)
	headings := []any{"PORT", "STATE", "TRIES", "HELD", "ENDINGS", "SPLITS", "BOOKED"}
	return printRows(out, false, rows, headings, func(row []any) []any { return row })
}
