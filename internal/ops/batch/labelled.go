package batch

import "slices"

// findLabelledSums marks each row that has a label, and is the sum of some rows without one: of those just above it, of those
// just below it, or of those that have the label's subject. The tally is of all the rows.
func findLabelledSums(rows []summand, all tally) []bool {
	width, sums := len(all.columns), make([]bool, len(rows))
	labelled, bySubject := make([]bool, len(rows)), map[string]*tally{}
	for n, s := range rows {
		labelled[n] = s.hasLabel(all)
		for _, p := range s.parts {
			if p.isLabel && p.subject != p.text {
				bySubject[p.subject] = new(newTally(width))
			}
		}
	}
	for n, s := range rows {
		for _, p := range s.parts {
			if alike := bySubject[p.text]; alike != nil && !labelled[n] {
				alike.add(s, 1)
			}
		}
	}
	for n, s := range rows {
		if !labelled[n] {
			continue
		}
		sums[n] = slices.ContainsFunc(s.parts, func(p part) bool {
			return p.isLabel && bySubject[p.subject] != nil && s.sumsUp(*bySubject[p.subject])
		})
		for _, step := range []int{-1, 1} {
			run := newTally(width)
			for at := n + step; 0 <= at && at < len(rows) && !labelled[at]; at += step {
				run.add(rows[at], 1)
				sums[n] = sums[n] || s.sumsUp(run)
			}
		}
	}
	return sums
}

// sumsUp reports whether a row has the sum of some others in any column. Of a lone row it must repeat every number that it
// has, since any two rows may have one in common, such as their period.
func (s summand) sumsUp(others tally) bool {
	same, differs := false, false
	for i, p := range s.parts {
		if p.number != 0 {
			same, differs = same || p.number == others.columns[i].sum, differs || p.number != others.columns[i].sum
		}
	}
	return same && (others.rows > 1 || !differs)
}
