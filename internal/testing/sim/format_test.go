package sim

import (
	"testing"

	"harbourline.example/calltree/internal/testing/fleet"
)

var switchCases = []string{"switches", "switches with trees in flight", "batches between formats", "handovers"}

func TestSeedsAcrossASwitch(t *testing.T) {
	runSeeds(t, (*seedCount+1)/2, 250, func(seed uint64) (Tally, error) { return run(seed, &world{mixed: true}) }, switchCases)
}

func TestWholeValidatorsAcrossASwitch(t *testing.T) {
	runSeeds(t, (*wholeCount+1)/2, 1000, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true})
	}, switchCases)
}

// Trees that earlier releases have left in flight must end, whichever ledger switches first.
func TestSeedsAcrossASwitchFromAFormatThatDoesNotRun(t *testing.T) {
	runSeeds(t, (*seedCount+1)/2, 250, func(seed uint64) (Tally, error) {
		return run(seed, &world{mixed: true, older: 4 + uint32(seed%2)})
	}, append([]string{"refusals for an old format"}, switchCases...))
}

// The seeds below found bugs beside the switches of earlier releases, and so they still run those.

func runWholeIntoFormat5(seed uint64) (Tally, error) {
	return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true, newer: 5})
}

func TestAProposalBesideASwitchIsOrdered(t *testing.T) {
	for _, seed := range []uint64{700367, 705881} {
		if _, err := runWholeIntoFormat5(seed); err != nil {
			t.Error(err)
		}
	}
	hasty := func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true, newer: 5, hasty: true})
	}
	for _, seed := range []uint64{141, 441, 999} { // In these, the proposal reaches a validator that has yet to switch.
		if _, err := hasty(seed); err != nil {
			t.Error(err)
		}
	}
	runSeeds(t, (*wholeCount+1)/2, 1000, func(seed uint64) (Tally, error) {
		return run(seed, &world{keys: fleet.Cheap(), story: story(), mixed: true, hasty: true})
	}, switchCases)
}

func TestASettlementThatAHandoverOvertakesIsProposedAgain(t *testing.T) {
	if _, err := run(9300786, &world{mixed: true, older: 5, newer: 6}); err != nil {
		t.Error(err)
	}
}

func TestABatchThatAHandoverDropsIsSentAgainAtOnce(t *testing.T) {
	if _, err := runWholeIntoFormat5(4069); err != nil {
		t.Error(err)
	}
}

func TestACertificateThatIsMadeAsTheLeadMovesIsSent(t *testing.T) {
	if _, err := run(2845, &world{keys: fleet.Cheap(), story: story(), mixed: true, older: 5, newer: 6}); err != nil {
		t.Error(err)
	}
}

// A liar loses the lead to the very seat that is changing hands.
func TestANewcomerKeepsALeadThatCameWithItsHandover(t *testing.T) {
	if _, err := runWholeIntoFormat5(1862); err != nil {
		t.Error(err)
	}
}

func TestATreeWhoseBranchesShareNoBalanceRunsOnce(t *testing.T) {
	if _, err := run(12188, &world{mixed: true, older: 4, newer: 6}); err != nil {
		t.Error(err)
	}
}

func TestATreeThatIsAdmittedBesideASwitchHasTheOldFormat(t *testing.T) {
	if tally, err := run(27009, &world{mixed: true, older: 4, newer: 6}); err != nil || tally["refusals until a switch"] == 0 {
		t.Error("no tree was refused its turns, or:", err)
	}
}

func TestNoBlockIsWastedBehindALeadersOwnSwitch(t *testing.T) {
	if _, err := run(164, &world{keys: fleet.Cheap(), story: story(), mixed: true, older: 4, newer: 6}); err != nil {
		t.Error(err)
	}
}
