package archive

import (
	"cmp"
	"slices"
	"sort"
)

// shelf is the segments that storage is believed to have. Those of different validators begin and end at different heights.
type shelf struct {
	listed bool
	// all are sorted by their first heights, and then longest first.
	all []Stored
	// bad are those that have failed a check.
	bad map[Stored]bool
	// chosen are the good ones that lie within no other, so their ends ascend too. covered is the runs of heights that they make.
	chosen  []Stored
	covered []gap
}

func (s *shelf) stock(all []Stored) {
	s.listed, s.all = true, all
	s.arrange()
}

func (s *shelf) add(segment Stored) {
	delete(s.bad, segment)
	s.all = append(s.all, segment)
	s.arrange()
}

func (s *shelf) forget(segment Stored) {
	s.all = slices.DeleteFunc(s.all, func(other Stored) bool { return other == segment })
	s.arrange()
}

func (s *shelf) reject(segments ...Stored) {
	for _, segment := range segments {
		s.bad[segment] = true
	}
	s.arrange()
}

func (s *shelf) arrange() {
	slices.SortFunc(s.all, func(a, b Stored) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End)) })
	s.chosen, s.covered = s.chosen[:0], s.covered[:0]
	var end uint64
	for _, segment := range s.all {
		if segment.End <= end || s.bad[segment] {
			continue
		}
		if segment.First > end {
			s.covered = append(s.covered, gap{first: segment.First})
		}
		end = segment.End
		s.chosen, s.covered[len(s.covered)-1].end = append(s.chosen, segment), end
	}
}

func (s *shelf) find(height uint64) (Stored, bool) {
	n := sort.Search(len(s.chosen), func(n int) bool { return s.chosen[n].End > height })
	if n == len(s.chosen) || s.chosen[n].First > height {
		return Stored{}, false
	}
	return s.chosen[n], true
}

// lacking returns the newest part of some heights that is not on the shelf. It is empty if they all are.
func (s *shelf) lacking(heights gap) gap {
	for _, run := range slices.Backward(s.covered) {
		switch {
		case run.first >= heights.end:
		case run.end >= heights.end:
			heights.end = max(run.first, heights.first)
		default:
			return gap{max(run.end, heights.first), heights.end}
		}
	}
	return heights
}

func byFirst(s Stored, height uint64) int { return cmp.Compare(s.First, height) }
