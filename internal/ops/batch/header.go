package batch

import (
	"encoding/csv"
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	separators = ",;\t|"
	// titleRows is how far down the names of the columns are looked for.
	titleRows = 20
)

// record is one row of a CSV file, as far as it could be read.
type record struct {
	line  int
	cells []string
	// err is io.EOF after the last row.
	err error
}

func readRecord(reader *csv.Reader) (r record) {
	r.cells, r.err = reader.Read()
	if bad, ok := errors.AsType[*csv.ParseError](r.err); ok {
		r.line, r.err = bad.StartLine, bad.Err
	} else if r.err == nil {
		r.line, _ = reader.FieldPos(0)
	}
	return r
}

// top is the start of a CSV file.
type top struct {
	above  []record
	header record
	rest   *csv.Reader
}

// findHeader finds the row that names the columns. That is the first row to name one of ownColumns under any separator, if
// only narrower rows come before it. Otherwise it is the first row with several cells, under the separator that gives
// both it and the next row the most. If there is none, the file has one column.
func findHeader(text []byte) (found top) {
	for _, separator := range separators {
		t, widest := top{rest: newCSV(text, separator)}, 0
		for range titleRows {
			t.header = readRecord(t.rest)
			if slices.ContainsFunc(t.header.cells, isOwn) && filled(t.header.cells) > widest {
				return t
			}
			t.above, widest = append(t.above, t.header), max(widest, filled(t.header.cells))
		}
	}
	widest := 0
	for _, separator := range separators {
		t := firstRow(text, separator, 2)
		if width := min(filled(t.header.cells), t.nextWidth()); width > max(widest, 1) {
			found, widest = firstRow(text, separator, 2), width
		}
	}
	if widest > 0 {
		return found
	}
	for _, separator := range separators {
		if t := firstRow(text, separator, 1); found.rest == nil || len(t.header.cells) > len(found.header.cells) {
			found = t
		}
	}
	return found
}

// firstRow takes the first row that has some number of filled cells for the header.
func firstRow(text []byte, separator rune, cells int) top {
	t := top{rest: newCSV(text, separator)}
	for t.header = readRecord(t.rest); t.header.err == nil && filled(t.header.cells) < cells; t.header = readRecord(t.rest) {
		if filled(t.header.cells) > 0 {
			t.above = append(t.above, t.header)
		}
		if len(t.above) == titleRows {
			break
		}
	}
	return t
}

// nextWidth reads on to the next row that holds something, and counts its cells.
func (t top) nextWidth() int {
	row := readRecord(t.rest)
	for row.err == nil && filled(row.cells) == 0 {
		row = readRecord(t.rest)
	}
	return len(row.cells)
}

// checkTitle refuses a row above the header that is more than a title. Sorting a file can put calls there.
func (t top) checkTitle(row record) error {
	if row.err != nil || filled(row.cells) == 0 {
		return row.err
	}
	if filled(row.cells) == 1 && !strings.Contains(strings.Join(row.cells, ""), "\n") {
		return nil
	}
	return fmt.Errorf("this row is above the names of the columns, which are on line %d: move it below them if it is a call, "+
		"or delete it if it is a title", t.header.line)
}

// checkQuotes refuses a cell that may hold whole rows, as it does when one stray quote is closed by another on a later line.
// Whichever columns the quotes are in, the cell's separators and the row's own then add up to those of two rows. The later row
// may have been short of cells, so half a row's separators in the cell are enough too.
func checkQuotes(row []string, columns []column, separator rune) error {
	for i, text := range row[:min(len(row), len(columns))] {
		isJSON := columns[i].own == "args" || columns[i].kind == kindJSON
		inside := strings.Count(text, string(separator))
		if !isJSON && strings.Contains(text, "\n") && (inside+len(row)-1 >= 2*(len(columns)-1) || inside >= len(columns)/2) {
			return fmt.Errorf("the quoted cell %.80q runs over several lines, and may hold other rows: "+
				"take out the stray quote, or the line break", text)
		}
	}
	return nil
}
