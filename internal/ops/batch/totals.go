package batch

import (
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

// A spreadsheet's row of totals can read as a well-formed call, and sorting the sheet can put it anywhere. It is told by its
// label, or by being a sum. A sum alone is not always enough, since 100, 200 and 300 are three ordinary payments. A row with
// an id was probably meant as a call, and it takes more to refuse it.

const (
	subtotalWords = `(grand |sub-? ?|sous-)total(s|e|es|t|en)?|zwischensumme|gesamt(summe|betrag)|小计|小計`
	totalWords    = subtotalWords + `|total(s|e|es|t|en)?|totaal|totaux|sum|summe|summa|suma|somme|somma|soma|` +
		`gesamt|insgesamt|ergebnis|razem|итого|всего|合计|合計|总计|總計|합계|Σ`
)

var (
	totalLabel   = regexp.MustCompile(`(?i)^((` + totalWords + `) ?:?$|(` + subtotalWords + `)\PL)`)
	totalMention = regexp.MustCompile(`(?i)(^|\PL)(` + totalWords + `)($|\PL)`)
)

// isLabel also knows the label that a spreadsheet gives the subtotal of a group, such as Sales Total.
func isLabel(text string) bool {
	return strings.HasSuffix(text, " Total") || strings.HasSuffix(text, " Subtotal") || totalLabel.MatchString(text)
}

// summand is one row.
type summand struct {
	line  int
	parts []part
	// named is set if the row has an id.
	named bool
}

// part is one cell of a summand.
type part struct {
	text string
	// number is zero unless it is a whole number in a column that is sent.
	number          int64
	isText, isLabel bool
}

// summandOf takes a row that has a cell for each column.
func summandOf(row record, columns []column) summand {
	s := summand{line: row.line, parts: make([]part, len(columns))}
	for i, c := range columns {
		p := &s.parts[i]
		p.text = strings.TrimSpace(row.cells[i])
		switch number, err := strconv.ParseInt(p.text, 10, 64); {
		case p.text == "":
		case err != nil || c.own == "id":
			p.isText, p.isLabel = true, isLabel(p.text)
			s.named = s.named || c.own == "id" && !p.isLabel
		case c.kind != kindSkip:
			p.number = number
		}
	}
	return s
}

// tally sums up some rows, by column.
type tally struct {
	rows, texts int
	columns     []columnTally
}

type columnTally struct {
	sum                     int64
	filled, numbers, labels int
}

// add counts a row in, or with a sign of -1 out again.
func (t *tally) add(s summand, sign int) {
	count := func(counter *int, counts bool) {
		if counts {
			*counter += sign
		}
	}
	t.rows += sign
	for i, p := range s.parts {
		c := &t.columns[i]
		c.sum += int64(sign) * p.number
		count(&c.filled, p.text != "")
		count(&c.numbers, p.number != 0)
		count(&c.labels, p.isLabel)
		count(&t.texts, p.isText)
	}
}

// findTotals returns the lines of the rows that may be totals.
func findTotals(rows []summand, width int) (lines []int) {
	// run has the rows since the last total.
	others, run := tally{columns: make([]columnTally, width)}, tally{columns: make([]columnTally, width)}
	for _, s := range rows {
		others.add(s, 1)
	}
	for _, s := range rows {
		others.add(s, -1)
		if s.isLabelled(others) || s.isMarkedSum(run) || s.isMarkedSum(others) || s.isBareSum(others, rows) {
			lines, run = append(lines, s.line), tally{columns: make([]columnTally, width)}
		} else {
			run.add(s, 1)
		}
		others.add(s, 1)
	}
	for column := 0; column < width && lines == nil; column++ {
		lines = findSubtotals(rows, column)
	}
	return lines
}

// isLabelled takes no notice of the number, since rows may have been added, deleted or moved after the sum was taken. A word
// that every row has is no label.
func (s summand) isLabelled(others tally) bool {
	for i, p := range s.parts {
		if p.isLabel && !s.named && others.columns[i].labels < others.rows {
			return true
		}
	}
	return false
}

// isMarkedSum reports whether a row is the sum of some others, and either says so or lacks what they have.
func (s summand) isMarkedSum(others tally) bool {
	isSum, lacks := false, others.texts > 0 && !slices.ContainsFunc(s.parts, func(p part) bool { return p.isText })
	for i, p := range s.parts {
		isSum = isSum || p.number != 0 && p.number == others.columns[i].sum
		lacks = lacks || p.text == "" && others.columns[i].filled == others.rows
	}
	switch {
	case !isSum:
		return false
	case s.named || others.rows == 1:
		return others.rows > 1 && slices.ContainsFunc(s.parts, func(p part) bool { return p.isLabel })
	}
	return lacks || slices.ContainsFunc(s.parts, func(p part) bool { return totalMention.MatchString(p.text) })
}

// isBareSum reports whether a row is the sum of all the others, and that is unlikely to be chance. It is less likely if there
// are more than two of them, and if the sum is not round. A row with an id needs both.
func (s summand) isBareSum(others tally, rows []summand) bool {
	for i, p := range s.parts {
		if c := others.columns[i]; p.number != 0 && p.number == c.sum && c.numbers >= 2 {
			many, odd := c.numbers > 2, !isRound(p.number, rows, i)
			if many && odd || !s.named && (many || odd) {
				return true
			}
		}
	}
	return false
}

// roundUnits is the most that a round sum has of the unit that a column's numbers share: 3000 has three of 1000.
const roundUnits = 20

func isRound(sum int64, rows []summand, column int) bool {
	unit := big.NewInt(sum)
	for _, s := range rows {
		unit.GCD(nil, nil, unit, big.NewInt(s.parts[column].number))
	}
	units := sum / unit.Int64()
	return -roundUnits <= units && units <= roundUnits
}

// findSubtotals finds them under any label, if the whole file is groups that each end with their sum, and perhaps a grand total.
// Groups that all have the same sum are taken for a pattern of payments.
func findSubtotals(rows []summand, column int) (lines []int) {
	var sums []int64
	var run, grand int64
	count := 0
	for _, s := range rows {
		if number := s.parts[column].number; count >= 2 && number != 0 && number == run && !s.named {
			lines, sums, grand, run, count = append(lines, s.line), append(sums, run), grand+run, 0, 0
		} else {
			run, count = run+number, count+1
		}
	}
	switch {
	case len(slices.Compact(sums)) < 2:
	case count == 0:
		return lines
	case count == 1 && run == grand:
		return append(lines, rows[len(rows)-1].line)
	}
	return nil
}
