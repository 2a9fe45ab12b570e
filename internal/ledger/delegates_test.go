package ledger_test

import (
	"fmt"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// office is a world whose members have delegates.
type office struct{ cutWorld }

func newOffice(t *testing.T, state string) office {
	w := office{cutWorld{newWorld(t, state, nil)}}
	w.ledgers, w.restarts = w.ledgers[:4], true
	return w
}

func teller() *wire.Delegate {
	return &wire.Delegate{Methods: []string{"a/s.run"}, ExpiresMs: testbed.StartMs + 3600_000}
}

func paired() *wire.Delegate {
	grant := teller()
	grant.Paired = true
	return grant
}

func reader(prefixes ...string) *wire.Delegate {
	return &wire.Delegate{Reads: prefixes, ExpiresMs: teller().ExpiresMs}
}

func (w office) signed(at, signer string, query *wire.Query) []byte {
	query.Ledger, query.Nonce, query.ExpiresMs = at, fmt.Append(nil, len(w.executed)), w.nowMs+600_000
	return testbed.SignQueryAs(query, signer)
}

func (w office) answers(at string, queries ...[]byte) (answers []*wire.Answer) {
	for _, leaf := range w.block(w.ledger(at), &wire.Payload{Queries: queries}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			answers = append(answers, answer)
		}
	}
	return answers
}

// asks returns the cause "unanswered" for a query that is passed over.
func (w office) asks(at, signer string, query *wire.Query) *wire.Answer {
	return append(w.answers(at, w.signed(at, signer, query)), &wire.Answer{Fault: &wire.Fault{Cause: "unanswered"}})[0]
}

func (w office) change(ledgers, signer string, change *wire.DelegateQuery, want reason.Cause) {
	w.t.Helper()
	for _, at := range ledgers {
		require.EqualValues(w.t, want, w.asks(string(at), signer, &wire.Query{Delegates: change}).Fault.GetCause())
	}
}

func (w office) add(ledgers, delegate string, grant *wire.Delegate) {
	w.t.Helper()
	w.change(ledgers, path.Dir(delegate), testbed.Adding(delegate, grant), "")
}

func (w office) revoke(ledgers, delegate string) {
	w.t.Helper()
	w.change(ledgers, path.Dir(delegate), testbed.Revoking(delegate), "")
}

func (w office) begin(call *wire.Call, attempt uint32, signers ...string) {
	delete(w.outcomes, call.Id)
	call.Cut = w.ledger(call.Method).View().SignedCut
	w.block(w.ledger(call.Method), &wire.Payload{Calls: [][]byte{testbed.SignCallAs(call, attempt, signers...)}})
}

// fate is an outcome's status, cause and actors.
func (w office) fate(id string) string {
	outcome := w.outcomes[id]
	if outcome == nil {
		return "nothing"
	}
	words := []string{strings.TrimPrefix(outcome.Status.String(), "STATUS_"), outcome.Fault.GetCause()}
	for _, actor := range outcome.Actors() {
		require.EqualValues(w.t, testbed.KeyOf(actor.Member+"/"+actor.Name), actor.PublicKey)
		words = append(words, actor.Member+"/"+actor.Name)
	}
	return tidy(words...)
}

func (w office) wantOf(call *wire.Call, attempt uint32, want string, signers ...string) {
	w.t.Helper()
	w.begin(call, attempt, signers...)
	w.run()
	require.Equal(w.t, want, w.fate(call.Id), "signed by %v", signers)
}

// wantCall has a new call of alice's run on a and b.
func (w office) wantCall(signer, want string) {
	w.t.Helper()
	w.wantOf(w.fresh(fmt.Sprint("t", len(w.executed)), "a", "call b [ put k 1 ]"), 1, want, signer)
}

func TestADelegateCallsOnlyItsMethodsUntilItsExpiry(t *testing.T) {
	w := newOffice(t, "")
	w.wantCall("alice/x", "nothing")
	w.add("ab", "alice/x", teller())
	w.add("ab", "bob/x", teller())
	w.wantCall("alice/x", "COMMITTED alice/x")
	w.wantCall("alice", "COMMITTED")
	w.wantCall("bob/x", "nothing")
	w.wantOf(w.fresh("elsewhere", "b", "put k 1"), 1, "nothing", "alice/x")
	for n, method := range []string{"a/s.*", "a/s.ru", "a/st.*", "b/s.*"} {
		name, want := fmt.Sprint("alice/m", n), "nothing"
		if n == 0 {
			want = "COMMITTED " + name
		}
		w.add("ab", name, &wire.Delegate{Methods: []string{method}, ExpiresMs: teller().ExpiresMs})
		w.wantCall(name, want)
	}
	w.change("a", "alice/x", testbed.Adding("alice/y", teller()), "unanswered")
	w.change("a", "alice/x", testbed.Revoking("alice/m0"), "unanswered")
	w.nowMs = teller().ExpiresMs + 1
	w.wantCall("alice/x", "nothing")
}

func TestAChangeOfDelegatesOnlyMovesForward(t *testing.T) {
	w := newOffice(t, "")
	later := teller()
	later.ExpiresMs++
	w.add("a", "alice/x", teller())
	w.add("a", "alice/x", teller())
	w.add("a", "alice/x", later)
	w.change("a", "alice", testbed.Adding("alice/x", teller()), reason.DelegateDiffers)
	later.Reads = []string{"a/"}
	w.change("a", "alice", testbed.Adding("alice/x", later), reason.DelegateDiffers)
	w.change("a", "alice", testbed.Adding("other/x", teller()), reason.DelegateNamed)
	w.revoke("ab", "alice/x")
	w.change("ab", "alice", testbed.Adding("alice/x", teller()), reason.DelegateRevoked)
	w.change("a", "alice", testbed.Adding("other/x", teller()), "")
}

func TestAKeyActsUnderOnlyOneName(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "alice/x", teller())
	w.revoke("a", "alice/x")
	w.change("a", "bob", testbed.Adding("alice/x", teller()), reason.DelegateShared)
	for _, member := range []string{"alice", "bob"} {
		change := testbed.Adding("bob/y", teller())
		change.GetAdd().PublicKey = testbed.KeyOf(member)
		w.change("a", "bob", change, reason.DelegateShared)
	}
}

func TestDelegatesAreCapped(t *testing.T) {
	w := newOffice(t, "")
	w.restarts = false
	var burst [][]byte
	for n := range limits.Delegates {
		w.add("a", fmt.Sprint("alice/", n), teller())
		burst = append(burst, w.signed("a", "bob", &wire.Query{Delegates: testbed.Revoking(fmt.Sprint("bob/", n))}))
	}
	w.change("a", "alice", testbed.Adding("alice/x", teller()), reason.TooManyDelegates)
	made := slices.DeleteFunc(w.answers("a", burst...), func(a *wire.Answer) bool { return a.Fault != nil })
	require.Len(t, made, limits.DelegateChanges)
	w.nowMs = teller().ExpiresMs + 1
	w.change("a", "alice", testbed.Adding("alice/x", teller()), reason.DelegateExpired)
	w.add("a", "alice/x", &wire.Delegate{Reads: []string{"a/"}, ExpiresMs: w.nowMs + 1})
}

func TestAPairedKeyNeedsAnotherThatCoversTheCall(t *testing.T) {
	w := newOffice(t, "")
	w.add("ab", "alice/x", paired())
	w.add("ab", "alice/y", paired())
	w.add("ab", "alice/r", reader("a/"))
	w.add("ab", "alice/old", &wire.Delegate{Methods: teller().Methods, ExpiresMs: w.nowMs + 1})
	for _, signers := range []string{"alice/x", "alice/x+x", "alice/x+r", "alice/r+x", "alice/x+old", "alice/x+stranger"} {
		w.wantCall(signers, "nothing")
	}
	w.wantCall("alice/x+y", "COMMITTED alice/x alice/y")
	call := w.fresh("t", "a", "put k 1")
	signed := new(wire.SignedCall)
	require.NoError(t, signed.UnmarshalVT(testbed.SignCallAs(call, 1, "alice/x+y")))
	signed.Signatures[0].Second.Signature[40]++
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.Encode(signed)}})
	require.Equal(t, "nothing", w.fate("t"))
	call.DryRun = true
	w.wantOf(call, 1, "REHEARSED alice/x", "alice/x")
	w.revoke("b", "alice/y")
	w.wantCall("alice/x+y", "REFUSED delegate_unknown alice/x alice/y")
}

func TestALedgerThatLacksTheKeyRefusesTheTreeAndTheIDIsKept(t *testing.T) {
	w := newOffice(t, "")
	w.add("ab", "alice/x", teller())
	call := w.fresh("t", "a", "call b [ put k 1 call c [ put k 1 ] ]")
	w.wantOf(call, 1, "REFUSED delegate_unknown alice/x", "alice/x")
	w.expect(map[string]bool{"b": false, "c": false}, "k")
	w.add("c", "alice/x", teller())
	w.wantOf(call, 2, "COMMITTED alice/x", "alice/x")
	w.revoke("a", "alice/x")
	w.wantOf(call, 3, "nothing", "alice/x")
	w.wantOf(call, 3, "COMMITTED alice/x", "alice")
}

func TestOnlyTheRootsRevocationStopsATreeThatHasVoted(t *testing.T) {
	for at, want := range map[string]string{"a": "REFUSED delegate_unknown alice/x", "b": "COMMITTED alice/x"} {
		w := newOffice(t, "")
		w.add("ab", "alice/x", teller())
		w.begin(w.fresh("t", "a", "put k 1 forward b [ put k 1 ]"), 1, "alice/x")
		w.flow("a", "b")
		w.revoke(at, "alice/x")
		w.run()
		require.Equal(t, want, w.fate("t"))
		w.expect(map[string]bool{"a": at == "b", "b": at == "b"}, "k")
	}
}

func TestAParticipantCastsNoVoteAfterARevocation(t *testing.T) {
	w := newOffice(t, "")
	w.add("abc", "alice/x", teller())
	w.begin(w.fresh("t", "a", "call b [ call c [ ] put k 1 ]"), 1, "alice/x")
	w.flow("a", "b")
	w.revoke("b", "alice/x")
	w.run()
	require.Equal(t, "REFUSED delegate_unknown alice/x", w.fate("t"))
	w.expect(map[string]bool{"b": false}, "k")
}

func TestOnlyADelegateThatNamesAPortIsItsWitness(t *testing.T) {
	w := newOffice(t, "")
	opening := &wire.Proposal_Port{Port: &wire.Port{Name: "s", Witnesses: []string{"bob"}}}
	require.Empty(t, w.enact("a", &wire.Proposal{Change: opening}))
	w.add("a", "bob/all", &wire.Delegate{Methods: []string{"a/s.*"}, Reads: []string{"a/"}, ExpiresMs: teller().ExpiresMs})
	w.add("a", "bob/connector", &wire.Delegate{Methods: []string{"a/s.witness"}, ExpiresMs: teller().ExpiresMs})
	for _, asked := range []*wire.PortQuery{
		{Port: "s", Action: &wire.PortQuery_Report{Report: &wire.PortReport{Limit: 1}}},
		{Port: "s", Action: &wire.PortQuery_OpenAfter{}},
	} {
		require.EqualValues(t, reason.NotAWitness, w.asks("a", "bob/all", &wire.Query{Port: asked}).Fault.GetCause())
		answer := w.asks("a", "bob/connector", &wire.Query{Port: asked})
		key, _ := request.SplitAnswerName(answer.Digest)
		require.NotNil(t, answer.Port.GetStatus())
		require.EqualValues(t, testbed.KeyOf("bob/connector"), key)
	}
}

func TestADelegatesTreeNeverReachesFormatSix(t *testing.T) {
	w := newOffice(t, "")
	w.upgrade(6)
	w.change("a", "alice", testbed.Adding("alice/x", teller()), "unanswered")
	require.NoError(t, w.ledger("a").Upgrade(w.nowMs))
	w.add("a", "alice/x", teller())
	w.wantCall("alice/x", "REFUSED no_delegates alice/x")
	require.NotContains(t, w.log, "a>b call")
	require.NoError(t, w.ledger("b").Upgrade(w.nowMs))
	w.add("b", "alice/x", teller())
	w.run()
	w.wantCall("alice/x", "COMMITTED alice/x")
}

func (w office) setAlice(key, old []byte) {
	for _, at := range []string{"a", "b"} {
		member := &wire.Member{Name: "alice", PublicKey: key, OldKey: old}
		require.Empty(w.t, w.enact(at, &wire.Proposal{Change: &wire.Proposal_Member{Member: member}}))
	}
}

func TestDelegatesEndWithTheKeyThatGrantedThem(t *testing.T) {
	w, first, next := newOffice(t, ""), testbed.KeyOf("alice"), testbed.KeyOf("alice/own")
	w.add("ab", "alice/x", teller())
	w.setAlice(nil, nil)
	w.setAlice(first, nil)
	w.wantCall("alice/x", "nothing")

	w.add("ab", "alice/x", teller())
	w.add("ab", "alice/y", teller())
	w.setAlice(next, first)
	w.change("ab", "alice/own", testbed.Adding("alice/y", teller()), "")
	w.add("ab", "alice/y", teller()) // A replay under the old key.
	w.wantCall("alice/x", "COMMITTED alice/x")
	w.setAlice(next, nil)
	w.wantCall("alice/x", "nothing")
	w.wantCall("alice/y", "COMMITTED alice/y")
}

func TestACutBringsNoRevokedKeyBack(t *testing.T) {
	w := newOffice(t, "")
	for _, name := range []string{"alice/x", "alice/y"} {
		w.add("ab", name, teller())
	}
	kept, revocation := w.ledger("a").Checkpoint(), w.signed("a", "alice", &wire.Query{Delegates: testbed.Revoking("alice/x")})
	w.answers("a", revocation)
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.change("a", "alice", testbed.Adding("alice/x", teller()), reason.DelegateStale)
	w.wantCall("alice/x", "nothing")
	w.wantCall("alice/y", "nothing")
	renewed := teller()
	renewed.Branch = wire.BranchOf(w.ledger("a").View().CutDigest)
	w.add("a", "alice/y", renewed)
	w.wantCall("alice/y", "COMMITTED alice/y")
	w.answers("a", revocation)
	w.change("a", "alice", testbed.Adding("alice/x", renewed), reason.DelegateRevoked)
}

func TestADelegateReadsOnlyWhatBothItAndItsMemberMay(t *testing.T) {
	w := newOffice(t, "a f1 5\na g1 6\na secret 7")
	w.add("a", "auditor/r", reader("a/s/f", "b/s/"))
	w.add("a", "mallory/r", reader("a/"))
	values := w.asks("a", "auditor/r", &wire.Query{Keys: []string{"s/f1", "s/g1"}}).Values
	require.Equal(t, "5", string(values[0].Json))
	require.Empty(t, values[1].Json)
	require.EqualValues(t, reason.OutOfScope, values[1].Fault.Cause)
	values = w.asks("a", "mallory/r", &wire.Query{Keys: []string{"s/secret"}}).Values
	require.EqualValues(t, reason.ReadBarred, values[0].Fault.GetCause())
	require.Len(t, w.asks("a", "auditor/r", &wire.Query{List: &wire.ListQuery{Prefix: "s/f"}}).Page.Entries, 1)
	require.EqualValues(t, 5, w.asks("a", "auditor/r", &wire.Query{Head: "s/f1"}).Head.Balance)
	w.submit(w.fresh("t", "a", "put k 1"))
	status := &wire.Query{Calls: []*wire.CallRef{{Submitter: "alice", Id: "t"}}}
	for _, query := range []*wire.Query{{List: &wire.ListQuery{Prefix: "s/"}}, {List: &wire.ListQuery{}}, {Head: "s/g1"}, status} {
		require.EqualValues(t, reason.OutOfScope, w.asks("a", "auditor/r", query).Fault.GetCause())
	}
	w.add("a", "alice/x", teller())
	w.add("a", "alice/r", reader("a/s/"))
	for _, signer := range []string{"alice/x", "alice/r"} {
		require.Equal(t, wire.Status_STATUS_COMMITTED, w.asks("a", signer, status).Outcomes[0].Status)
	}
	list := &wire.Query{Delegates: &wire.DelegateQuery{Action: &wire.DelegateQuery_List{List: true}}}
	require.Len(t, w.asks("a", "alice/x", list).Delegates.Delegates, 1)
	require.Len(t, w.asks("a", "alice", list).Delegates.Delegates, 2)

	w.add("a", "alice/other", &wire.Delegate{Methods: []string{"a/s.other"}, ExpiresMs: teller().ExpiresMs})
	clash := w.fresh("t", "a", "")
	clash.Method = "a/s.other"
	w.wantOf(clash, 1, "REJECTED id_reused", "alice/other")
	require.Nil(t, w.outcomes["t"].Standing)
}

func TestADelegatesAnswerCannotPassForItsMembers(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "alice/r", reader("a/s/f"))
	for _, query := range []*wire.Query{{}, {Inbox: &wire.InboxQuery{Action: &wire.InboxQuery_List{List: &wire.InboxListing{}}}}} {
		answers := w.answers("a", w.signed("a", "alice", query), w.signed("a", "alice/r", query))
		require.Equal(t, slices.Concat([]byte(testbed.KeyOf("alice/r")), answers[0].Digest), answers[1].Digest)
	}
}

func TestADelegatesDryRunLearnsNothingOutsideItsPrefixes(t *testing.T) {
	w := newOffice(t, "a f 5\nb f 5")
	wide := teller()
	wide.Reads = []string{"a/", "b/s/f"}
	w.add("ab", "auditor/x", teller())
	w.add("ab", "auditor/wide", wide)
	for n, c := range []struct {
		signer, script, want string
		shown                bool
	}{
		{"auditor/x", "call b [ add f -9 ]", "REHEARSED auditor/x{[b] []}", false},
		{"auditor/wide", "call b [ add f -9 ]", "REJECTED", false},
		{"auditor/x", "put k 1", "REHEARSED", false}, {"auditor/wide", "put k 1", "REHEARSED", true},
	} {
		call := w.fresh(fmt.Sprint(n), "a", c.script)
		call.DryRun, call.Signers = true, []string{testbed.Auditor}
		w.begin(call, 1, c.signer)
		w.run()
		require.Contains(t, w.fate(call.Id)+w.unjudged(call.Id), c.want)
		require.Equal(t, c.shown, strings.Contains(string(w.outcomes[call.Id].Trace), "a/s/k"))
	}
}

func TestPairedDelegatesCosignThroughTheInbox(t *testing.T) {
	w := newOffice(t, "")
	for _, name := range []string{"bob/x", "bob/y", "bob/z"} {
		w.add("a", name, paired())
	}
	w.add("a", "bob/r", reader("a/s/f"))
	call := w.joint("t", "put k 1")
	send := func(signer string) *wire.Query {
		action := sending(call)
		action.GetSend().Signatures[1] = must(identity.Sign(testbed.KeyOf(signer), request.CallDigest(action.GetSend().Call)))
		return &wire.Query{Inbox: action}
	}
	list := &wire.Query{Format: limits.Format, Inbox: &wire.InboxQuery{Action: &wire.InboxQuery_List{List: &wire.InboxListing{}}}}
	want := func(first, second []byte) {
		t.Helper()
		kept := w.asks("a", "alice", list).Inbox.Drafts[0].Signatures[1]
		require.Equal(t, [][]byte{first, second}, [][]byte{kept.PublicKey, kept.Second.PublicKey})
	}
	require.EqualValues(t, reason.DraftSignature, w.asks("a", "alice", send("bob/r")).Fault.GetCause())
	for range 2 {
		require.Nil(t, w.asks("a", "bob/x", send("bob/x")).Fault)
		want(testbed.KeyOf("bob/x"), nil)
	}
	for _, signer := range []string{"bob/y", "bob/x", "bob/z"} {
		w.asks("a", signer, send(signer))
		want(testbed.KeyOf("bob/y"), testbed.KeyOf("bob/x"))
	}
	w.revoke("a", "bob/y")
	want(testbed.KeyOf("bob/x"), nil)
	w.wantOf(call, 1, "nothing", "alice", "bob/y+x")
	require.Empty(t, w.asks("a", "bob/r", list).Inbox.Drafts)
	w.asks("a", "alice", send("bob/r"))
	want(testbed.KeyOf("bob/x"), nil)
	lookUp := &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: testbed.Encode(call)}}
	for _, query := range []*wire.Query{send("bob/r"), {Inbox: withdrawing(call)}, {Inbox: lookUp}} {
		require.EqualValues(t, reason.OutOfScope, w.asks("a", "bob/r", query).Fault.GetCause())
	}
	require.Equal(t, []string{"bob/x"}, w.asks("a", "bob/x", &wire.Query{Inbox: withdrawing(call)}).Outcomes[0].Fault.Details)
	w.wantOf(w.joint("u", "put k 1"), 1, "COMMITTED bob/z bob/x", "alice", "bob/z+x")
}

func TestADraftKeepsItsMakerWhoeverApprovesIt(t *testing.T) {
	for _, approvers := range [][]string{{"bob/sue"}, {"bob"}, {"bob/y", "bob/sue", "bob"}} {
		w := newOffice(t, "")
		w.add("a", "bob/x", paired())
		w.add("a", "bob/y", paired())
		w.add("a", "bob/sue", teller())
		call := w.joint("t", "put k 1")
		var kept *wire.SharedDraft
		// The second round is a leader that orders the same signatures again.
		for _, signer := range slices.Repeat(append([]string{"bob/x"}, approvers...), 2) {
			action := sending(call, "alice")
			action.GetSend().Signatures[1] = must(identity.Sign(testbed.KeyOf(signer), request.CallDigest(action.GetSend().Call)))
			kept = w.asks("a", signer, &wire.Query{Inbox: action}).Inbox.Drafts[0]
		}
		last := approvers[len(approvers)-1]
		require.EqualValues(t, testbed.KeyOf(last), kept.Signatures[1].PublicKey)
		signed := testbed.Encode(&wire.SignedCall{Call: kept.Call, Attempt: 1, Signatures: kept.Signatures})
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{signed}})
		require.Equal(t, map[string]string{"bob/sue": "COMMITTED bob/sue bob/x", "bob": "COMMITTED bob/x"}[last], w.fate("t"))
	}
}

func TestADraftThatIsSentWithACountersignatureKeepsBothKeys(t *testing.T) {
	w := newOffice(t, "")
	w.add("a", "bob/x", teller())
	w.add("a", "bob/sue", teller())
	action := sending(w.joint("t", "put k 1"))
	sent := action.GetSend()
	sent.Signatures[1] = must(identity.Sign(testbed.KeyOf("bob/sue"), request.CallDigest(sent.Call)))
	sent.Signatures[1].Second = must(identity.Sign(testbed.KeyOf("bob/x"), request.CallDigest(sent.Call))).AsSecond()
	kept := w.asks("a", "bob/sue", &wire.Query{Inbox: action}).Inbox.Drafts[0].Signatures[1]
	require.Equal(t, testbed.Encode(sent.Signatures[1]), testbed.Encode(kept))
}
