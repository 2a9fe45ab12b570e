package ledger_test

import (
	"maps"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/contract"
	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func TestATreeSeesItsIDOneWayAcrossTheUpgradeToFormat3(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.upgrade(2)
	w.submit(w.call("old/1", "a", "claim call b [ ] claim"))
	w.upgrade(3)
	w.submit(w.call("new/1", "a", "claim call b [ ] claim"))
	w.settle()
	w.wantCommitted("old/1", "new/1")
	if state := w.ledger("a").State(); len(state) != 2 || state["s/old/1"] == "" || state["s/new%2F1"] == "" {
		t.Errorf("the state is %v", state)
	}
}

// runIn has every ledger run for a while in a format.
func (w *world) runIn(format uint32) {
	w.upgrade(format)
	for range 3 {
		w.nowMs += 100
		for _, l := range w.ledgers {
			w.block(l, &wire.Payload{})
		}
	}
}

// runAs has a member run a script on a, and wants some words in the outcome.
func (w *world) runAs(member, id, script, want string) {
	w.t.Helper()
	call := w.fresh(id, "a", script)
	call.Signers = []string{member}
	delete(w.outcomes, id)
	w.submit(call)
	w.wantEnding(id, want)
}

func (w *world) activate(version uint32) { w.activateWith(version, nil) }

// activateWith also says where the contract has raw ids.
func (w *world) activateWith(version uint32, raw *wire.RawIds) {
	activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: version}, RawIds: raw}
	w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
}

func (w *world) wantKeys(ledger string, want ...string) {
	w.t.Helper()
	if got := slices.Sorted(maps.Keys(w.ledger(ledger).State())); !slices.Equal(got, want) {
		w.t.Errorf("%s has the keys %q, want %q", ledger, got, want)
	}
}

func TestAVersionFromFormat2KeepsItsIDs(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.runIn(2)
	w.runAs("alice", "INV/7", "pay", "committed")
	w.submit(w.fresh("flying/1", "a", "claim call b [ claim ]"))
	w.runIn(limits.Format)
	w.runAs("bob", "INV/7", "pay", "duplicate")
	w.runAs("bob", "INV.8", "pay", "committed")
	w.wantKeys("a", "s/flying/1", "s/paid/INV.8", "s/paid/INV/7")
	w.wantKeys("b", "s/flying/1")
}

func TestAMethodCannotPassOverAKeyInTheOtherFormOfItsID(t *testing.T) {
	for name, escape := range map[string]func(*world){
		"by way of format 3":     func(w *world) { w.runIn(3); w.runIn(limits.Format) },
		"located after format 3": func(w *world) { w.runIn(3); w.runIn(limits.Format); w.activateWith(1, underPaid) },
		"unlocated, in format 5": func(w *world) { w.runIn(3); w.runIn(5) },
		"by a new version":       func(w *world) { w.runIn(limits.Format); w.activateWith(2, underPaid) },
		"by one of format 4":     func(w *world) { w.runIn(4); w.activate(2) },
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "", nil)
			w.restarts = true
			w.runIn(2)
			for _, id := range []string{"INV/1", "INV/2", "INV/3", "INV/4"} {
				w.runAs("alice", id, "pay", "committed")
			}
			escape(w)
			w.runAs("bob", "INV/1", "pay", "invalid at a: the contract looked for paid/INV%2F1, but an earlier call")
			w.runAs("bob", "INV/2", "pay forward b [ ]", "has used paid/INV/2")
			w.runAs("bob", "INV/3", "list", "has used paid/INV/3")
			w.runAs("bob", "INV/4", "pay delete paid/INV/4", "committed")
			w.runAs("bob", "INV/5", "pay", "committed")
			w.wantKeys("a", "s/paid/INV%2F4", "s/paid/INV%2F5", "s/paid/INV/1", "s/paid/INV/2", "s/paid/INV/3")
		})
	}
}

// worldWithRawIDs has paid four invoices before ids were escaped, and nobody has said where those are.
func worldWithRawIDs(t *testing.T, format uint32) *world {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.runIn(2)
	for _, id := range []string{"INV/1", "INV/2", "INV/3", "INV/4"} {
		w.runAs("alice", id, "pay", "committed")
	}
	w.runIn(3)
	w.runIn(format)
	return w
}

func TestAPeekCountsAsLookingForAKey(t *testing.T) {
	located := worldWithRawIDs(t, limits.Format)
	located.activateWith(1, underPaid)
	for _, w := range []*world{located, worldWithRawIDs(t, limits.Format)} {
		w.runAs("bob", "INV/1", "glance put again 1", "has used paid/INV/1")
		w.runAs("bob", "INV/2", "glance call b [ put again 1 ]", "has used paid/INV/2")
		w.runAs("bob", "INV/3", "glance peek paid/INV/3", "committed")
		w.runAs("bob", "INV/4", "pay peek paid/INV/4", "committed")
		w.runAs("bob", "INV/5", "glance", "committed")
		w.wantKeys("b")
	}
}

var underPaid = &wire.RawIds{Prefixes: []string{"paid/"}}

func TestAnIDCannotProbeAKeyThatNoRawIDMade(t *testing.T) {
	for _, raw := range []*wire.RawIds{{}, {Prefixes: []string{"claims/", "secret/"}}} {
		w := newWorld(t, "", nil)
		w.restarts = true
		w.runIn(2)
		w.runIn(3)
		w.runAs("alice", "approve", "put paid/LC1/approved yes put secret/1 yes", "committed")
		w.runIn(4)
		w.runAs("alice", "LC1/approved", "pay", "has used paid/LC1/approved")
		w.runIn(limits.Format)
		w.activateWith(1, raw)
		w.runAs("bob", "LC1/approved", "pay", "committed")
		w.runAs("bob", "secret/1", "claim", "committed")
	}
}

func TestAnOldContractGetsNoVersionUntilItsRawIDsAreLocated(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.runIn(2)
	w.runIn(limits.Format)
	want := func(version uint32, unlocated ...string) {
		t.Helper()
		if now := w.ledger("a").Inspect(); now.Contracts[0].Version != version || !slices.Equal(now.UnlocatedRawIds, unlocated) {
			t.Errorf("%v runs, and %q are unlocated", now.Contracts, now.UnlocatedRawIds)
		}
	}
	w.activate(2)
	w.activateWith(2, &wire.RawIds{Prefixes: make([]string, limits.RawIDPrefixes+1)})
	w.activateWith(2, &wire.RawIds{Prefixes: []string{strings.Repeat("x", limits.KeyBytes)}})
	want(1, "s")
	w.activateWith(1, underPaid)
	w.activate(2)
	want(2)
}

func TestANewVersionWaitsForAKeyThatTheOldOneIsMakingFromTheSameID(t *testing.T) {
	w := newWorld(t, "", nil)
	w.runIn(2)
	w.runIn(limits.Format)
	w.submit(w.fresh("INV/7", "a", "pay call b [ ]"))
	w.activateWith(2, underPaid)
	w.cut["a>b"] = true
	w.runAs("bob", "INV/7", "pay", "refused conflict")
}

func TestAVersionFromFormat1ThatRanInFormat2IsToldNoIDWithAMark(t *testing.T) {
	w := newWorld(t, "", nil)
	w.upgrade(2)
	a, saved := w.ledger("a"), &ledgerpb.Saved{}
	converted := a.Checkpoint()
	must(0, proto.Unmarshal(converted.Saved, saved))
	saved.Retention.LostMs = 1
	converted.Saved, w.restarts = testbed.Encode(saved), true
	must(0, a.Restart(converted))
	w.runIn(2)
	w.runIn(limits.Format)
	w.runAs("bob", "LC1/approved", "claim", "version 1 of contract s predates ids with any mark")
	w.runAs("bob", "LC-1", "claim", "committed")
	w.runAs("bob", "LC/2", "put k v", "committed")
	w.activateWith(2, underPaid)
	w.runAs("bob", "LC/3", "claim", "committed")
	w.wantKeys("a", "s/LC%2F3", "s/LC-1", "s/k")
}

func TestASourceIsJudgedByTheFormatThatDeploysIt(t *testing.T) {
	const (
		run     = "def run(ctx): return d\nmethod(run, any_member = True)\n"
		onlyOld = "def make():\n  d = {}\n  d |= [('k', 1)]\n  return d\nd = make()\n" + run
		onlyNew = "d = {'k': sha256('')}\n" + run
	)
	w := newWorld(t, "", nil)
	a := w.ledger("a")
	a.Config.Compile, w.restarts = starlark.Compile, true
	w.upgrade(2)
	w.block(a, &wire.Payload{})
	deploy := func(name, source string) {
		activation := &wire.Activation{Contract: &wire.ContractVersion{Name: name, Version: 1}, Source: source}
		decree := a.Decree(&wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
		w.block(a, &wire.Payload{Decrees: [][]byte{decree}})
	}
	deploy("kept", onlyOld)
	deploy("early", onlyNew)
	w.upgrade(limits.Format)
	deploy("late", onlyOld)
	deploy("fresh", onlyNew)
	for name, code := range map[string]string{"kept": "", "early": contract.NotFound, "late": contract.NotFound, "fresh": ""} {
		call := w.call(name, "a", "{}")
		call.Method = "a/" + name + ".run"
		w.block(a, &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 1)}})
		if w.outcomes[name] == nil || w.outcomes[name].Fault.GetCode() != code {
			t.Errorf("%s: got %v, want the code %q", name, w.outcomes[name], code)
		}
	}
}

func TestADryRunProbesNoHiddenKeyWhileRawIDsAreUnlocated(t *testing.T) {
	w := newWorld(t, "a secret/1 {}", nil)
	w.runIn(2)
	w.runIn(3)
	w.runIn(limits.Format)
	rehearse := func(want string, ids ...string) {
		for _, id := range ids {
			delete(w.outcomes, id)
			w.submit(asDryRun(w.fresh(id, "a", "claim"), true))
			w.wantEnding(id, want)
		}
	}
	rehearse("refused conflict at a: contract s ran before ids were escaped", "secret/1", "secret/2")
	rehearse("rehearsed", "public/1", "secret3")
	w.activateWith(1, underPaid)
	rehearse("rehearsed", "secret/1", "secret/2")
}
