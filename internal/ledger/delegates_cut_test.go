package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// renewal is a teller's grant under the latest cut of ledger a.
func (w office) renewal() *wire.Delegate {
	grant := teller()
	grant.Branch = wire.BranchOf(w.ledger("a").View().CutDigest)
	return grant
}

func TestDelegatesAreInTheInventoryAndNoneIsRenewedBeforeItIsConfirmed(t *testing.T) {
	w := newOffice(t, "")
	w.add("ab", "alice/x", teller())
	a := w.ledger("a")
	w.acceptOnly(must(a.Cut(a.Checkpoint(), ledger.CutTerms{})), "b", "c", "d")
	w.wantGrant("a", "delegate alice/x, of key", true)
	w.wantGrant("a", "once its member has renewed it", true)
	w.change("a", "alice", testbed.Adding("alice/x", w.renewal()), "unanswered")
	withdrawal := &wire.Query{Inbox: withdrawing(w.joint("t", "put k 1"))}
	require.EqualValues(t, "unanswered", w.asks("a", "alice/x", withdrawal).Fault.GetCause())

	w.run()
	w.wantCall("alice/x", "nothing")
	w.add("a", "alice/x", w.renewal())
	w.wantCall("alice/x", "COMMITTED alice/x")
}

func TestARenewalCountsUnderNoRivalOrLaterCut(t *testing.T) {
	w := newOffice(t, "")
	w.add("ab", "alice/x", teller())
	var kept []testbed.Checkpoint
	for _, l := range w.ledgers {
		kept = append(kept, l.Checkpoint())
	}
	a := w.ledger("a")
	w.accept(must(a.Cut(kept[0], ledger.CutTerms{})), "b", "c", "d")
	renewal := w.signed("a", "alice", &wire.Query{Delegates: testbed.Adding("alice/x", w.renewal())})
	require.Nil(t, w.answers("a", renewal)[0].Fault)

	for i, l := range w.ledgers {
		must(0, l.Restart(kept[i]))
	}
	for range 2 {
		w.accept(must(a.Cut(a.Checkpoint(), ledger.CutTerms{Nonce: [32]byte{1}})), "b", "c", "d")
		require.EqualValues(t, reason.DelegateStale, w.answers("a", renewal)[0].Fault.GetCause())
		w.wantCall("alice/x", "nothing")
	}
}

func TestAKeyThatADepositBarsEndsItsDelegates(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "bob/x", teller())
	a := w.ledger("a")
	kept := a.Checkpoint()
	w.enactAtA(bobsKey("other"))
	w.acceptOnly(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.wantGrant("a", "delegate bob/x", false)
	w.enactAtA(bobsKey("bob"))
	require.Empty(t, a.View().Delegates)
}

func TestARevocationIsShownToPeers(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "alice/x", teller())
	w.beat(5)
	require.Equal(t, "b:1 c:1", w.sentBy("a", func() { w.revoke("a", "alice/x") }))
}
