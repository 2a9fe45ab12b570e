package ledger_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// expectShuffled cuts b back to a state in which it has only voted, so that a must send it the entries of its log again.
func (w cutWorld) expectShuffled(rootsCut *wire.Succession, voted testbed.Checkpoint, decided []string) {
	w.t.Helper()
	require.Equal(w.t, decided, w.entriesOn("b"))
	file := must(w.ledger("b").Cut(voted, ledger.CutTerms{}))
	w.accept(rootsCut, "b")
	w.accept(file, "a", "c", "d")
	w.linger()
	entries := w.entriesOn("b")
	require.Len(w.t, entries, len(decided))
	require.ElementsMatch(w.t, decided, entries)
	var verdict error
	if !slices.Equal(decided, entries) {
		verdict = fmt.Errorf("the log has come back in another order, and begins %v", entries[:5])
	}
	knownbug.Expect(w.t, verdict, "in another order")
}

func TestSettlementsThatACutHasLostComeBackInTheirOrder(t *testing.T) {
	const deals = 12 // Serials are random, so fewer might come back in order by chance.
	w := newCutWorld(t, nil)
	before := w.ledger("a").Checkpoint()
	var serials []uint64
	var decided []string
	for n := range deals {
		w.nowMs++
		id := fmt.Sprint("deal", n)
		w.submit(w.call(id, "a", fmt.Sprintf("start b [ append n %s ] start c [ put %[1]s 1 ]", id)))
		w.hops("ab", "ac")
		holds := w.ledger("c").Holds("s/"+id, "a")
		serials, decided = append(serials, holds[0].Serial), append(decided, id)
	}
	w.hops("ba", "ca")
	var commits []*wire.Proposal
	for i, leaf := range w.executed[len(w.executed)-1].result.Leaves {
		if leaf.GetOutcome() != nil {
			commits = append(commits, commitBy(serials[slices.Index(decided, leaf.GetOutcome().Id)], w.ledger("a").Receipt(i)))
		}
	}
	require.Len(t, commits, deals)
	voted := w.ledger("b").Checkpoint()
	w.cut["a>b"], w.cut["a>c"], w.cut["a>d"] = true, true, true
	w.expelRootEverywhere()
	for _, commit := range commits {
		w.settleOnB(commit)
	}
	file := must(w.ledger("a").Cut(before, ledger.CutTerms{}))
	clear(w.cut)
	w.accept(file, "b", "c", "d")
	w.linger()
	w.expectShuffled(file, voted, decided)
}

// The commits of one block fill several records.
func TestCommitsThatARootHasGotBackFromAPeerReturnToItInTheirOrder(t *testing.T) {
	const deals = 600
	w := newCutWorld(t, nil)
	before := w.ledger("a").Checkpoint()
	var calls [][]byte
	var decided []string
	for n := range deals {
		id := fmt.Sprintf("%s-%d", strings.Repeat("invoice", 8), n)
		calls = append(calls, testbed.SignCall(w.call(id, "a", fmt.Sprintf("call b [ append n %d ]", n)), 1))
		decided = append(decided, strconv.Itoa(n))
	}
	w.block(w.ledger("a"), &wire.Payload{Calls: calls})
	w.flow("a", "b")
	voted := w.ledger("b").Checkpoint()
	w.run()
	file := must(w.ledger("a").Cut(before, ledger.CutTerms{}))
	w.accept(file, "b", "c", "d")
	w.linger()
	w.expectShuffled(file, voted, decided)
}
