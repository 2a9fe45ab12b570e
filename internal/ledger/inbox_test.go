package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// joint is a call on a that alice submits and bob signs too.
func (w *world) joint(id, script string) *wire.Call {
	call := w.fresh(id, "a", script)
	call.Version, call.Consortium, call.Signers = limits.Version, testbed.Consortium, []string{"alice", "bob"}
	return call
}

func (w *world) inboxQuery(member string, action *wire.InboxQuery) []byte {
	nonce := fmt.Append(nil, len(w.executed))
	return testbed.SignQuery(&wire.Query{Ledger: "a", Signer: member, Nonce: nonce, ExpiresMs: w.nowMs + 600_000, Inbox: action})
}

// answerTo orders a query on a, and returns its answer, or nil if it got none.
func (w *world) answerTo(query []byte) *wire.Answer {
	for payload := (&wire.Payload{Queries: [][]byte{query}}); ; payload = (&wire.Payload{}) {
		result := w.block(w.ledger("a"), payload)
		for _, leaf := range result.Leaves {
			if answer := leaf.GetAnswer(); answer != nil {
				return answer
			}
		}
		if result.View.WakeAtMs != result.View.TimeMs {
			return nil
		}
	}
}

func sending(call *wire.Call, signers ...string) *wire.InboxQuery {
	shared := &wire.SharedDraft{Call: testbed.Encode(call)}
	for i, name := range call.Signers {
		signature := &wire.Signature{}
		if slices.Contains(signers, name) {
			signature = must(identity.Sign(testbed.KeyOf(name), request.SignerDigest(request.CallDigest(shared.Call), i, 1)))
		}
		shared.Signatures, shared.Rehearsal = append(shared.Signatures, signature), append(shared.Rehearsal, &wire.Signature{})
	}
	return &wire.InboxQuery{Action: &wire.InboxQuery_Send{Send: shared}}
}

func withdrawing(call *wire.Call) *wire.InboxQuery {
	return &wire.InboxQuery{Action: &wire.InboxQuery_Withdraw{Withdraw: testbed.Encode(call)}}
}

// does has a member use its inbox, and wants the answer to begin with some words.
func (w *world) does(member string, action *wire.InboxQuery, want string) {
	w.t.Helper()
	got := "nothing"
	if answer := w.answerTo(w.inboxQuery(member, action)); answer.GetFault() != nil {
		got = describeFault(answer.Fault)
	} else if answer != nil {
		got = describe(answer.Outcomes[0])
	}
	if !strings.HasPrefix(got, want) {
		w.t.Fatalf("%s is told %q, want %q", member, got, want)
	}
}

// inbox gives a line for each draft, in order.
func (w *world) inbox(member string, ended bool) (lines []string) {
	for listing := (&wire.InboxListing{Ended: ended}); ; {
		answer := w.answerTo(w.inboxQuery(member, &wire.InboxQuery{Action: &wire.InboxQuery_List{List: listing}}))
		for i, shared := range answer.Inbox.Drafts {
			signed := len(slices.DeleteFunc(slices.Clone(shared.Signatures), func(s *wire.Signature) bool { return s.SizeVT() == 0 }))
			outcome := answer.Outcomes[i]
			lines = append(lines, fmt.Sprintf("%s from %s, %d signed, %v", outcome.Id, shared.Sender, signed, outcome.Status))
		}
		if listing.Cursor = answer.Inbox.Cursor; listing.Cursor == "" {
			return slices.Sorted(slices.Values(lines))
		}
	}
}

func (w *world) wantInbox(member string, ended bool, want ...string) {
	w.t.Helper()
	if got := w.inbox(member, ended); !slices.Equal(got, want) {
		w.t.Fatalf("the inbox of %s has %q, want %q", member, got, want)
	}
}

func TestADraftGathersSignaturesAndLeavesTheInboxWhenItEnds(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	w.restarts = true
	call := w.joint("t", "add f 1")
	first := w.inboxQuery("bob", sending(call, "bob"))
	w.answerTo(first)
	w.wantInbox("alice", false, "t from bob, 1 signed, STATUS_UNKNOWN")
	w.does("alice", sending(call, "alice"), "t#0 unknown")
	w.answerTo(first)
	w.wantInbox("bob", false, "t from bob, 2 signed, STATUS_UNKNOWN")
	w.wantInbox("mallory", true)
	w.wantInbox(testbed.Auditor, true)
	w.submit(call)
	w.wantInbox("alice", false)
	w.wantInbox("alice", true, "t from bob, 2 signed, STATUS_COMMITTED")
	w.nowMs = call.ExpiresMs + 1
	w.wantInbox("alice", true)
	w.does("bob", sending(call, "bob"), "expired")
	for key := range w.ledger("a").Store {
		if strings.HasPrefix(key, "#f/") || strings.HasPrefix(key, "#g/") {
			t.Errorf("%s is left behind", key)
		}
	}
}

func TestABadDraftChangesNothing(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	changed := func(change func(*wire.Call)) *wire.InboxQuery {
		call := w.joint("t", "add f 1")
		change(call)
		return sending(call, "alice")
	}
	w.does("mallory", changed(func(*wire.Call) {}), "nothing")
	w.does("mallory", withdrawing(w.joint("t", "add f 1")), "nothing")
	w.does("alice", changed(func(c *wire.Call) { c.Method = "b/s.run" }), "nothing")
	w.does("alice", changed(func(c *wire.Call) { c.DryRun = true }), "nothing")
	w.does("alice", changed(func(c *wire.Call) { c.Consortium = make([]byte, 32) }), "nothing")
	w.does("alice", changed(func(c *wire.Call) { c.Signers[1] = "nobody" }), "unauthorized")
	w.does("alice", changed(func(c *wire.Call) { c.ExpiresMs += 2 * limits.LifetimeMs }), "deadline")
	w.does("alice", &wire.InboxQuery{}, "nothing")
	w.does("alice", &wire.InboxQuery{Action: &wire.InboxQuery_Withdraw{}}, "nothing")
	for want, spoil := range map[string]func(*wire.SharedDraft){
		"nothing": func(s *wire.SharedDraft) { s.Rehearsal = nil },
		"unauthorized at a: the signature of bob":   func(s *wire.SharedDraft) { s.Signatures[1] = s.Signatures[0] },
		"unauthorized at a: the signature of alice": func(s *wire.SharedDraft) { s.Rehearsal[0] = s.Signatures[0] },
	} {
		action := changed(func(*wire.Call) {})
		spoil(action.GetSend())
		w.does("alice", action, want)
	}
	w.wantInbox("bob", true)
}

func TestAWithdrawalBarsADraftAtAnyStageBeforeItCommits(t *testing.T) {
	stages := map[string]func(*world, *wire.Call){
		"unsent":  func(*world, *wire.Call) {},
		"sent":    func(w *world, call *wire.Call) { w.does("alice", sending(call, "alice", "bob"), "t#0 unknown") },
		"running": func(w *world, call *wire.Call) { w.submit(call); w.deliver(w.ledger("a"), w.ledger("b")) },
		"refused": func(w *world, call *wire.Call) {
			w.cut["a>b"] = true
			w.submit(call)
			w.pass(12_000)
			w.cut["a>b"] = false
			w.pass(2000)
		},
	}
	for name, reach := range stages {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "b f 0", nil)
			w.restarts = true
			call := w.joint("t", "call b [ add f 1 ]")
			reach(w, call)
			w.does("bob", withdrawing(call), "t#")
			w.wantInbox("alice", false)
			w.pass(1000)
			later := proto.CloneOf(call)
			later.ExpiresMs += 1000
			for attempt, each := range []*wire.Call{call, call, later} {
				w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(each, uint32(attempt+1))}})
				w.pass(500)
			}
			const want = "rejected withdrawn at a: bob has withdrawn"
			again := w.answerTo(w.inboxQuery("alice", withdrawing(call))).Outcomes[0]
			if !strings.Contains(describe(w.outcomes["t"]), want) || !strings.Contains(describe(again), want) {
				t.Errorf("an attempt gets %s, and another withdrawal %s", describe(w.outcomes["t"]), describe(again))
			}
			if w.balance("b", "f") != 0 || len(w.holds()) > 0 {
				t.Errorf("the balance is %d, with holds %v", w.balance("b", "f"), w.holds())
			}
		})
	}
}

func TestAWithdrawalThatComesLateGetsTheOutcomeThatStands(t *testing.T) {
	w := newWorld(t, "a f 0", &wire.Limits{IdRetentionMs: 60_000})
	paid, failed, dated := w.joint("paid", "add f 1"), w.joint("failed", "add f -5"), w.joint("", "add f 1")
	dated.Id = fmt.Sprintf("%08x-%04x-7000-8000-000000000000", w.nowMs>>16, w.nowMs&0xffff)
	w.submit(paid, failed, dated)
	w.does("bob", withdrawing(dated), dated.Id+"#1 committed")
	for range 2 {
		w.does("bob", withdrawing(paid), "paid#1 committed")
		w.does("bob", withdrawing(failed), "failed#1 rejected")
		for range 3000 { // The ids grow old.
			w.nowMs += 1000
			w.block(w.ledger("a"), &wire.Payload{})
		}
	}
	w.does("bob", withdrawing(dated), dated.Id+"#0 too_old")
}

func TestAMadeUpDraftNeitherUsesUpNorRevealsAnothersID(t *testing.T) {
	w := newWorld(t, "a f 0\nb f 0", nil)
	w.submit(w.joint("used", "add f 1"), w.joint("busy", "call b [ add f 1 ]"))
	var told []string
	for _, id := range []string{"used", "busy", "free"} {
		madeUp := w.joint(id, "add f 1")
		madeUp.Signers[1] = "mallory"
		for _, action := range []*wire.InboxQuery{sending(madeUp), withdrawing(madeUp)} {
			outcome := proto.CloneOf(w.answerTo(w.inboxQuery("mallory", action)).Outcomes[0])
			outcome.Id, outcome.Height = "", min(outcome.Height, 1)
			told = append(told, string(testbed.Encode(outcome)))
		}
	}
	if !slices.Equal(told[:2], told[2:4]) || !slices.Equal(told[:2], told[4:]) {
		t.Errorf("mallory can tell the ids apart: %q", told)
	}
	w.submit(w.joint("free", "add f 1"))
	w.settle()
	w.wantCommitted("free")
	w.wantCommitted("busy")
}

func TestEachSenderHasAQuotaThatEndedDraftsDoNotUse(t *testing.T) {
	for _, padding := range []int{0, limits.ArgsBytes - 100} {
		w := newWorld(t, "a f 0", nil)
		draft := func(n int) *wire.Call {
			return w.joint(fmt.Sprint("t", 1000+n), "add f 1"+strings.Repeat(" ", padding))
		}
		quota := min(limits.SentDrafts, limits.SentDraftBytes/draft(0).SizeVT())
		for n := range quota {
			w.does("alice", sending(draft(n)), "t")
		}
		w.restarts = true
		w.does("alice", sending(draft(quota)), "over_quota")
		w.does("alice", sending(draft(0), "alice"), "t1000#0 unknown")
		w.does("bob", sending(draft(quota+1)), "t")
		w.does("bob", withdrawing(draft(1)), "t1001#0 rejected")
		w.does("alice", sending(draft(quota)), "t")
		w.does("alice", sending(draft(1)), "t1001#0 rejected")
		w.does("alice", sending(draft(quota+2)), "over_quota")
		if lines := w.inbox("bob", true); len(slices.Compact(lines)) != quota+1 || len(lines) != quota+1 {
			t.Errorf("bob's inbox has %d drafts, want %d", len(lines), quota+1)
		}
	}
}

func TestLookingADraftUpChangesNothingAndShowsOnlyItsOwnOutcome(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	lookUp := func(call *wire.Call) *wire.InboxQuery {
		return &wire.InboxQuery{Action: &wire.InboxQuery_LookUp{LookUp: testbed.Encode(call)}}
	}
	call, other := w.joint("t", "add f 1"), w.joint("t", "add f 2")
	w.upgrade(3)
	w.does("bob", lookUp(call), "nothing")
	w.upgrade(limits.Format)
	w.does("bob", lookUp(call), "t#0 unknown")
	w.wantInbox("bob", true)
	w.submit(call)
	w.wantCommitted("t")
	w.does("bob", lookUp(call), "t#1 committed")
	w.does("carol", lookUp(call), "nothing")
	w.does("bob", lookUp(other), "t#0 unknown")
	w.does("alice", withdrawing(other), "t#0 rejected withdrawn")
	w.does("bob", lookUp(other), "t#0 rejected withdrawn")
}

func TestOnlyFormatThreeHasAnInbox(t *testing.T) {
	w := newWorld(t, "a f 0", nil)
	w.upgrade(2)
	call := w.joint("t", "add f 1")
	w.does("bob", withdrawing(call), "nothing")
	w.submit(call)
	w.wantCommitted("t")
}

func TestWithdrawingRunningCallsFreesTheirLocksInThatBlock(t *testing.T) {
	w := newWorld(t, "a k \"x\"\nb f 0", nil)
	first, second := w.joint("t1", "update k call b [ add f 1 ]"), w.joint("t2", "update k call b [ add f 1 ]")
	w.submit(first, second, w.joint("t3", "update k"))
	both := [][]byte{w.inboxQuery("bob", withdrawing(first)), w.inboxQuery("bob", withdrawing(second))}
	w.block(w.ledger("a"), &wire.Payload{Queries: both})
	w.wantCommitted("t3")
	if w.pass(1000); w.balance("b", "f") != 0 || len(w.holds()) > 0 {
		t.Errorf("the balance is %d, with holds %v", w.balance("b", "f"), w.holds())
	}
}

// countingStore counts the keys that are read.
type countingStore struct {
	testbed.Store
	reads *int
}

func (s countingStore) Get(key string) []byte {
	*s.reads++
	return s.Store.Get(key)
}

func TestDraftsAndWithdrawalsAddNoWorkToOtherDeals(t *testing.T) {
	work := func(drafts int) (reads, steps int) {
		w := newWorld(t, "a f 0", nil)
		w.submit(w.joint("t1000", "add f 1"))
		for n := range drafts {
			call := w.joint(fmt.Sprint("t", 1001+n), "add f 1")
			w.does("alice", sending(call, "alice"), "t")
			w.does("bob", withdrawing(call), "t")
		}
		a := w.ledger("a")
		a.Config.Store = countingStore{a.Store, &reads}
		a.Ledger = must(ledger.Restore(a.Config, a.Save()))
		reads = 0
		w.submit(w.joint("t2000", "add f 1"))
		w.wantCommitted("t2000")
		return reads, w.executed[len(w.executed)-1].result.Steps
	}
	reads, steps := work(0)
	if moreReads, moreSteps := work(100); moreReads != reads || moreSteps != steps {
		t.Errorf("a deal took %d reads and %d steps, and after 100 drafts %d and %d", reads, steps, moreReads, moreSteps)
	}
}

func TestADraftThatAnUpgradeHasOutdatedSaysSoAndLeavesItsIDFree(t *testing.T) {
	w := newWorld(t, "", nil)
	draft := func(id string, version uint32) *wire.Call {
		call := w.joint(id, "version")
		call.ContractVersion = version
		w.does("alice", sending(call, "alice"), id+"#0 unknown")
		return call
	}
	done, old, next := draft("done", 1), draft("t", 1), draft("t", 2)
	draft("ahead", 3)
	w.submit(done)
	w.wantEnding("done", "committed")
	w.activate(2)

	all := &wire.InboxQuery_List{List: &wire.InboxListing{Ended: true}}
	answer := w.answerTo(w.inboxQuery("bob", &wire.InboxQuery{Action: all}))
	for i := range 4 {
		isOld, outcome := slices.Equal(answer.Inbox.Drafts[i].Call, testbed.Encode(old)), answer.Outcomes[i]
		if isOld != (outcome.Status == wire.Status_STATUS_UNKNOWN && outcome.Fault != nil) {
			t.Errorf("a draft is listed with %v", outcome)
		}
	}
	w.does("bob", sending(old, "bob"), "invalid at a: contract s is at version 2")
	w.does("bob", sending(done, "bob"), "done#1 committed")
	w.does("bob", sending(next, "bob"), "t#0 unknown")
	w.submit(next)
	w.wantEnding("t", "committed")

	backedOut := draft("back", 2)
	w.activate(1)
	w.does("bob", sending(backedOut, "bob"), "invalid at a: contract s is at version 1")
}

func TestADraftSaysThatItsIDIsTakenOnlyIfItsSubmitterHasSignedIt(t *testing.T) {
	w := newWorld(t, "", nil)
	signed, madeUp := w.joint("t", "signed"), w.joint("t", "made up")
	w.does("alice", sending(signed, "alice"), "t#0 unknown")
	w.submit(w.fresh("t", "a", "version"))
	w.wantEnding("t", "committed")

	w.does("bob", sending(signed), "id_reused at a")
	w.does("bob", sending(signed, "bob"), "id_reused at a")
	w.does("bob", sending(madeUp, "bob"), "t#0 unknown")
	answer := w.answerTo(w.inboxQuery("bob", &wire.InboxQuery{Action: &wire.InboxQuery_List{List: &wire.InboxListing{}}}))
	for i := range 2 {
		isSigned, outcome := slices.Equal(answer.Inbox.Drafts[i].Call, testbed.Encode(signed)), answer.Outcomes[i]
		if isSigned != (outcome.Fault.GetCode() == request.IDReused) {
			t.Errorf("a draft is listed with %v", outcome)
		}
	}
}
