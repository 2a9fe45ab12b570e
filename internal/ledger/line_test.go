package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// overtake has two deals of a's append on b, and a decide the later one first. Neither commit reaches b. The slow one's other
// participant is d, and the quick one's is c. It returns the state of a from before them, and their settlements.
func (w cutWorld) overtake() (before testbed.Checkpoint, slow, quick *wire.Proposal) {
	before = w.ledger("a").Checkpoint()
	begin := func(id, other string) uint64 {
		w.nowMs++
		w.submit(w.call(id, "a", "start b [ append n "+id+" ] start "+other+" [ put k 1 ]"))
		w.hops("ab", "ba", "a"+other)
		return w.ledger(other).Holds("", "a")[0].Serial
	}
	slowSerial, quickSerial := begin("slow", "d"), begin("quick", "c")
	w.hops("ca")
	quick = commitBy(quickSerial, w.lastReceipt())
	w.hops("da")
	return before, commitBy(slowSerial, w.lastReceipt()), quick
}

func TestLostCommitsAreNumberedAsTheyWereDecided(t *testing.T) {
	w := newCutWorld(t, nil)
	before, _, _ := w.overtake()
	w.hops("ac", "ad")
	w.accept(must(w.ledger("a").Cut(before, ledger.CutTerms{})), "b", "c", "d")
	w.linger()
	w.wantLog("quick", "slow")
	require.Empty(t, w.holds())
}

func TestNoEntryPassesATreeThatACutHasLeftInDoubt(t *testing.T) {
	w := newCutWorld(t, nil)
	before, _, _ := w.overtake()
	w.hops("ac", "ad")
	file := must(w.ledger("a").Cut(before, ledger.CutTerms{}))
	w.accept(file, "b", "d")
	require.Empty(t, w.enact("a", expulsion("c")))
	w.linger()
	w.submit(w.fresh(datedID(w.nowMs), "a", "call b [ append n new ]"), w.fresh(datedID(w.nowMs-1), "a", "call b [ put open 1 ]"))
	w.linger()
	require.Contains(t, w.ledger("b").State(), "s/open")
	require.Empty(t, w.entriesOn("b"))

	w.accept(file, "c")
	w.letIn("a", "c")
	w.linger()
	w.submit(w.fresh(datedID(w.nowMs), "a", "call b [ append n last ]"))
	w.run()
	entries := w.entriesOn("b")
	require.Equal(t, []string{"quick", "slow"}, entries[:2])
	require.Equal(t, "last", entries[len(entries)-1])
}

func (w cutWorld) settleOnB(commit *wire.Proposal) {
	w.t.Helper()
	s := commit.GetSettlement()
	s.Evidence.Statements = evidence(w.statements("b", s.Serial, "c d")...).Statements
	w.wantAnswer("b", commit, "")
}

func TestSettledCommitsAreNumberedAsTheyWereDecided(t *testing.T) {
	for name, endOther := range map[string]func(w cutWorld, quick *wire.Proposal){
		"the other is settled": func(w cutWorld, quick *wire.Proposal) { w.settleOnB(quick) },
		"the root returns":     func(w cutWorld, _ *wire.Proposal) { clear(w.cut); w.run() },
	} {
		t.Run(name, func(t *testing.T) {
			w := newCutWorld(t, nil)
			_, slow, quick := w.overtake()
			w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
			w.expelRootEverywhere()
			serial := slow.GetSettlement().Serial
			w.wantAnswer("b", fence("a", serial), "")
			w.settleOnB(slow)
			require.Empty(t, w.entriesOn("b"))
			require.True(t, fateOn(w.ledger("b"), "a", serial).CommitHeld)
			endOther(w, quick)
			w.wantLog("quick", "slow")
			require.Empty(t, w.ledger("b").Holds("", "a"))
			require.Equal(t, wire.Fate_FATE_COMMITTED, fateOn(w.ledger("b"), "a", serial).Fate)
		})
	}
}

// settleSlow settles the later of two commits on b, where it then stands in line. It returns both settlements.
func (w cutWorld) settleSlow() (slow, quick *wire.Proposal) {
	_, slow, quick = w.overtake()
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	w.expelRootEverywhere()
	w.settleOnB(slow)
	require.Empty(w.t, w.entriesOn("b"))
	return slow, quick
}

func TestACommitInLineIsNeitherSettledAgainNorFenced(t *testing.T) {
	w := newCutWorld(t, nil)
	slow, quick := w.settleSlow()
	serial := slow.GetSettlement().Serial
	abort := &wire.Proposal{Change: &wire.Proposal_Settlement{Settlement: &wire.Settlement{Root: "a", Serial: serial, Guess: true}}}
	for name, proposal := range map[string]*wire.Proposal{"commit": slow, "abort": abort, "fence": fence("a", serial)} {
		assert.Equal(t, reason.CommitInLine, w.enact("b", proposal), name)
	}
	w.settleOnB(quick)
	w.wantLog("quick", "slow")
}

func TestAnExportListsSettledCommitsAndNamesThoseInLine(t *testing.T) {
	old := newCutWorld(t, nil)
	lagging := old.exportOf("a")
	_, quick := old.settleSlow()
	left := func() string { return strings.Join(old.ledger("b").Estate().LeftBehind(), " ") }
	assert.Regexp(t, `numbered log, of which it has nothing: a/\w+/slow\.`, left())
	old.settleOnB(quick)
	assert.NotContains(t, left(), "numbered log")

	w := newCutWorld(t, nil)
	w.foundOn("a", lagging)
	w.foundOn("b", old.exportOf("b"))
	w.run()
	w.submit(w.call("slow", "a", "call b [ put again 1 ]"), w.call("new", "a", "call b [ put other 1 ]"))
	w.run()
	w.expect(map[string]bool{"b": false}, "again")
	w.expect(map[string]bool{"b": true}, "other")
	require.Len(t, w.splits(), 1)
}
