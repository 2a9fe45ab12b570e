package sim

import (
	"path/filepath"
	"slices"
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
	{"a younger tree can wound", Seniority, "sweep.go", "blocker.Compare(waiter.Owner.Age) > 0 && ", ""},
	{"any stamp is believed", Lease, "clock.go", "l.clock.TimeMs+limits.StampSlackMs", "1<<63 - 1"},
	{"a sound call is not read", Read, "stream/check.go", "depth > 0 &&", "depth > 0 && depth != 2 &&"},
	{"time is never set back", Unforgeable, "clock.go", "l.seatsFarBehind() >= set.Quorum()", "false"},
}

// About one seed in 300 catches these. The search ends at the first, and seldom needs as many as uncommonSeeds.
const uncommonSeeds = 3000

var uncommonMutants = []mutant{
	{"a call may claim any place in its tree", Trust, "segment.go", "misplaced != nil", "misplaced != nil && false"},
	{"an age is lent at once", Seniority, "loans.go", "< limits.LendAfterMs", "< 0*limits.LendAfterMs"},
	{"a waiter lends an age that it does not have", Seniority, "loans.go", "Owner.Priority - 1", "Owner.Priority - 100_000"},
	{"a fresh statement is refused", Answered, "evidence.go", "|| !h.takeStatement(statement)", "|| h.takeStatement(statement)"},
	{"a commit that its root has proved is refused", Answered, "evidence.go", "h.tree, proof) > 0", "h.tree, proof) > 1"},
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
	{"competing branches are not noticed", Arrival, "turns.go", "order = hold.Free", "order = hold.Appointed"},
	{"a retry takes no turns", Arrival, "turns.go", "\t\th.awaitTurn()\n", ""},
}

// The seeds of tariffs must catch these. Only `make mutants` plants them.
var tariffMutants = []mutant{
	{"a guess is not checked", Serializable, "forecast_format7.go", "case !right:", "case !right && false:"},
	{"a tree votes on a guess", Serializable, "forecast_format7.go", "> 0 || p.owner.Guesses()", "> 0"},
}

// The seeds of settlements must catch these, within rareSeeds.
var settlementMutants = []mutant{
	{"a fence holds up no commit", Settled, "settle.go", "p != nil && p.Fenced && batch", "p != nil && false && batch"},
	{"a split is not told", Settled, "decide.go", "l.announceSplit(c.Committed, holder, nil)", ""},
}

// These are in what a ledger checks of a settlement's evidence. Only `make mutants` plants more than the first two.
var evidenceMutants = []mutant{
	{"a made-up proof is evidence", Atomic, "ledger/evidence.go", "nil)))\n", "nil)))\n\th.consider(s.Proof)\n"},
	{"a statement may go unsigned", Atomic, "ledger/evidence.go", " || !from.mayNotSign()", ""},
	{"a receipt's leaf need not be in its block", Atomic, "ledger/evidence.go", "!merkle.Verify(", "false && !merkle.Verify("},
	{
		"a receipt's certificate is not checked", Atomic,
		"ledger/evidence.go", "receipt.Certificate); err != nil", "receipt.Certificate); err != nil && false",
	},
	{"f signatures make a statement", Atomic, "protocol/fate/statement.go", "< set.Quorum()", "< set.Faulty()"},
	{"a seat may sign twice", Atomic, "protocol/fate/statement.go", " && !signed[s.Seat]", ""},
	{"the answer is not signed", Atomic, "protocol/fate/statement.go", "numbers, statement.Answer)", "numbers)"},
	{"the answer may be about another tree", Settled, "protocol/fate/statement.go", " e.Question.Clue,", ""},
	{"the answer may be about another root", Settled, "protocol/fate/statement.go", "[]byte(e.Question.Root), ", ""},
	{"the answer may be about another lease", Settled, "protocol/fate/statement.go", "uint64(e.Question.LeaseEnd)", "0"},
	{"a ledger may be left out", Settled, "protocol/fate/rules.go", "f.Others[ledger] != nil ||", "true ||"},
	{"a later holder need not be fenced", Settled, "protocol/fate/rules.go", "len(unfenced) > 0", "len(unfenced) < 0"},
	{"a fenced ledger need not wait", Settled, "protocol/fate/rules.go", "f.Proof != nil && !f.Here.Fenced", "f.Proof != nil"},
}

func TestBugsInTheCheckOfASettlementAreCaught(t *testing.T) {
	mutants := evidenceMutants
	if *seedCount < rareSeeds {
		mutants = mutants[:2]
	}
	plant(t, mutants, "", func(breaks string) []string {
		return []string{"-run", "^TestSettlementSeeds$", "-until", breaks, "-seeds", strconv.Itoa(uncommonSeeds)}
	})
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
		plant(t, tariffMutants, "ledger", func(breaks string) []string {
			return []string{"-run", "^TestTariffSeeds$", "-until", breaks, "-seeds", strconv.Itoa(uncommonSeeds)}
		})
		plant(t, settlementMutants, "ledger", func(breaks string) []string {
			return []string{"-run", "^TestSettlementSeeds$", "-until", breaks, "-seeds", strconv.Itoa(rareSeeds)}
		})
	}
}

// Most of these are planted only by `make mutants`, so nothing else would show that their source has moved.
func TestEveryMutantOfTheLedgerStillFits(t *testing.T) {
	for folder, mutants := range map[string][]mutant{
		"ledger": slices.Concat(
			commonMutants, uncommonMutants, rareMutants, twinMutants, tariffMutants, settlementMutants, portMutants),
		"": evidenceMutants,
	} {
		for _, mutant := range mutants {
			t.Run(mutant.name, func(t *testing.T) {
				overlay.Edit{File: filepath.Join("..", "..", folder, mutant.file), Text: mutant.text}.Apply(t)
			})
		}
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
