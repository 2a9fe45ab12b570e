package batch

import "slices"

// A subtotal is the sum of a group: of rows that stand together, or of those that share a cell, such as their currency. Among
// many groups, some payment is bound to be the sum of its neighbours. So one that does not say what it is counts only if every
// group has one.

// group is a row whose number in one column is the sum of some others.
type group struct {
	total summand
	rows  []summand
}

// findSubtotals returns the lines of the first set of subtotals that it finds.
func findSubtotals(rows []summand, width int) (lines []int) {
	upsideDown := slices.Clone(rows)
	slices.Reverse(upsideDown)
	var amounts []int
	for column := range width {
		if slices.ContainsFunc(rows, func(s summand) bool { return s.parts[column].number != 0 }) {
			amounts = append(amounts, column)
		}
	}
	for _, column := range amounts {
		for _, least := range []int{2, 1} {
			for _, ordered := range [][]summand{rows, upsideDown} {
				if lines = subtotalsOfRuns(ordered, column, least); lines != nil {
					return slices.Sorted(slices.Values(lines))
				}
			}
		}
	}
	for by := 0; by < width && amounts != nil; by++ {
		for _, key := range []func(part) string{func(p part) string { return p.subject }, part.spelling} {
			alike := groupBy(rows, by, key)
			for _, column := range amounts {
				if column != by && lines == nil {
					lines = subtotalsOfAlike(alike, column)
				}
			}
		}
	}
	return slices.Sorted(slices.Values(lines))
}

// groupBy sorts rows by a key of their cell in one column. It leaves out those whose key is empty.
func groupBy(rows []summand, column int, key func(part) string) map[string][]summand {
	groups := map[string][]summand{}
	for _, s := range rows {
		if k := key(s.parts[column]); k != "" {
			groups[k] = append(groups[k], s)
		}
	}
	return groups
}

func (p part) spelling() string { return p.text }

// subtotalsOfRuns finds them if the whole file is runs, of some least length, that each end with their sum.
// A grand total may follow.
func subtotalsOfRuns(rows []summand, column, least int) []int {
	var groups []group
	var run, grand int64
	start := 0
	for n, s := range rows {
		if number := s.parts[column].number; n-start >= least && number != 0 && number == run {
			groups, grand, run, start = append(groups, group{s, rows[start:n]}), grand+run, 0, n+1
		} else {
			run += number
		}
	}
	switch lines, left := unlessChance(groups, column), rows[start:]; {
	case lines == nil || len(left) == 0:
		return lines
	case len(left) == 1 && run == grand:
		return append(lines, left[0].line)
	}
	return nil
}

// subtotalsOfAlike finds them if every group of the rows that share a cell has its sum.
func subtotalsOfAlike(alike map[string][]summand, column int) []int {
	var groups []group
	single := 0
	for _, rows := range alike {
		if len(rows) == 1 {
			single++
			continue
		}
		var twice int64
		for _, s := range rows {
			twice += s.parts[column].number
		}
		isSum := func(s summand) bool { return twice != 0 && 2*s.parts[column].number == twice }
		at := slices.IndexFunc(rows, isSum)
		if at < 0 {
			continue
		}
		if isSum(rows[len(rows)-1]) { // A lone payment equals its total, which is more often the later of the two.
			at = len(rows) - 1
		}
		groups = append(groups, group{rows[at], slices.Delete(slices.Clone(rows), at, at+1)})
	}
	// A grand total may be a group by itself.
	if len(groups)+min(single, 1) == len(alike) {
		return unlessChance(groups, column)
	}
	return nil
}

// unlessChance returns the lines of some groups' totals, if they are unlikely to be payments. Groups that all have the same sum
// are taken for a pattern of payments.
func unlessChance(groups []group, column int) (lines []int) {
	var differ, odd, named bool
	sums, worded := 0, true
	for _, g := range groups {
		number := g.total.parts[column].number
		if len(g.rows) > 1 {
			sums, odd = sums+1, odd || !isRound(number, g.rows, column)
		}
		differ, named = differ || number != groups[0].total.parts[column].number, named || g.total.named()
		lines, worded = append(lines, g.total.line), worded && g.total.mentionsTotal()
	}
	if differ && (worded || isUnlikely(sums > 1, odd, named)) {
		return lines
	}
	return nil
}
