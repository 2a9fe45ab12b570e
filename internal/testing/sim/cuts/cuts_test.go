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
	seeds = flag.Uint64("seeds", 60, "how many seeds to run with no hazards, and again with some")
)

var everyHazard = Hazards{
	OldFormats: true, Expiry: true, Rivals: true, Settlements: true, Governance: true, Faulty: true, Thief: true,
}

func TestEveryDealIsWholeOrNamedAsSplit(t *testing.T) {
	t.Parallel()
	search(t, *seeds, Hazards{},
		"whole deals", "lost deals", "splits at the root", "splits at a participant", "split deals with several parts that stand",
		"cuts of every ledger at once", "cuts that lost a handover or a cut", "old sets that ran on",
		"reopenings", "peers expelled in order to open", "registrations after a cut")
}

func TestEveryDealIsWholeOrNamedAsSplitAmongHazards(t *testing.T) {
	t.Parallel()
	governed := []string{"repeated proposals"}
	for _, kind := range drawnKinds() {
		governed = append(governed, enactedKind(kind))
	}
	for name, world := range map[string]struct {
		Hazards
		reaches []string
	}{
		"formats":     {Hazards{OldFormats: true}, []string{"switches after a cut", "cuts in format 6"}},
		"expiry":      {Hazards{Expiry: true}, []string{"reconciled periods"}},
		"rivals":      {Hazards{Rivals: true}, []string{"superseded rivals"}},
		"settlements": {Hazards{Settlements: true}, []string{"fences", "guesses", "settled commits"}},
		"governance":  {Hazards{Governance: true, Thief: true}, append(governed, "replayed calls")},
		"faulty peer": {Hazards{Faulty: true}, []string{"false claims", "settlements with no expulsion"}},
		"together":    {everyHazard, nil},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			search(t, max(*seeds/5, 1), world.Hazards, world.reaches...)
		})
	}
}

func TestEveryTimerFiresOnceOrIsRemoved(t *testing.T) {
	t.Parallel()
	search(t, (*seeds+1)/2, Hazards{Timers: true},
		"firings STATUS_COMMITTED", "firings STATUS_REFUSED", "firings STATUS_REJECTED", "removed timers", "rotations")
}

func TestAnOutsideSystemsBooksMatchAfterCutsAndRepairs(t *testing.T) {
	t.Parallel()
	search(t, (*seeds+1)/2, Hazards{Ports: true},
		"orphaned holds", "confirms that a cut had lost", "ports that an audit resumed",
		"orders that are BOOKING_BOOKED", "orders that are BOOKING_SPLIT")
}

func TestNoCallThatAPortHasPaidIsDeniedOrPaidAgain(t *testing.T) {
	t.Parallel()
	search(t, max(*seeds/5, 1), Hazards{Ports: true, Lapses: true}, "confirms that a cut had lost")
	search(t, max(*seeds/5, 1), Hazards{Ports: true, Lapses: true, Timers: true}, "confirms that a cut had lost")
}

func TestNothingRunsOrIsPaidTwiceAfterANewFounding(t *testing.T) {
	t.Parallel()
	search(t, max(*seeds/5, 1), Hazards{Founding: true, Ports: true, Lapses: true, Timers: true},
		"confirms that a cut had lost", "claims that operators have taken")
}

func TestLogsKeepOneOrderThroughCuts(t *testing.T) {
	t.Parallel()
	search(t, max(*seeds/10, 1), Hazards{Logs: true, Settlements: true}, "entries that two logs share")
}

func TestNoCutBringsARevokedDelegateBack(t *testing.T) {
	t.Parallel()
	search(t, max(*seeds/5, 1), Hazards{Delegates: true, Rivals: true},
		"renewals after a cut", "calls with temporary keys", "calls with revoked keys")
}

func TestTimersPortsAndDelegatesHoldAmongHazards(t *testing.T) {
	t.Parallel()
	for name, hazards := range map[string]Hazards{
		"timers":   {Timers: true, Expiry: true, Rivals: true, Settlements: true, Faulty: true},
		"ports":    {Ports: true, Expiry: true, Rivals: true, Settlements: true, Faulty: true},
		"together": {Timers: true, Ports: true, Delegates: true, Governance: true, Thief: true},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			search(t, max(*seeds/5, 1), hazards)
		})
	}
}

func TestSeedsThatHaveFoundBugs(t *testing.T) {
	t.Parallel()
	together := Hazards{Expiry: true, Rivals: true, Settlements: true}
	for seed, hazards := range map[uint64]Hazards{
		19: {Expiry: true}, 591: {Expiry: true}, 200116: {Expiry: true}, 200217: {Expiry: true}, 2874: {},
		788: together, 891: together, 1628: together, 200302: together,
		1831: {Faulty: true}, 102235: {Faulty: true},
		1034: {Timers: true}, 1035: {Timers: true, Expiry: true, Rivals: true, Settlements: true, Faulty: true},
		101882: {Faulty: true, Settlements: true}, 2318: {Faulty: true, Settlements: true},
	} {
		if _, err := Run(seed, hazards); err != nil {
			t.Error(err)
		}
	}
}

// search runs some seeds, which must between them reach some cases.
func search(t *testing.T, count uint64, hazards Hazards, reaches ...string) {
	total := Tally{}
	for seed := *first; seed < *first+count; seed++ {
		tally, err := Run(seed, hazards)
		if err != nil {
			t.Error(err)
		}
		for what, count := range tally {
			total[what] += count
		}
	}
	t.Log(total)
	for _, what := range reaches {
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

// Each of the rules that format 7 has for cuts is taken out by keeping every ledger in format 6.
func TestEachCheckFindsTheBugOfFormatSix(t *testing.T) {
	t.Parallel()
	for want, hazards := range map[string]Hazards{
		"has run on a signature from before its root's cut": {OldFormats: true, Thief: true},
		"allows what a proposal has taken away":             {OldFormats: true, Governance: true},
		"without its root's certificate":                    {OldFormats: true, Faulty: true},
	} {
		finds := func(seed uint64) bool {
			_, err := run(seed, &world{Hazards: hazards, stale: true})
			return err != nil && strings.Contains(err.Error(), want)
		}
		if !slices.ContainsFunc([]uint64{0, 1, 2, 3, 4, 5, 6, 7, 8, 9}, finds) {
			t.Errorf("no seed says that something %s", want)
		}
	}
}
