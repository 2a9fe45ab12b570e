package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestAPortTakesNoArgumentsOnWhichReadersCouldDiffer(t *testing.T) {
	w := newPortWorld(t)
	require.Empty(t, w.enact("b", opening(&wire.Port{Name: "t", Witnesses: []string{"bob"}, Callers: []string{"a/s"}})))
	for id, args := range map[string]string{
		"twice": `{"n":1,"n":500}`, "escaped": `{"n":1,"\u006e":500}`, "inner": `{"l":[{"n":1,"n":500}]}`, "half": `{"to":"\ud800"}`,
	} {
		w.submit(w.call(id, "a", "call b/t.pay [ "+args+" ]"))
		w.settle()
		require.Equal(t, contract.Invalid, w.outcomes[id].GetFault().GetCode(), id)
	}
}

func TestACallForAnotherVersionIsRefusedAndItsIDCanStillCommit(t *testing.T) {
	w := newWorld(t, "", nil)
	w.activate(2)
	call := w.joint("t", "version")
	call.ContractVersion = 1
	w.submit(call)
	w.wantEnding("t", "refused conflict")
	call.ContractVersion = 2
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
	w.wantEnding("t", "committed")
}

func TestAProgramOfFormat6CanReadAnInboxThatHasAPairedDraft(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "bob/x", paired())
	w.add("a", "bob/y", paired())
	call := w.joint("t", "put k 1")
	list := func(format uint32) *wire.Answer {
		all := &wire.InboxQuery_List{List: &wire.InboxListing{Ended: true}}
		return w.asks("a", "alice", &wire.Query{Format: format, Inbox: &wire.InboxQuery{Action: all}})
	}
	wantReadable := func() {
		t.Helper()
		require.False(t, hasSecond(list(0)))
		require.True(t, hasSecond(list(limits.Format)))
	}
	for _, signer := range []string{"bob/x", "bob/y"} {
		action := sending(call)
		action.GetSend().Signatures[1] = must(identity.Sign(testbed.KeyOf(signer), request.CallDigest(action.GetSend().Call)))
		require.True(t, hasSecond(w.asks("a", signer, &wire.Query{Inbox: action})))
		wantReadable()
		require.Empty(t, list(0).Inbox.Drafts[0].Signatures[1].Signature)
	}
	// A program of format 7 submits what it gets for its own signature.
	require.True(t, hasSecond(w.asks("a", "alice", &wire.Query{Inbox: sending(call, "alice")})))
	w.asks("a", "alice", &wire.Query{Inbox: withdrawing(call)})
	wantReadable()
}

func hasSecond(answer *wire.Answer) bool { return answer.Inbox.Drafts[0].Signatures[1].Second != nil }
