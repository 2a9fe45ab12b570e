package archive_test

import (
	"bytes"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

var (
	seeds     = flag.Uint64("seeds", 6, "how many stories of an archive to search")
	firstSeed = flag.Uint64("first-seed", 1, "the seed of the first")
)

func TestHistoryThatNobodyHasIsMissingUntilThreeHavePrunedIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		n := newNetwork(t)
		n.add(pruned(t, 200), 1, 2)
		n.add(holding(t, 200), 3, 4, 5, 6, 7, 8, 9)
		emptied := n.add(holding(t, 200), 0)
		if got := runFor(t, time.Hour, emptied); got.Copying || !emptied.Archive.LacksOldest() || emptied.Warning() == "" {
			t.Fatalf("on the word of two, it has %+v above the floor %d", got, emptied.Archive.Floor())
		}
		n.add(n.members[1].Archive, 3)
		if runFor(t, time.Hour, emptied); emptied.Archive.LacksOldest() || emptied.Warning() != "" {
			t.Fatal("on the word of three, its floor is", emptied.Archive.Floor())
		}
	})
}

// lostFrom is a cut that has lost the blocks from a height on.
func lostFrom(height uint64) func([]byte) bool {
	return func(header []byte) bool {
		return slices.ContainsFunc(chain.Certificates[height-1:], func(c *wire.Certificate) bool {
			return bytes.Equal(c.Header, header)
		})
	}
}

// story is the truth about one archive.
type story struct {
	*testing.T
	dir  string
	last uint64
	// chosen is the height below which a limit or an operator has chosen to do without history.
	chosen uint64
	// lost are the blocks that a fault has taken.
	lost [blocks + 1]bool
}

// run appends some blocks, and checks that each height is served, or is missing and said to be, or was chosen to be pruned.
func (s *story) run(more uint64, limit int64) archive.Holding {
	a, err := archive.Open(s.dir, s.last, limit)
	must(s, err)
	for range more {
		s.last++
		s.lost[s.last] = false
		must(s, a.Append(block(s.last)))
	}
	must(s, a.Close())
	a, err = archive.Open(s.dir, s.last, limit)
	must(s, err)
	defer func() { must(s, a.Close()) }()
	first, _ := a.Span()
	if limit > 0 {
		s.chosen = first
	}
	if a.Floor() != s.chosen || a.LacksOldest() != (first > s.chosen) {
		s.Fatalf("it begins at %d with the floor %d, and history was given up below %d", first, a.Floor(), s.chosen)
	}
	for height := s.chosen; height <= s.last; height++ {
		if _, err := a.Header(height); (err != nil) != s.lost[height] {
			s.Fatalf("block %d gives %v", height, err)
		} else if holding := a.Holding(); err != nil && holding.From <= height {
			s.Fatalf("block %d is lost, and it claims %+v", height, holding)
		}
	}
	return a.Holding()
}

func (s *story) lose(first, end uint64) {
	for height := first; height < end; height++ {
		s.lost[height] = true
	}
}

func TestOnlyAChoiceMakesHistoryPrunedWhateverBefallsAnArchive(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint("seed ", seed), func(t *testing.T) {
			t.Parallel()
			random, s := rand.New(rand.NewPCG(seed, 0)), &story{T: t, dir: t.TempDir(), chosen: 1}
			for range 10 {
				holding := s.run(2+random.Uint64N(4), 0)
				segments, err := archive.List(s.dir)
				switch must(t, err); random.IntN(6) {
				case 0: // The disk is replaced.
					s.dir, s.chosen = t.TempDir(), 1
					s.lose(1, s.last+1)
				case 1:
					must(t, os.Remove(segments[0].Path))
					s.lose(segments[0].First, segments[0].End)
				case 2: // A retention is set, is reached, and is lifted.
					s.run(3, 1)
				case 3:
					s.last -= 1 + random.Uint64N(s.last-holding.From)
					must(t, archive.SetAsideLost(s.dir, t.TempDir(), lostFrom(s.last+1)))
				case 4:
					must(t, archive.Forget(s.dir, t.TempDir(), holding.From))
					s.chosen = holding.From
				case 5:
					if archive.Forget(s.dir, t.TempDir(), s.last+1) == nil {
						t.Fatal("it has forgotten history that it had")
					}
				}
			}
		})
	}
}
