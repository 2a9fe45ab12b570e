package ledger_test

import (
	"fmt"
	"testing"

	starlark "harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestAReplacedVersionCannotDropAField(t *testing.T) {
	for _, c := range []struct{ newer, older, want string }{
		{`{"n":1,"frozen":true}`, `store k {"n":2}`, "refused conflict"},
		{`{"n":{"a":1,"frozen":true}}`, `store k {"n":{"a":2}}`, "refused conflict"},
		{`[{"a":1},{"a":1,"frozen":true}]`, `store k [{"a":1},{"a":2}]`, "refused conflict"},
		{`{"n":1,"frozen":true}`, `store moved {"n":1} delete k`, "refused conflict"},
		{`["bob",true]`, `store k ["eve"]`, "refused conflict"},
		{`{"l":["bob",true]}`, `store k {"l":["eve"]}`, "refused conflict"},
		{`["bob",true]`, `store k "eve"`, "refused conflict"},
		{`["bob",true]`, `store moved ["bob"] delete k`, "refused conflict"},
		{`["bob",true]`, `store k ["eve",false]`, "committed"},
		{`{"l":[{"a":1},{"a":1}]}`, `store k {"l":[{"a":1},{"a":2}]}`, "committed"},
		{`{"n":1,"l":[1,2]}`, `store k {"n":2,"l":[2,1,3],"more":1} store new {}`, "committed"},
	} {
		w := newWorld(t, "", nil)
		w.restarts = true
		w.submit(w.fresh("old", "a", "call b [ ] "+c.older))
		w.activate(2)
		w.submit(w.fresh("new", "a", "store k "+c.newer))
		w.wantEnding("old", c.want)
		if got := w.ledger("a").State()["s/k"]; !w.committed("old") && got != c.newer {
			t.Errorf("%s became %s", c.newer, got)
		}
		w.runAs("alice", "current", "store k {}", "committed")
	}
}

func TestADraftWithNoVersionNeverRunsOnAnUpgradedContract(t *testing.T) {
	w := newWorld(t, "", nil)
	w.runIn(limits.Format)
	submit := func(id string, version uint32, want string) {
		t.Helper()
		call := w.fresh(id, "a", "version")
		if call.ContractVersion = version; version == 0 {
			call.PreparedMs = w.nowMs + 30_000 // The preparer's clock is ahead, so the date is after every activation.
		}
		w.submit(call)
		w.wantEnding(id, want)
	}
	later := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: 2}, Height: 1000}
	w.decree(w.ledger("a"), &wire.Proposal{Change: &wire.Proposal_Activation{Activation: later}})
	submit("before", 0, "committed {v1}")
	w.activate(2)
	submit("after", 0, "must name its version")
	submit("named", 2, "committed {v2}")
	w.activate(1)
	submit("back", 0, "must name its version")
}

func TestAVersionThatIsPutOffOrCalledOffIsNoUpgrade(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.runIn(limits.Format)
	preparedMs := w.nowMs
	for i, next := range []*wire.Activation{
		activation(2, 1000, ""), activation(2, 2000, ""), activation(1, 0, ""), activation(2, 50, ""), activation(1, 50, ""),
	} {
		w.nowMs += 1000
		w.wantAnswer("a", &wire.Proposal{Change: &wire.Proposal_Activation{Activation: next}}, "")
		for next.Contract.Version == 1 && w.ledger("a").View().Height <= next.Height {
			w.block(w.ledger("a"), &wire.Payload{})
		}
		draft := w.fresh(fmt.Sprint("d", i), "a", "version")
		draft.PreparedMs = preparedMs
		w.submit(draft)
		w.wantEnding(draft.Id, "committed {v1}")
	}
}

func TestAVersionCannotBePutOffOnceItRuns(t *testing.T) {
	w := newWorld(t, "", nil)
	w.runIn(limits.Format)
	w.activate(2)
	late := &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation(2, 1000, "")}}
	w.wantAnswer("a", late, "version 2 of contract s is running already")
}

func activation(version uint32, height uint64, source string) *wire.Activation {
	return &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: version}, Height: height, Source: source}
}

func TestAStarlarkVersionCanBePutOffAndCalledOffButNotChanged(t *testing.T) {
	w := newWorld(t, "", nil)
	w.runIn(limits.Format)
	a := w.ledger("a")
	a.Config.Compile = starlark.Compile
	must(0, a.Restart(a.Checkpoint()))
	enact := func(version uint32, height uint64, result int, want string) {
		t.Helper()
		next := activation(version, height, fmt.Sprintf("def run(ctx):\n  return %d\nmethod(run)\n", result))
		w.wantAnswer("a", &wire.Proposal{Change: &wire.Proposal_Activation{Activation: next}}, want)
	}
	enact(2, 0, 2, "")
	enact(3, 20, 3, "")
	enact(3, 30, 3, "")
	enact(3, 30, 4, "version 3")
	enact(2, 0, 4, "version 2")
	enact(2, 0, 2, "")
	for a.View().Height < 31 {
		w.block(a, &wire.Payload{})
	}
	if got := a.View().Sources["s"].GetVersion(); got != 2 {
		t.Errorf("version %d runs", got)
	}
	enact(3, 0, 4, "version 3")
}

func TestAVersionThatIsScheduledForLaterLeavesAnEarlierOneStanding(t *testing.T) {
	w := newWorld(t, "", nil)
	w.restarts = true
	w.runIn(limits.Format)
	a := w.ledger("a")
	schedule := func(version uint32, height uint64) {
		activation := &wire.Activation{Contract: &wire.ContractVersion{Name: "s", Version: version}, Height: height}
		w.decree(a, &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation}})
	}
	wantAt := func(height uint64, version string) {
		t.Helper()
		for a.View().Height+1 < height {
			w.block(a, &wire.Payload{})
		}
		w.runAs("alice", fmt.Sprint("at", height), "version", "{"+version+"}")
	}
	schedule(2, 10)
	schedule(2, 15) // It is put off.
	schedule(1, 20)
	wantAt(10, "v1")
	wantAt(15, "v2")
	wantAt(20, "v1")
	schedule(2, 30)
	schedule(1, 0) // It is called off.
	wantAt(30, "v1")
}

func TestATreeThatComesBackToItsRootsContractRunsNoOtherVersion(t *testing.T) {
	for _, script := range []string{"call b [ ] call a [ version ]", "call b [ call a [ version ] ]"} {
		w := newWorld(t, "", nil)
		w.restarts = true
		call := w.fresh("t", "a", script)
		call.ContractVersion = 1
		w.submit(call)
		w.activate(2)
		w.wantEnding("t", "refused conflict at a: contract s is at version 2")
	}
}

func TestANumberThatACutMayHaveLostIsNotGivenToAnotherSource(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	a.Config.Compile = starlark.Compile
	kept := a.Checkpoint()
	must(0, a.Restart(kept))
	deploy := func(version uint32, source string) *wire.Proposal {
		source += "\ndef ask(ctx):\n    return fee\nmethod(ask, any_member = True)\n"
		return &wire.Proposal{Change: &wire.Proposal_Activation{Activation: activation(version, 0, source)}}
	}
	w.wantAnswer("a", deploy(3, "fee = 2"), "")
	w.accept(must(a.Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	last := wire.LastSkipped(a.Inspect().SkippedVersions, "s")
	for _, version := range []uint32{3, 1001, last} {
		w.wantAnswer("a", deploy(version, "fee = 50"), "a cut may have lost versions")
	}
	w.wantAnswer("a", deploy(last+1, "fee = 50"), "")
}

func TestRivalCutsGoOnFromNumbersThatAreFarApart(t *testing.T) {
	w := newCutWorld(t, nil)
	a := w.ledger("a")
	kept, taken := a.Checkpoint(), []uint32{1}
	for n := range byte(4) {
		must(a.Cut(kept, ledger.CutTerms{Nonce: [32]byte{n}}))
		last := wire.LastSkipped(a.Inspect().SkippedVersions, "s")
		for _, other := range taken {
			if max(last, other)-min(last, other) < 1000 {
				t.Errorf("one history goes on from version %d, and another from %d", other, last)
			}
		}
		taken = append(taken, last)
	}
}
