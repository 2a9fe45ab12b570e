package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// wantLog demands that the log n of ledger b has just these entries.
func (w *world) wantLog(want ...string) {
	w.t.Helper()
	state := w.ledger("b").State()
	var got []string
	for number := int64(1); state[numbered.Entry("s/n/@log", number)] != ""; number++ {
		got = append(got, strings.Trim(state[numbered.Entry("s/n/@log", number)], `"`))
	}
	if head := state["s/n/@log"]; !slices.Equal(got, want) || head != string(numbered.HeadValue(int64(len(want)))) {
		w.t.Errorf("the log has %s and %v, not %v", head, got, want)
	}
}

func (w *world) wantResult(id, want string) {
	w.t.Helper()
	if got := w.outcomes[id]; string(got.GetResult()) != want {
		w.t.Errorf("%s has the outcome %v, and should have the result %q", id, got, want)
	}
}

func TestEntriesAreNumberedAsTheyAreApplied(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("slow", "a", "call b [ append n slow1 append n slow2 ]"))
	w.submit(w.call("fails", "a", "call b [ append n no ] reject no"))
	w.flow("a", "b")
	dry := w.call("dry", "b", "append n dry")
	dry.DryRun = true
	w.submit(dry, w.call("quick", "b", "append n quick"))
	w.wantResult("dry", "{}")
	w.wantResult("quick", "")
	w.run()
	w.wantLog("slow1", "slow2", "quick")
	var told []string
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if e := leaf.GetEvent(); e != nil {
				told = append(told, tidy(e.Signers[0], e.Id, e.Contract, e.Name, string(e.Data)))
			}
		}
	}
	if len(told) != 3 || told[2] != `alice quick appended {"log":"s/n","number":3}` {
		t.Errorf("the events are %q", told)
	}
}

func TestALockedReadOfALogWaitsForPendingAppends(t *testing.T) {
	first, second := numbered.Entry("n/@log", 1), numbered.Entry("n/@log", 2)
	for read, want := range map[string]string{
		"get n/@log": `{n/@log={"length":2}}`, "get " + second: "{" + second + `="b"}`, "scan " + second: "{" + second + `="b"}`,
		"scan n/": `{n/@log={"length":2},` + first + `="a",` + second + `="b"}`,
	} {
		for _, dry := range []bool{false, true} {
			w := newCutWorld(t, nil)
			w.submit(w.call("a", "b", "append n a get n/@log"))
			w.wantResult("a", "{n/@log=}")
			w.submit(w.call("b", "a", "call b [ append n b ]"))
			w.flow("a", "b")
			w.nowMs++
			reader := w.call("reader", "b", read)
			reader.DryRun = dry
			w.submit(reader, w.call("old", "b", "get "+first))
			w.wantResult("old", "{"+first+`="a"}`)
			w.wantResult("reader", "")
			w.run()
			w.wantResult("reader", want)
		}
	}
}

func TestAnAppendWaitsForAReaderOfTheLength(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("reader", "b", "get n/@log call c [ claim ] get n/@log"), w.call("a", "b", "append n a"))
	w.wantResult("a", "")
	w.run()
	w.wantResult("reader", "{n/@log=,{},n/@log=}")
	w.wantLog("a")
}

func TestOnlyTheLedgerWritesALogsKeys(t *testing.T) {
	w := newWorld(t, "b old/@log 5\nb torn/@log/000000000000002 {}\nb n/@log {\"length\":41}", nil)
	for script, want := range map[string]reason.Cause{
		"put n/@log x": reason.KeyOfLog, "delete n/@log/000000000000001": reason.KeyOfLog, "open n/@log/1": reason.KeyOfLog,
		"append n/@log x": reason.KeyOfLog, "append old x": reason.NotALog, "append torn x": reason.NotALog,
		"append " + strings.Repeat("n", 495) + " x": reason.BadKey, "put n/@logs x": "", "append n x": "",
	} {
		w.nowMs++
		id := datedID(w.nowMs)
		if w.submit(w.call(id, "b", script)); w.outcomes[id].Fault.GetCause() != string(want) {
			t.Errorf("%.40s: %s", script, describe(w.outcomes[id]))
		}
	}
	if w.ledger("b").State()[numbered.Entry("s/n/@log", 42)] != `"x"` {
		t.Error("the log does not go on from the length in its first state")
	}
	old := newWorld(t, "", nil)
	old.upgrade(6)
	old.submit(old.call("t", "b", "put n/@log x"))
	if old.outcomes["t"].Status != wire.Status_STATUS_COMMITTED {
		t.Errorf("in format 6: %s", describe(old.outcomes["t"]))
	}
}

func TestNoNumberIsGivenAgainAfterACut(t *testing.T) {
	w := newCutWorld(t, nil)
	add := func(entry string) { w.submit(w.call(entry, "b", "append n "+entry)) }
	add("kept")
	w.submit(w.call("voted", "a", "call b [ append n voted ]"))
	w.flow("a", "b")
	kept := w.ledger("b").Checkpoint()
	// starts has the number after which the log goes on, for each cut.
	starts := []int64{0}
	cut := func() {
		w.accept(must(w.ledger("b").Cut(kept, ledger.CutTerms{})), "a", "c", "d")
		starts = append(starts, int64(len(starts))*1e12+int64(wire.BranchOf(w.ledger("b").View().CutDigest)%5e11))
	}
	add("lost")
	w.run()
	cut()
	add("later")
	for _, lost := range []string{"lost2", "lost3"} {
		kept = w.ledger("b").Checkpoint()
		add(lost)
		cut()
	}
	add("last")
	var told []string
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if e := leaf.GetEvent(); e.GetName() == numbered.Event {
				told = append(told, e.Id+strings.TrimPrefix(string(e.Data), `{"log":"s/n","number"`))
			}
		}
	}
	want := []string{
		`kept:1}`, `voted:2}`, `lost:3}`, fmt.Sprintf(`voted:%d,"after":1}`, starts[1]+1), fmt.Sprintf(`later:%d}`, starts[1]+2),
		fmt.Sprintf(`lost2:%d}`, starts[1]+3), fmt.Sprintf(`lost3:%d,"after":%d}`, starts[2]+1, starts[1]+2),
		fmt.Sprintf(`last:%d,"after":%d}`, starts[3]+1, starts[1]+2),
	}
	if !slices.Equal(told, want) {
		t.Errorf("the signers were told %v", told)
	}
	stored := w.ledger("b").State()
	for number, entry := range map[int64]string{
		1: `"kept"`, 2: "", 3: "", starts[1] + 1: `"voted"`, starts[1] + 2: `"later"`, starts[1] + 3: "", starts[2] + 1: "",
		starts[3] + 1: `"last"`,
	} {
		if got := stored[numbered.Entry("s/n/@log", number)]; got != entry {
			t.Errorf("entry %d is %q, not %q", number, got, entry)
		}
	}
	if head := stored["s/n/@log"]; head != string(numbered.HeadValue(starts[3]+1)) {
		t.Errorf("the log's head is %s", head)
	}
}

func TestRivalCutsGiveNoNumberTwice(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("kept", "b", "append n kept"))
	var kept []testbed.Checkpoint
	for _, l := range w.ledgers {
		kept = append(kept, l.Checkpoint())
	}
	var lengths []int64
	for nonce := range byte(4) {
		for i, l := range w.ledgers {
			must(0, l.Restart(kept[i]))
		}
		w.accept(must(w.ledger("b").Cut(kept[1], ledger.CutTerms{Nonce: [32]byte{nonce}})), "a", "c", "d")
		w.submit(w.call("next", "b", "append n next"))
		length, _ := numbered.Length([]byte(w.ledger("b").State()["s/n/@log"]))
		for _, other := range append(lengths, 1) {
			if max(length, other)-min(length, other) < 1e6 {
				t.Errorf("one history goes on from number %d, and another from %d", other, length)
			}
		}
		lengths = append(lengths, length)
	}
}

func TestASettlementNumbersAParkedEntry(t *testing.T) {
	w := newCutWorld(t, nil)
	w.submit(w.call("t", "a", "call b [ append n settled ]"))
	w.flow("a", "b")
	w.flow("b", "a")
	isOutcome := func(leaf ledger.Leaf) bool { return leaf.GetOutcome() != nil }
	receipt := w.ledger("a").Receipt(slices.IndexFunc(w.executed[len(w.executed)-1].result.Leaves, isOutcome))
	serial := w.ledger("b").Holds("", "")[0].Serial
	w.cut["a>b"] = true
	w.pass(leaseMs)
	w.wantAnswer("b", expulsion("a"), "")
	w.wantAnswer("b", commitBy(serial, receipt), "")
	w.wantLog("settled")
}

func TestNoAppendPassesACommittedOneWhoseLeaseHasEnded(t *testing.T) {
	for _, read := range []string{"get n/@log", "get " + numbered.Entry("n/@log", 1), "scan n/@log/", "scan n"} {
		w := newCutWorld(t, nil)
		w.submit(w.call("first", "a", "call b [ "+read+" get name append n first ]"))
		w.flow("a", "b")
		w.flow("b", "a")
		w.cut["a>b"] = true
		w.pass(leaseMs)
		w.submit(w.call("stranger", "b", "append n stranger"), w.call("other", "b", "put name x append next x"))
		w.settle()
		w.wantResult("other", "{}")
		w.wantResult("stranger", "")
		clear(w.cut)
		w.run()
		w.wantLog("first", "stranger")
	}
}

func TestADryRunAppendsToALogThatHasGrownSinceItWasRead(t *testing.T) {
	for _, read := range []string{"get n/@log", "get " + numbered.Entry("n/@log", 1)} {
		w := newCutWorld(t, nil)
		dry := w.call("dry", "b", read+" call c [ ] append n dry")
		dry.DryRun = true
		w.submit(dry)
		w.submit(w.call("real", "b", "append n real"))
		w.run()
		if got := w.outcomes["dry"]; got.GetStatus() != wire.Status_STATUS_REHEARSED {
			t.Errorf("after %q: %s", read, describe(got))
		}
		w.wantLog("real")
	}
}
