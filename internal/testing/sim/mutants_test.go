package sim

import (
	"path/filepath"
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/testing/overlay"
)

// mutant is a bug that cannot be planted at a ledger's edges. It replaces some text in one of the ledger's files.
type mutant struct {
	name              string
	breaks            Promise
	file, text, wrong string
}

// The default seeds must catch these.
var commonMutants = []mutant{
	{
		"escrow counts net changes, and not lowest running sums", Escrow,
		"hold/escrow.go", "min(h.low, h.net+room)", "min(0, h.net+room)",
	},
	{"the chain of a result's token is not checked", Trust, "forward.go", " && bytes.Equal(token, result.Token)", ""},
	{"a root commits without every vote", Atomic, "decide.go", "Returned || p.Tally != 0", "Returned"},
	{"work that no vote counted is applied", Trust, "fate.go", "min(counted, p.Votes)", "min(counted, 1)*(p.Votes+1)"},
	{"a dry run can be committed", Trust, "presence.go", "if t.DryRun {\n\t\tcounted = 0", "if false {\n\t\tcounted = 0"},
	{"a signer is only a name", Trust, "receive.go", "!l.acceptsSigner(", "false && !l.acceptsSigner("},
	{"any stamp is believed", Lease, "stream/inbound.go", "batch.Stamp > latest", "false"},
	{"time is never set back", Unforgeable, "clock.go", "l.seatsFarBehind() >= set.Quorum()", "false"},
}

// About one seed in 300 catches these. The search ends at the first, and seldom needs as many as uncommonSeeds.
const uncommonSeeds = 3000

var uncommonMutants = []mutant{
	{"a call may claim any place in its tree", Trust, "segment.go", "misplaced != nil", "misplaced != nil && false"},
}

// rareSeeds is enough for the mutants that show in only one seed of thousands. `make mutants` has that many.
const rareSeeds = 50_000

var rareMutants = []mutant{
	{"a call may differ from its tree", Trust, "receive.go", "p != nil && !sameTree(p.Tree, t)", "false"},
	{"a queued segment counts for more after a restart", Durable, "segment.go", " - s.BytesSinceQueued", ""},
	{"a lapse does not move the horizon", Serializable, "sweep.go", "l.clock.Horizon = max(l.clock.Horizon, p.Tree.LeaseEnd)", ""},
}

// The seeds of twins must catch these.
var twinMutants = []mutant{
	{"competing branches are not noticed", Arrival, "turns.go", "holds.AddInAnyOrder(", "holds.Add("},
	{"a retry takes no turns", Arrival, "turns.go", "\t\th.awaitTurn()\n", ""},
}

// The seeds of settlements must catch these, within rareSeeds.
var settlementMutants = []mutant{
	{"a fence holds up no commit", Settled, "settle.go", "p != nil && p.Fenced && batch", "p != nil && false && batch"},
	{"a split is not told", Settled, "decide.go", "l.announceSplit(c.committed, holder)", ""},
}

// TestBugsInTheLedgersSourceAreCaught compiles each mutant in through an overlay, and runs seeds until one catches it.
func TestBugsInTheLedgersSourceAreCaught(t *testing.T) {
	search := func(mutants []mutant, seeds uint64) {
		plant(t, mutants, "ledger", func(breaks string) []string {
			return []string{"-run", "^TestSeeds$", "-until", breaks, "-seeds", strconv.FormatUint(seeds, 10)}
		})
	}
	search(commonMutants, *seedCount)
	search(uncommonMutants, max(*seedCount, uncommonSeeds))
	plant(t, twinMutants, "ledger", func(breaks string) []string {
		return []string{"-run", "^TestTwinSeeds$", "-until", breaks, "-seeds", strconv.Itoa(uncommonSeeds)}
	})
	if *seedCount >= rareSeeds {
		search(rareMutants, *seedCount)
		plant(t, settlementMutants, "ledger", func(breaks string) []string {
			return []string{"-run", "^TestSettlementSeeds$", "-until", breaks, "-seeds", strconv.Itoa(rareSeeds)}
		})
	}
}

// plant runs a test with each mutant of a folder under internal, and demands that its output names what the mutant breaks.
func plant(t *testing.T, mutants []mutant, folder string, test func(breaks string) []string) {
	for _, mutant := range mutants {
		t.Run(mutant.name, func(t *testing.T) {
			file := filepath.Join("..", "..", folder, mutant.file)
			edit, breaks := overlay.Edit{File: file, Text: mutant.text, Wrong: mutant.wrong}, string(mutant.breaks)
			overlay.Catch(t, edit, breaks, test(breaks)...)
		})
	}
}
