package cuts

import (
	"flag"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
)

var (
	first = flag.Uint64("seed", 0, "the first seed")
	seeds = flag.Uint64("seeds", 60, "how many seeds to run")
)

func TestEveryDealIsWholeOrNamedAsSplit(t *testing.T) {
	t.Parallel()
	total := Tally{}
	for seed := *first; seed < *first+*seeds; seed++ {
		tally, err := Run(seed)
		if err != nil {
			t.Error(err)
		}
		for what, count := range tally {
			total[what] += count
		}
	}
	t.Log(total)
	for _, what := range []string{
		"whole deals", "lost deals", "splits at the root", "splits at a participant", "split deals with several parts that stand",
		"cuts of every ledger at once", "cuts that lost a handover or a cut", "old sets that ran on",
		"whole cuts that a peer had gone past", "peers expelled in order to open", "registrations after a cut",
	} {
		if total[what] == 0 && *seeds >= 60 {
			t.Errorf("no seed had %s", what)
		}
	}
}

func TestASilentSplitIsCaught(t *testing.T) {
	t.Parallel()
	hush := func(result *ledger.Result) {
		result.Leaves = slices.DeleteFunc(slices.Clone(result.Leaves), func(leaf ledger.Leaf) bool { return leaf.GetEvent() != nil })
	}
	for seed := range uint64(20) {
		if _, err := run(seed, &world{tamper: hush}); err != nil && strings.Contains(err.Error(), "nobody has said so") {
			return
		}
	}
	t.Error("every seed passed with the splits left unsaid")
}
