package archive

import (
	"cmp"
	"fmt"
	"path"
	"slices"
	"sort"
	"strings"
	"unique"

	"harbourline.example/calltree/internal/storage"
)

// storedName is what follows a validator's folder in the name of a segment in storage: its first height, and that after its last.
const storedName = "history/%020d-%020d"

// stored is a segment in storage, in the folder of some validator.
type stored struct {
	owner      unique.Handle[string]
	first, end uint64
}

func (s stored) name(dir string) string {
	return path.Join(dir, s.owner.Value(), fmt.Sprintf(storedName, s.first, s.end))
}

func parseStored(dir, name string) (s stored, ok bool) {
	owner, rest, _ := strings.Cut(strings.TrimPrefix(name, dir+"/"), "/")
	s.owner = unique.Make(owner)
	_, err := fmt.Sscanf(rest, storedName, &s.first, &s.end)
	return s, err == nil && 0 < s.first && s.first < s.end && s.name(dir) == name
}

// shelf is the segments that storage is believed to have. Those of different validators begin and end at different heights.
type shelf struct {
	listed bool
	// all are sorted by their first heights, and then longest first.
	all []stored
	// bad are those that have failed a check.
	bad map[stored]bool
	// chosen are the good ones that lie within no other, so their ends ascend too. covered is the runs of heights that they make.
	chosen  []stored
	covered []gap
}

func (s *shelf) stock(dir string, objects []storage.Object) {
	s.listed, s.all = true, nil
	for _, object := range objects {
		if found, ok := parseStored(dir, object.Name); ok {
			s.all = append(s.all, found)
		}
	}
	s.arrange()
}

func (s *shelf) add(segment stored) {
	delete(s.bad, segment)
	s.all = append(s.all, segment)
	s.arrange()
}

func (s *shelf) forget(segment stored) {
	s.all = slices.DeleteFunc(s.all, func(other stored) bool { return other == segment })
	s.arrange()
}

func (s *shelf) reject(segments ...stored) {
	for _, segment := range segments {
		s.bad[segment] = true
	}
	s.arrange()
}

func (s *shelf) arrange() {
	slices.SortFunc(s.all, func(a, b stored) int { return cmp.Or(cmp.Compare(a.first, b.first), cmp.Compare(b.end, a.end)) })
	s.chosen, s.covered = s.chosen[:0], s.covered[:0]
	var end uint64
	for _, segment := range s.all {
		if segment.end <= end || s.bad[segment] {
			continue
		}
		if segment.first > end {
			s.covered = append(s.covered, gap{first: segment.first})
		}
		end = segment.end
		s.chosen, s.covered[len(s.covered)-1].end = append(s.chosen, segment), end
	}
}

func (s *shelf) find(height uint64) (stored, bool) {
	n := sort.Search(len(s.chosen), func(n int) bool { return s.chosen[n].end > height })
	if n == len(s.chosen) || s.chosen[n].first > height {
		return stored{}, false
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

func byFirst(s stored, height uint64) int { return cmp.Compare(s.first, height) }
