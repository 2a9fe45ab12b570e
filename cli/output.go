package cli

import (
	"bytes"
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"
	"unicode"
	"unicode/utf16"

	"github.com/spf13/cobra"

	"harbourline.example/calltree/internal/durable"
)

type table struct{ *tabwriter.Writer }

func newTable(out io.Writer, headings ...any) table {
	t := table{tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)}
	if len(headings) > 0 {
		t.row(headings...)
	}
	return t
}

func (t table) row(cells ...any) {
	texts := make([]string, len(cells))
	for i, cell := range cells {
		texts[i] = plain(fmt.Sprint(cell))
	}
	fmt.Fprintln(t, strings.Join(texts, "\t"))
}

// plain escapes whatever a terminal would obey or hide, since contracts and other members choose much of what is shown.
// JSON gets JSON's escapes, and so keeps its value.
func plain(text string) string {
	if !strings.ContainsFunc(text, func(r rune) bool { return !unicode.IsGraphic(r) }) {
		return strings.ToValidUTF8(text, "\ufffd")
	}
	var compact bytes.Buffer
	isJSON := json.Compact(&compact, []byte(text)) == nil
	if isJSON {
		text = compact.String()
	}
	var shown strings.Builder
	for _, r := range text {
		switch {
		case unicode.IsGraphic(r):
			shown.WriteRune(r)
		case !isJSON:
			shown.WriteString(strings.Trim(strconv.QuoteRune(r), "'"))
		default:
			for _, unit := range utf16.AppendRune(nil, r) {
				fmt.Fprintf(&shown, `\u%04x`, unit)
			}
		}
	}
	return shown.String()
}

// plainLines is plain for text of several lines, which may be indented with tabs.
func plainLines(text string) string {
	lines := strings.Split(strings.NewReplacer("\r\n", "\n", "\t", "    ").Replace(text), "\n")
	for i, line := range lines {
		lines[i] = plain(line)
	}
	return strings.Join(lines, "\n")
}

// printJSON writes one line.
func printJSON(out io.Writer, value any) error {
	var line bytes.Buffer
	encoder := json.NewEncoder(&line)
	encoder.SetEscapeHTML(false)
	if err := encoder.Encode(value); err != nil {
		return err
	}
	return durable.WriteLine(out, line.Bytes())
}

func milliseconds(ms int64) time.Duration { return time.Duration(ms) * time.Millisecond }

func timestamp(ms int64) string {
	return time.UnixMilli(ms).UTC().Format("2006-01-02 15:04:05.000 MST")
}

// printRows prints a line of JSON for each row, or else a table.
func printRows[T any](out io.Writer, asJSON bool, rows []T, headings []any, cells func(T) []any) (err error) {
	if asJSON {
		for _, row := range rows {
			err = cmp.Or(err, printJSON(out, row))
		}
		return err
	}
	if len(rows) == 0 {
		fmt.Fprintln(out, "None.")
		return nil
	}
	table := newTable(out, headings...)
	for _, row := range rows {
		table.row(cells(row)...)
	}
	return table.Flush()
}

func jsonFlag(command *cobra.Command) *bool {
	return command.Flags().Bool("json", false, "print lines of JSON")
}
