package batch

import (
	"slices"
	"strings"
)

// A word for a total may be a label, or just a value, such as the name Suma or the kind "total" beside "part". Spelling cannot
// tell which, so the numbers do. The rows that use such a word alike are taken out, and are compared with the sums of groups
// of the remaining rows. Among many payments a few are sums by chance, but among totals most are.

const (
	// largeGroups limits the groups of a column that are tried without being named: each has this share of the rows, or more.
	largeGroups = 20
	// smallSum is the bound below which numbers, such as quantities, often add up by chance.
	smallSum = 100
	// nameWords is the length of the longest name that is looked for in a label.
	nameWords = 4
	// fewPhrases is the most phrases that a wording may have for each to be judged by itself too. Among more, one is too often
	// a sum by chance.
	fewPhrases = 4
)

// wording is a way in which a column uses words for a total.
type wording struct {
	column int
	// word is set if the cells have nothing else.
	word string
	// names is set if the cells have another cell's value in them, as "Total in USD" does.
	names bool
	// isExplicit is set if they can hardly be anything but labels, so that one sum is enough.
	isExplicit bool
}

// findWordedSums marks each row that has a word for a total, and is the sum of some others.
func findWordedSums(rows []summand, width int) []bool {
	sums := make([]bool, len(rows))
	if !slices.ContainsFunc(rows, summand.mentionsTotal) {
		return sums
	}
	values, byWording := map[string]bool{}, map[wording][]int{}
	for _, s := range rows {
		for _, p := range s.parts {
			if !p.mentionsTotal {
				values[p.words] = true
			}
		}
	}
	for n, s := range rows {
		for i, p := range s.parts {
			if !p.mentionsTotal {
				continue
			}
			w := wording{column: i}
			switch {
			case p.isExplicit():
				w.isExplicit = true
			case p.subject == p.words:
				w.word = p.words
			default:
				w.names = slices.ContainsFunc(p.names(), func(name string) bool { return values[name] })
			}
			byWording[w] = append(byWording[w], n)
		}
	}
	for w, worded := range byWording {
		found, byPhrase := sumsAmong(rows, width, w, worded), map[string][]int{}
		for _, n := range worded {
			phrase := rows[n].parts[w.column].phrase()
			byPhrase[phrase] = append(byPhrase[phrase], n)
		}
		// "Total payable" is worded just as the payee "Total Energies" is, whose payments it may be the sum of.
		if 1 < len(byPhrase) && len(byPhrase) <= fewPhrases {
			for _, same := range byPhrase {
				found = append(found, sumsAmong(rows, width, w, same)...)
			}
		}
		for _, n := range found {
			sums[n] = true
		}
	}
	return sums
}

// sumsAmong returns those of the rows with one wording that are totals.
func sumsAmong(rows []summand, width int, w wording, worded []int) (sums []int) {
	isPayment := make([]bool, len(rows))
	for n := range rows {
		_, isWorded := slices.BinarySearch(worded, n)
		isPayment[n] = !isWorded
	}
	all, byValue, large := tallyGroups(rows, width, isPayment)
	// A grand total is half of everything else if the subtotals have passed for payments. That takes two groups, of two rows.
	if all.rows >= 4 {
		large = append(large, all.half())
	}
	var equal []int
	for _, n := range worded {
		s := rows[n]
		isSum, isEqual := false, false
		// meant is set if the row points to that group, so that even a group of one row makes it a sum.
		compare := func(group tally, meant bool) {
			exact, partly := s.sumsUp(group, all, w.isExplicit)
			if exact || partly && (group.rows > 1 || meant && (w.names || w.isExplicit)) {
				isEqual, isSum = true, isSum || group.rows > 1 || meant || w.isExplicit
			}
		}
		compare(all, true)
		for _, group := range large {
			compare(group, false)
		}
		for _, p := range s.parts {
			for _, name := range p.names() {
				for _, group := range byValue[name] {
					compare(group, p.isText && (p.mentionsTotal || !s.named()))
				}
			}
		}
		for _, step := range []int{-1, 1} {
			run := newTally(width)
			for at := n + step; 0 <= at && at < len(rows) && isPayment[at]; at += step {
				run.add(rows[at], 1)
				compare(run, false)
			}
		}
		if isSum {
			sums = append(sums, n)
		}
		if isEqual {
			equal = append(equal, n)
		}
	}
	// A row that equals one other row counts neither way, since equal payments are common, and so are groups of one.
	if len(sums) == 0 || !w.isExplicit && len(sums) < len(worded)-len(equal) {
		return nil
	}
	return equal
}

// tallyGroups sums up the payments, and each group of them that has one value in one column.
func tallyGroups(rows []summand, width int, isPayment []bool) (all tally, byValue map[string][]tally, large []tally) {
	var payments []summand
	for n, s := range rows {
		if isPayment[n] {
			payments = append(payments, s)
		}
	}
	byValue = map[string][]tally{}
	add := func(value string, alike []summand) {
		group := tallyOf(alike, width)
		if byValue[value] = append(byValue[value], group); group.rows > 1 && group.rows*largeGroups >= len(rows) {
			large = append(large, group)
		}
	}
	for column := range width {
		for value, alike := range groupBy(payments, column, func(p part) string { return p.words }) {
			add(value, alike)
			// Spellings may be one value, as usd and USD are, or several, as A+ and A- are.
			if slices.ContainsFunc(alike, func(s summand) bool { return s.parts[column].text != alike[0].parts[column].text }) {
				for _, same := range groupBy(alike, column, part.spelling) {
					add(value, same)
				}
			}
		}
	}
	return tallyOf(payments, width), byValue, large
}

// half leaves out the columns whose sums are odd.
func (t tally) half() tally {
	half := newTally(len(t.columns))
	half.rows = t.rows / 2
	for i, c := range t.columns {
		if c.sum%2 == 0 {
			half.columns[i].sum = c.sum / 2
		}
	}
	return half
}

// names returns the values whose rows a cell may be the total of: its own, or any few words in a row if it mentions a total.
func (p part) names() []string {
	names := []string{p.words}
	if p.mentionsTotal {
		words := strings.Fields(p.words)
		for start := range words {
			for end := start + 1; end <= min(start+nameWords, len(words)); end++ {
				names = append(names, strings.Join(words[start:end], " "))
			}
		}
	}
	return names
}

// isExplicit is true of a label such as "Subtotal" or "Total USD", but not of a bare "Total" or "Suma".
func (p part) isExplicit() bool {
	return p.isLabel && p.subject != p.words || p.saysSubtotal
}

// sumsUp reports whether a row has the sum of a group. It has it exactly if each of its other numbers is common to the group,
// as a period is. Otherwise it has it partly, unless that is just a number that all the payments have, or a small number beside
// a larger one that is no sum.
func (s summand) sumsUp(group, all tally, evenSmall bool) (exactly, partly bool) {
	var same bool
	var largestSum, largestOther int64
	for i, p := range s.parts {
		switch sum, size := group.columns[i].sum, max(p.number, -p.number); {
		case p.number == 0:
		case p.number == sum:
			if same = true; group.rows > 1 || sum*int64(all.rows) != all.columns[i].sum {
				largestSum = max(largestSum, size)
			}
		case p.number*int64(group.rows) != sum:
			largestOther = max(largestOther, size)
		}
	}
	return same && largestOther == 0, largestSum > 0 && (evenSmall || largestSum >= min(smallSum, largestOther))
}
