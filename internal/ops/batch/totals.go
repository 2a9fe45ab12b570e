package batch

import (
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A spreadsheet's row of totals can read as a well-formed call. That its number is the sum of others is not enough to tell it
// by, since 100, 200 and 300 are three ordinary payments. It must also be labelled as a total, or lack what the others have.

const totalWords = `(grand |sub-? ?|sous-)?total(s|e|es|t|en)?|totaal|totaux|sum|summe|summa|suma|somme|somma|soma|` +
	`gesamt(summe|betrag)?|insgesamt|zwischensumme|ergebnis|razem|итого|всего|合计|合計|总计|總計|小计|小計|합계|Σ`

var (
	totalLabel   = regexp.MustCompile(`(?i)^(` + totalWords + `) ?:?$`)
	totalMention = regexp.MustCompile(`(?i)(^|\PL)(` + totalWords + `)($|\PL)`)
)

// totals watches the rows of a file go by.
type totals struct {
	columns []column
	// all has every row so far, and rest has all but the first.
	all, rest   tally
	first, last summand
}

// tally sums up some rows, by column.
type tally struct {
	rows int
	sums map[int]int64
	// filled counts the cells that hold something, and texts those that hold something other than a number.
	filled map[int]int
	texts  int
}

// summand is one row.
type summand struct {
	line  int
	cells []string
	// numbers has the whole numbers of the columns that are sent.
	numbers map[int]int64
	texts   int
	// named is set if the row has an id, which shows that somebody meant it as a call.
	named bool
}

func (t *totals) parse(row record) summand {
	s := summand{line: row.line, numbers: map[int]int64{}}
	for i, c := range t.columns {
		text := strings.TrimSpace(row.cells[i])
		switch number, err := strconv.ParseInt(text, 10, 64); {
		case text == "":
		case c.own == "id":
			s.named, s.texts = !totalLabel.MatchString(text), s.texts+1
		case err != nil:
			s.texts++
		case c.kind != kindSkip && number != 0:
			s.numbers[i] = number
		}
		s.cells = append(s.cells, text)
	}
	return s
}

// add takes the next row, which has a cell for each column, and reports whether it sums up those above it.
func (t *totals) add(row record) bool {
	t.last = t.parse(row)
	if t.last.sumsUp(t.all) {
		return true
	}
	if t.all.add(t.last); t.all.rows == 1 {
		t.first = t.last
	} else {
		t.rest.add(t.last)
	}
	return false
}

// atEnds returns the line of a first row that sums up the others, or of a last one that is labelled as a total, or else zero.
// The label is enough there, since rows may have been added or deleted after the sum was taken.
func (t *totals) atEnds() int {
	labels := func(s summand) bool { return !s.named && slices.ContainsFunc(s.cells, totalLabel.MatchString) }
	switch {
	case t.first.sumsUp(t.rest):
		return t.first.line
	case labels(t.last) && !labels(t.first):
		return t.last.line
	}
	return 0
}

func (t *tally) add(s summand) {
	if t.rows++; t.rows == 1 {
		t.sums, t.filled = map[int]int64{}, map[int]int{}
	}
	for i, text := range s.cells {
		if text != "" {
			t.sums[i], t.filled[i] = t.sums[i]+s.numbers[i], t.filled[i]+1
		}
	}
	t.texts += s.texts
}

func (s summand) sumsUp(others tally) bool {
	isSum, lacks := false, s.texts == 0 && others.texts > 0
	for i, text := range s.cells {
		isSum = isSum || s.numbers[i] != 0 && s.numbers[i] == others.sums[i]
		lacks = lacks || text == "" && others.filled[i] == others.rows
	}
	switch {
	case !isSum:
		return false
	case others.rows == 1:
		return !s.named && slices.ContainsFunc(s.cells, totalLabel.MatchString)
	case s.named:
		return slices.ContainsFunc(s.cells, totalLabel.MatchString)
	}
	return lacks || slices.ContainsFunc(s.cells, totalMention.MatchString)
}
