package ledger_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// refusalOf is what a validator says of a new proposal, before that comes into any block.
func refusalOf(l *testbed.Ledger, proposal *wire.Proposal) string {
	if err := l.View().CheckTaken(must(request.ParseDecree(testbed.Consortium, l.Decree(proposal)))); err != nil {
		return err.Error()
	}
	return ""
}

func TestAnOldFormatTakesOnlyTheProposalsThatItGetsRight(t *testing.T) {
	b := newCutWorld(t, nil).ledger("b")
	file := must(b.Cut(b.Checkpoint(), ledger.CutTerms{}))
	raw := &wire.RawIds{Prefixes: []string{"secret"}}
	among := &wire.Changes{Parts: []*wire.Proposal{reconciled("c"), testbed.Acceptance(file)}}
	for name, c := range map[string]struct {
		proposal  *wire.Proposal
		takenFrom uint32
	}{
		"a switch":            {testbed.UpgradeProposal(), 4},
		"an expulsion":        {expulsion("b"), 6},
		"a cut":               {testbed.Acceptance(file), 7},
		"a cut among changes": {&wire.Proposal{Change: &wire.Proposal_Changes{Changes: among}}, 7},
		"raw ids":             {&wire.Proposal{Change: &wire.Proposal_Activation{Activation: &wire.Activation{RawIds: raw}}}, 7},
		"a fence":             {fence("b", 1), 7},
		"a guess":             {settlement(&wire.Settlement{Root: "b", Serial: 1, Guess: true}), 7},
	} {
		for format := uint32(limits.SharedFormat); format <= limits.Format; format++ {
			w := newWorld(t, "", nil)
			w.runIn(format)
			decree := &request.Decree{Proposal: c.proposal}
			if err := w.ledger("a").View().CheckTaken(decree); (err == nil) != (format >= c.takenFrom) {
				t.Errorf("in format %d, %s gets %v", format, name, err)
			}
		}
	}
}

func TestAProposalThatAnEarlierReleaseEnactedIsStillAnswered(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	a := w.ledger("a")
	decree := a.Decree(expulsion("b"))
	w.block(a, &wire.Payload{Decrees: [][]byte{decree}})
	if err := a.View().CheckTaken(must(request.ParseDecree(testbed.Consortium, decree))); err != nil {
		t.Error(err)
	}
}

func TestNoCallGoesToOrComesFromALedgerThatMustSwitch(t *testing.T) {
	for _, format := range []uint32{4, 5} {
		w := cutWorld{newWorld(t, "", nil)}
		w.runIn(format)
		w.ledgers = w.ledgers[:4]
		w.switchFormat("a")
		w.switchToFormatSix("b")
		for id, c := range map[string]struct{ root, script string }{
			"to":        {"a", "call c [ put k 1 ]"},
			"from":      {"c", "call a [ put k 1 ]"},
			"by-way-of": {"b", "call c [ call a [ put k 1 ] ]"},
			"rooted-at": {"c", "call b [ call a [ put k 1 ] ]"},
		} {
			w.submit(w.fresh(id, c.root, c.script))
			w.wantEnding(id, "refused unavailable")
		}
		w.wantEnding("to", "ledger c is in an old format")
		w.expect(map[string]bool{"a": false, "c": false}, "k")

		w.submit(w.fresh("six", "a", "call b [ call a [ put six 1 ] ]"))
		w.wantEnding("six", "committed")
		w.switchFormat("c")
		w.submit(w.fresh("after", "a", "call c [ call a [ put k 1 ] ]"))
		w.wantEnding("after", "committed")
	}
}

func TestATreeThatHasVotedOnAnOldLedgerCommitsThoughItsRootSwitches(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	w.submit(w.call("sale", "a", "put k 1 call c [ put k 1 ]"))
	w.hops("ac")
	w.switchFormat("a")
	w.expect(map[string]bool{"a": true, "c": true}, "k")
}

// Had c accepted in format 5, it would have kept the commit that its fence held up, and denied it to b all the same.
func TestAHolderInFormatFiveAcceptsNoCutUntilItHasSwitched(t *testing.T) {
	w := newCutWorldOfFormatFive(t, nil)
	undecided, _ := w.holdSaleAtC()
	file := must(w.ledger("a").Cut(undecided, ledger.CutTerms{}))
	if said := refusalOf(w.ledger("c"), testbed.Acceptance(file)); !strings.Contains(said, "enact `propose format`") {
		t.Fatalf("c says %q of the cut", said)
	}
	for _, name := range []string{"b", "c", "d"} {
		must(0, w.ledger(name).Upgrade(w.nowMs))
	}
	clear(w.cut)
	w.accept(file, "b", "c", "d")
	w.linger()
	_, atB := w.ledger("b").State()["s/k"]
	if _, atC := w.ledger("c").State()["s/k"]; !atC || !atB && len(w.ledger("b").Holds("", "a")) == 0 {
		t.Errorf("c has applied the sale: %t, and b has: %t, or holds %v", atC, atB, w.holds())
	}
}

func TestNoIDThatCouldProbeAHiddenKeyIsTakenInFormatSix(t *testing.T) {
	w := cutWorld{newWorld(t, "a secret/1 {}", nil)}
	for _, format := range []uint32{2, 3, 6} {
		w.runIn(format)
	}
	a := w.ledger("a")
	require.False(t, a.View().HoldsCallsBack())
	w.activateWith(1, &wire.RawIds{Prefixes: []string{"secret"}})
	delivered := func(id string) *wire.Delivery {
		w.submit(w.call(id, "b", "call a [ put k 1 ]"))
		return a.Undelivered([]*testbed.Ledger{w.ledger("b")})[0]
	}
	require.NoError(t, a.View().CheckRuns("secret-1"))
	require.False(t, a.View().HoldsBack(delivered("secret-1"), testbed.Consortium))
	for _, id := range []string{"secret/1", "secret/2"} {
		require.ErrorContains(t, a.View().CheckRuns(id), "propose format")
		require.True(t, a.View().HoldsBack(delivered(id), testbed.Consortium))
	}
	w.switchFormat("a")
	require.False(t, a.View().HoldsCallsBack())
}
