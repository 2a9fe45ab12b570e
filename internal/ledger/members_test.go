package ledger_test

import (
	"crypto"
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var (
	oldKey, newKey = testbed.KeyOf("alice"), testbed.KeyOf("alice's new key")
	bothKeys       = &wire.Member{Name: "alice", PublicKey: newKey, OldKey: oldKey}
	newKeyAlone    = &wire.Member{Name: "alice", PublicKey: newKey}
)

// setMember has each of some ledgers, such as "ab", enact a change to a member.
func (w *world) setMember(ledgers string, member *wire.Member) {
	for _, name := range ledgers {
		w.decree(w.ledger(string(name)), &wire.Proposal{Change: &wire.Proposal_Member{Member: member}})
	}
}

// submitWith submits an attempt of a tree from a through c to b, which bob submits and alice signs with a key.
func (w *world) submitWith(key crypto.Signer, id string, attempt uint32) {
	call := w.joint(id, "call c [ call b [ add f -1 ] ]")
	call.Signers = []string{"bob", "alice"}
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{must(request.SignCall(call, attempt, testbed.KeyOf("bob"), key))}})
}

func (w *world) wantEnding(id, want string) {
	w.t.Helper()
	w.settle()
	got := "nothing"
	if outcome := w.outcomes[id]; outcome != nil {
		got = describe(outcome)
	}
	if !strings.Contains(got, want) {
		w.t.Errorf("%s got %q, want %q", id, got, want)
	}
}

func TestEveryDealCommitsWhileAKeyIsReplacedLedgerByLedger(t *testing.T) {
	for _, order := range []string{"abc", "bca", "cba"} {
		w, deals := newWorld(t, "b f 100", nil), 0
		w.restarts = true
		// Each change falls between a tree's start and its calls to the other ledgers.
		dealAcross := func(key crypto.Signer, ledger rune, member *wire.Member) {
			deals++
			w.submitWith(key, fmt.Sprint(deals), 1)
			w.setMember(string(ledger), member)
			w.wantEnding(fmt.Sprint(deals), "committed")
		}
		for _, ledger := range order {
			dealAcross(oldKey, ledger, bothKeys)
		}
		dealAcross(oldKey, 'd', bothKeys)
		for _, ledger := range order {
			dealAcross(newKey, ledger, newKeyAlone)
		}
		w.submitWith(oldKey, "retired", 1)
		w.wantEnding("retired", "nothing")
	}
}

// No ledger runs a tree under a key that it has not approved, whatever the root accepts. The id is not lost by that.
func TestAKeyThatOneLedgerLacksIsRefusedAndKeepsItsID(t *testing.T) {
	const refusal = "refused conflict at b: signer alice is changing its key, and ledger b does not accept"
	w := newWorld(t, "b f 100", nil)
	w.setMember("ac", bothKeys)
	w.submitWith(newKey, "early", 1)
	w.wantEnding("early", refusal)
	w.setMember("b", bothKeys)
	w.submitWith(newKey, "early", 2)
	w.wantEnding("early", "committed")

	w.setMember("b", newKeyAlone)
	w.submitWith(oldKey, "late", 1)
	w.wantEnding("late", refusal)
	w.submitWith(oldKey, "late", 2)
	w.setMember("a", newKeyAlone)
	w.wantEnding("late", "late#2 "+refusal)
	w.submitWith(newKey, "late", 3)
	w.wantEnding("late", "committed")
	if got := w.ledger("b").State()["s/f"]; got != "98" {
		t.Errorf("two deals have left %s of 100", got)
	}
}

func TestAnOldKeyMustBeOneThatTheMemberHas(t *testing.T) {
	for name, member := range map[string]*wire.Member{
		"a stranger's key": {Name: "alice", PublicKey: oldKey, OldKey: testbed.KeyOf("mallory")},
		"a new member":     {Name: "carol", PublicKey: newKey, OldKey: oldKey},
		"no new key":       {Name: "alice", OldKey: oldKey},
		"one key twice":    {Name: "alice", PublicKey: oldKey, OldKey: oldKey},
	} {
		w := newWorld(t, "", nil)
		w.setMember("a", member)
		members, log := w.ledger("a").View().Members, strings.Join(w.log, "\n")
		if !strings.Contains(log, "the old key of member") || members["alice"].OldKey != nil || members["carol"] != nil {
			t.Errorf("%s: %q", name, w.log)
		}
	}
}

func TestFormatTwoKnowsNoOldKey(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(2)
	if w.setMember("a", bothKeys); len(w.log) > 0 || w.ledger("a").View().Members["alice"].HasKey(newKey) {
		t.Errorf("the decree was read: %q", w.log)
	}
}

func TestADraftOutlivesTheKeyThatSignedIt(t *testing.T) {
	w := newWorld(t, "", nil)
	renewed, forgotten := w.joint("renewed", ""), w.joint("forgotten", "")
	withNewKey := func(call *wire.Call) *wire.InboxQuery {
		action := sending(call)
		digest := request.SignerDigest(request.CallDigest(action.GetSend().Call), 0, 1)
		action.GetSend().Signatures[0] = must(identity.Sign(newKey, digest))
		return action
	}
	w.does("bob", sending(renewed, "alice", "bob"), "renewed#0 unknown")
	w.does("bob", sending(forgotten, "alice", "bob"), "forgotten#0 unknown")
	w.setMember("a", bothKeys)
	w.does("bob", withNewKey(renewed), "renewed#0 unknown")
	w.does("bob", sending(renewed, "alice", "bob"), "renewed#0 unknown") // This must not bring the old signature back.
	w.wantInbox("bob", false, "forgotten from bob, 2 signed, STATUS_UNKNOWN", "renewed from bob, 2 signed, STATUS_UNKNOWN")

	w.setMember("a", newKeyAlone)
	w.wantInbox("bob", false, "forgotten from bob, 1 signed, STATUS_UNKNOWN", "renewed from bob, 2 signed, STATUS_UNKNOWN")
	w.does("bob", withNewKey(forgotten), "forgotten#0 unknown")
	w.wantInbox("bob", false, "forgotten from bob, 2 signed, STATUS_UNKNOWN", "renewed from bob, 2 signed, STATUS_UNKNOWN")
}

func TestOnlyAnAcceptedKeyIsAnswered(t *testing.T) {
	w := newWorld(t, "", nil)
	answered := func(key crypto.Signer) bool {
		query := &wire.Query{
			Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", Signer: "alice",
			Nonce: fmt.Append(nil, len(w.executed)), ExpiresMs: w.nowMs + 1000, Keys: []string{"s/k"},
		}
		return w.answerTo(must(request.SignQuery(query, key))) != nil
	}
	if w.setMember("a", bothKeys); !answered(oldKey) || !answered(newKey) || answered(testbed.KeyOf("bob")) {
		t.Error("during the overlap, the member's two keys are not the ones that are answered")
	}
	if w.setMember("a", newKeyAlone); answered(oldKey) || !answered(newKey) {
		t.Error("after the overlap, the new key is not the only one that is answered")
	}
}
