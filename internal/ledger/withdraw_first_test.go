package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// busyOffice has more of alice's calls waiting on ledger a than many blocks can run.
func busyOffice(t *testing.T) office {
	w := newOffice(t, "")
	w.add("a", "alice/clerk", teller())
	var calls []*wire.Call
	for n := range 100 {
		calls = append(calls, w.call(fmt.Sprint("interest", n), "a", "spend 300000"))
	}
	w.submit(calls...)
	require.Greater(t, w.ledger("a").Inspect().Queued, uint32(50))
	return w
}

func (w office) withdrawals(signer string, count int) (queries [][]byte) {
	for n := range count {
		draft := w.joint(fmt.Sprintf("draft%d-%d", len(signer), n), "put k 1")
		queries = append(queries, w.signed("a", signer, &wire.Query{Inbox: withdrawing(draft)}))
	}
	return queries
}

func TestAWithdrawalDoesNotWaitBehindItsMembersCalls(t *testing.T) {
	w := busyOffice(t)
	draft := w.joint("sale", "put k 1")
	draft.Signers = []string{"bob", "alice"}
	require.Len(t, w.answers("a", w.signed("a", "alice", &wire.Query{Inbox: withdrawing(draft)})), 1)
	w.submit(draft)
	w.drain(w.ledger("a"), &wire.Payload{})
	w.wantEnding("sale", "sale#1 rejected withdrawn")
}

func TestADelegatesWithdrawalsAreBoundedAndLeaveRoomForItsMembers(t *testing.T) {
	w := busyOffice(t)
	flood := w.withdrawals("alice/clerk", 2*limits.PromptWithdrawals)
	require.Len(t, w.answers("a", append(flood, w.withdrawals("alice", 1)...)...), limits.PromptWithdrawals+1)
}
