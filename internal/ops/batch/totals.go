package batch

import (
	"cmp"
	"math/big"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"unicode"
)

// A spreadsheet's row of totals can read as a well-formed call, and sorting the sheet can put it anywhere. It is told by its
// label, or by being a sum. A sum alone is not always enough, since 100, 200 and 300 are three ordinary payments. A row with
// an id was probably meant as a call, and it takes more to refuse it.

const (
	subtotalWords = `(sub ?|sous )total(s|e|es|t|en)?|zwischensumme|小计|小計`
	grandWords    = `grand total(s|e|es|t|en)?|gesamt(summe|betrag)`
	totalWords    = subtotalWords + `|` + grandWords + `|total(s|e|es|t|en)?|totaal|totaux|sum|summe|summa|suma|` +
		`somme|somma|soma|gesamt|insgesamt|ergebnis|razem|итого|всего|合计|合計|总计|總計|総計|합계|총계|Σ|` +
		`yhteensä|i alt|celkem|spolu|összesen|toplam|ukupno|skupaj|σύνολο|разом|усього|общо|jumlah|tổng cộng|المجموع|รวม`
)

var (
	bareLabel    = regexp.MustCompile(`(?i)^(` + totalWords + `) ?:?$`)
	leadingTotal = regexp.MustCompile(`^(` + strings.ToLower(totalWords) + `)($|\PL)`)
	// A payment's memo may well end as "invoice 7 grand total" does, but hardly with a subtotal.
	subtotalLabel = regexp.MustCompile(`^(` + subtotalWords + `|` + grandWords + `)($|\PL)| (` + subtotalWords + `)$`)
)

// wordsOf drops the case and the punctuation of a text, and leaves one space between its words.
func wordsOf(text string) string {
	isGap := func(r rune) bool { return !unicode.In(r, unicode.Letter, unicode.Mark, unicode.Number, unicode.Sc) }
	return strings.Join(strings.FieldsFunc(strings.ToLower(text), isGap), " ")
}

// subjectOf returns what some words would be the total of, such as "usd" for "grand total usd", or else all of them.
func subjectOf(words string) (subject string, mentionsTotal bool) {
	for rest := words; rest != ""; _, rest, _ = strings.Cut(rest, " ") {
		if match := leadingTotal.FindString(rest); match != "" {
			return cmp.Or(strings.TrimSpace(strings.TrimSuffix(words, rest)+rest[len(match):]), words), true
		}
	}
	return words, false
}

// summand is one row.
type summand struct {
	line  int
	parts []part
	hasID bool
}

// part is one cell of a summand.
type part struct {
	text, words, subject string
	// number is zero unless it is a whole number in a column that is sent.
	number                         int64
	isText, isLabel, mentionsTotal bool
	// saysSubtotal is set if it says outright that its row is a subtotal or a grand total.
	saysSubtotal bool
}

// summandOf takes a row that has a cell for each column.
func summandOf(row record, columns []column) summand {
	s := summand{line: row.line, parts: make([]part, len(columns))}
	for i, c := range columns {
		p := &s.parts[i]
		p.text = strings.TrimSpace(row.cells[i])
		p.words = wordsOf(p.text)
		p.subject, p.mentionsTotal = subjectOf(p.words)
		switch number, err := strconv.ParseInt(p.text, 10, 64); {
		case p.text == "":
		case err != nil || c.own == "id":
			p.isText, p.saysSubtotal = true, p.mentionsTotal && subtotalLabel.MatchString(p.words)
			// A spreadsheet labels the subtotal of a group as in Sales Total.
			p.isLabel = p.saysSubtotal || p.mentionsTotal && (strings.HasSuffix(p.text, " Total") || bareLabel.MatchString(p.text))
			s.hasID = s.hasID || c.own == "id" && !p.isLabel
		case c.kind != kindSkip:
			p.number = number
		}
	}
	return s
}

// named reports whether the row has an id, and does not say outright that it is a subtotal or a grand total.
func (s summand) named() bool {
	return s.hasID && !slices.ContainsFunc(s.parts, func(p part) bool { return p.saysSubtotal })
}

func (s summand) mentionsTotal() bool {
	return slices.ContainsFunc(s.parts, func(p part) bool { return p.mentionsTotal })
}

// labelBySubject marks a cell such as "Total USD" as a label if another column has USD. "Total Energies" is only a name.
func labelBySubject(rows []summand) {
	bySubject := map[string]map[int][]*part{}
	for _, s := range rows {
		for i := range s.parts {
			if p := &s.parts[i]; p.subject != p.words {
				if bySubject[p.subject] == nil {
					bySubject[p.subject] = map[int][]*part{}
				}
				bySubject[p.subject][i] = append(bySubject[p.subject][i], p)
			}
		}
	}
	for _, s := range rows {
		for i, p := range s.parts {
			for column, cells := range bySubject[p.words] {
				if column != i && p.isText {
					for _, cell := range cells {
						cell.isLabel = true
					}
					delete(bySubject[p.words], column)
				}
			}
		}
	}
}

var digits = regexp.MustCompile(`\d+`)

// phrase is the same for "total of invoice 7" and "total of invoice 8".
func (p part) phrase() string { return digits.ReplaceAllString(p.words, "0") }

// forgetCommonWords drops the words of a column that has one phrase for a total in every row, such as the memo "Invoice Total".
func forgetCommonWords(rows []summand, width int) {
	for i := range width {
		differs := func(s summand) bool {
			return !s.parts[i].mentionsTotal || s.parts[i].phrase() != rows[0].parts[i].phrase()
		}
		if !slices.ContainsFunc(rows, differs) {
			for _, s := range rows {
				s.parts[i] = part{text: s.parts[i].text, isText: true}
			}
		}
	}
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

func newTally(width int) tally { return tally{columns: make([]columnTally, width)} }

func tallyOf(rows []summand, width int) tally {
	t := newTally(width)
	for _, s := range rows {
		t.add(s, 1)
	}
	return t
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
	forgetCommonWords(rows, width)
	labelBySubject(rows)
	// run has the rows since the last total.
	others, run := tallyOf(rows, width), newTally(width)
	sums := findWordedSums(rows, width)
	for n, s := range rows {
		others.add(s, -1)
		isMarked := !s.named() && (s.hasLabel(others) || s.isMarkedSum(run))
		if isMarked || sums[n] || s.isMarkedSum(others) || s.isBareSum(others, rows) {
			lines, run = append(lines, s.line), newTally(width)
		} else {
			run.add(s, 1)
		}
		others.add(s, 1)
	}
	if lines == nil {
		return findSubtotals(rows, width)
	}
	return lines
}

// hasLabel is enough for a row with no id, since rows may have been added, deleted or moved after the sum was taken. A word
// that every row has is no label.
func (s summand) hasLabel(others tally) bool {
	for i, p := range s.parts {
		if p.isLabel && others.columns[i].labels < others.rows {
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
	case s.named() || others.rows == 1:
		return others.rows > 1 && slices.ContainsFunc(s.parts, func(p part) bool { return p.isLabel })
	}
	return lacks || s.mentionsTotal()
}

// isBareSum reports whether a row is the sum of all the others, and that is unlikely to be chance. It is less likely if there
// are more than two of them, and if the sum is not round. A row with an id needs both.
func (s summand) isBareSum(others tally, rows []summand) bool {
	for i, p := range s.parts {
		if c := others.columns[i]; p.number != 0 && p.number == c.sum && c.numbers >= 2 {
			if isUnlikely(c.numbers > 2, !isRound(p.number, rows, i), s.named()) {
				return true
			}
		}
	}
	return false
}

func isUnlikely(many, odd, named bool) bool { return many && odd || !named && (many || odd) }

// roundUnits is the most that a round sum has of the unit that its numbers share: 3000 has three of 1000.
const roundUnits = 20

func isRound(sum int64, rows []summand, column int) bool {
	unit := big.NewInt(sum)
	for _, s := range rows {
		unit.GCD(nil, nil, unit, big.NewInt(s.parts[column].number))
	}
	units := sum / unit.Int64()
	return -roundUnits <= units && units <= roundUnits
}
