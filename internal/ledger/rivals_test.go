package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"harbourline.example/calltree/wire"
)

// leaveInDoubt has d start a tree that runs a script on a ledger, and go missing before it is decided.
func (w *world) leaveInDoubt(ledger, script string) {
	w.submit(w.fresh("stranded-"+ledger, "d", fmt.Sprintf("call %s [ %s ]", ledger, script)))
	w.deliver(w.ledger("d"), w.ledger(ledger))
	w.cut["d>"+ledger], w.cut[ledger+">d"] = true, true
}

// persist sends up to three attempts of a call, and gives each the time that it needs.
func (w *world) persist(seed uint64, call *wire.Call) {
	for attempt := range uint32(3) {
		delete(w.outcomes, call.Id)
		w.block(w.ledger(call.Method), &wire.Payload{Calls: [][]byte{w.sign(call, attempt+1)}})
		if len(w.cut) == 0 {
			w.settleIn(seed)
		}
		for w.outcomes[call.Id] == nil {
			w.pass(100)
		}
		if w.outcomes[call.Id].Status != wire.Status_STATUS_REFUSED {
			return
		}
	}
}

func TestDealsThatFundTheirOwnParallelChangesCommitSideBySideAtOnce(t *testing.T) {
	for _, script := range []string{
		"add f 100 call b [ ] start a [ add f -60 call b [ ] ] start a [ add f -40 call b [ ] ]",
		"add full -100 call b [ ] start a [ add full 60 call b [ ] ] start a [ add full 40 call b [ ] ]",
		strings.Repeat("start a [ add f 100 add f -100 call b [ ] ] ", 3),
		"add f 2 start a [ add f -1 ] start a [ add f -1 ] join 0 join 1 add f 2 start a [ add f -1 ] start a [ add f -1 ] call b [ ]",
	} {
		w := newWorld(t, fmt.Sprint("a f 0\na full ", math.MaxInt64), nil)
		w.restarts = true
		var calls []*wire.Call
		for n := range 20 {
			calls = append(calls, w.fresh(fmt.Sprint("t", n), "a", script))
		}
		w.submit(calls...)
		for _, call := range calls {
			w.wantEnding(call.Id, "#1 committed")
		}
		w.wantIdle()
	}
}

func TestBranchesThatBringTheirOwnMoneyTakeNoTurns(t *testing.T) {
	for _, branch := range []string{
		"start b [ add f 100 add f -1 call b [ ] add f -99 ] ",
		"start b [ add f 100 call b [ add f -1 ] add f -99 ] ",
		"start b [ call b [ add f 100 ] add f -1 call c [ ] add f -99 ] ",
		"start c [ call b [ add f 100 ] start b [ add f -1 ] start b [ add f -99 ] ] ",
		"start b [ add g -1 add g 100 call c [ ] add g -100 ] ",
		"start b [ add full -100 add full 1 call b [ ] add full 99 ] ",
	} {
		for seed := range uint64(2) {
			w := newWorld(t, fmt.Sprint("b f 0\nb g 12\nb full ", math.MaxInt64), nil)
			w.restarts = seed == 0
			w.insistIn(seed, w.fresh("t", "a", strings.Repeat(branch, 12)))
			if w.wantEnding("t", "#1 committed"); t.Failed() {
				t.Fatal(branch)
			}
			w.wantIdle()
		}
	}
}

func TestTwoBranchesCannotBothCountOnOneCredit(t *testing.T) {
	const borrow, take = "start c [ call b [ add f -10 add f 10 ] ] ", "start d [ call b [ add f -10 ] ] "
	for branches, want := range map[string]string{borrow + take: "#2 committed", take + borrow: "#2 rejected insufficient"} {
		for seed := range uint64(6) {
			w := newWorld(t, "b f 0", nil)
			w.restarts = seed%2 == 0
			w.insistIn(seed, w.fresh("t", "a", "call b [ add f 10 ] "+branches))
			w.wantEnding("t", want)
		}
	}
}

func TestAStrandedTreeKeepsOnlyItsLowestRunningSum(t *testing.T) {
	for script, free := range map[string]int{
		"add f 100 start a [ add f -60 ] start a [ add f -40 ]":         100,
		"start a [ add f -30 add f 30 ] start a [ add f -30 add f 30 ]": 70,
	} {
		w := newWorld(t, "a f 100", nil)
		w.restarts = true
		w.leaveInDoubt("a", script)
		w.persist(0, w.fresh("more", "a", fmt.Sprint("add f -", free+1)))
		w.persist(0, w.fresh("all", "a", fmt.Sprint("add f -", free)))
		if w.wantEnding("all", "committed"); w.committed("more") {
			t.Errorf("more than %d was taken beside %s", free, script)
		}
	}
}

func TestADealThatTakesTurnsBesideAStrandedCredit(t *testing.T) {
	const compete = "start a [ add f -10 add f 10 ] start a [ add f -10 add f 10 ] "
	for script, want := range map[string]string{
		"start a [ add e -10 add e 10 ] start a [ add e -10 ]":                                   "#2 committed",
		compete + "start a [ add g -10 ] start a [ add g 10 ]":                                   "#2 committed",
		compete + strings.Repeat("start a [ add g -1 ] ", 9) + "start b [ call a [ add g 10 ] ]": "#2 committed",
		compete + "start a [ add g -11 ]":                                                        "#2 rejected insufficient",
		// If the credit has committed, the third branch goes first, and all are covered.
		compete + "start a [ add g -10 forward a [ add f -10 add f 10 ] ] start a [ add f -10 add g 10 ]": "refused conflict",
	} {
		w := newWorld(t, "a e 10\na f 10\na g 0", nil)
		w.restarts = true
		w.leaveInDoubt("a", "add e 10 add g 10")
		w.persist(0, w.fresh("t", "a", script))
		if w.wantEnding("t", want); t.Failed() {
			t.Fatal(script)
		}
	}
}

func TestARandomTreeThatCommitsAloneCommitsBesideStrandedCredits(t *testing.T) {
	commits := 0
	for seed := range *branchSeeds / 4 {
		root, first := tight(rand.New(rand.NewPCG(seed, 3)))
		state := ""
		for key, balance := range first {
			state += fmt.Sprintln(key, balance)
		}
		alone, beside := newWorld(t, state, nil), newWorld(t, state, nil)
		if alone.insistIn(seed, alone.fresh("t", "a", root.String())); !alone.committed("t") {
			continue
		}
		commits++
		beside.leaveInDoubt("a", "add f 1")
		beside.leaveInDoubt("b", "add f 1 add g 2")
		if beside.persist(seed, beside.fresh("t", "a", root.String())); !beside.committed("t") {
			t.Fatalf("seed %d: %v on %v ended as %s", seed, root, first, describe(beside.outcomes["t"]))
		}
	}
	if commits == 0 {
		t.Error("no tree has committed")
	}
}

func TestTheFirstBranchIsServedFirstHoweverLateItReachesTheBalance(t *testing.T) {
	const borrow, take = "add f -10 add f 10", "add f -10"
	for _, shape := range []string{
		"start a [ add g -1 call a [ %s ] ] start a [ %s ]",
		"start a [ add g -1 forward a [ %s ] ] start a [ %s ]",
		"start a [ add g -1 call b [ ] %s ] start a [ %s ]",
		"start a [ add g -1 ] start b [ add g -1 call a [ %s ] ] start a [ %s ]",
		"start a [ add g -11 %s ] start a [ add g 1 ] start a [ %s ]",
		"forward b [ start a [ add g -1 call a [ %s ] ] start a [ %s ] ]",
	} {
		for script, want := range map[string]string{
			fmt.Sprintf(shape, borrow, take): "#2 committed", fmt.Sprintf(shape, take, borrow): "#2 rejected insufficient",
		} {
			for seed := range uint64(2) {
				w := newWorld(t, "a f 10\na g 10\nb g 10", nil)
				w.restarts = seed == 0
				w.insistIn(seed, w.fresh("t", "a", script))
				if w.wantEnding("t", want); t.Failed() {
					t.Fatal(script)
				}
				w.wantIdle()
			}
		}
	}
}

func TestACosignedDealTakesTurnsInItsOnlyAttempt(t *testing.T) {
	const branches = "start b [ add g -1 call b [ add f -10 add f 10 ] ] start b [ add f -10 ]"
	for _, script := range []string{branches, "forward c [ " + branches + " ]"} {
		w := newWorld(t, "b f 10\nb g 10", nil)
		w.restarts = true
		call := w.fresh("t", "a", script)
		call.Signers = []string{"alice", "bob"}
		w.submit(call)
		w.awaitOutcome(0, "t")
		if w.wantEnding("t", "#1 committed"); w.balance("b", "f") != 0 || w.balance("b", "g") != 9 {
			t.Errorf("%s has left %v", script, w.ledger("b").State())
		}
		w.wantIdle()
	}
}

func TestABranchThatCannotTakeTurnsLeavesNothingToItsArrival(t *testing.T) {
	for script, want := range map[string]string{
		"start b [ call a [ add f -10 add f 10 ] ] start c [ call a [ add f -10 ] ]": "has come by a ledger of format 4",
		"start c [ call a [ add f -10 add f 10 ] ] start c [ call a [ add f -10 ] ]": "has come by a ledger of format 4",
		"start b [ call a [ add f -5 ] ] start c [ call a [ add f -5 ] ]":            "#1 committed",
	} {
		for seed := range uint64(4) {
			w := newWorldOfFormatFour(t, "a f 10")
			must(0, w.ledger("a").UpgradeTo(6, w.nowMs))
			must(0, w.ledger("b").UpgradeTo(6, w.nowMs))
			w.settle()
			w.persist(seed, w.fresh("t", "a", script))
			w.wantEnding("t", want)
		}
	}
}

func TestBranchesClashOnlyIfOneWritesWhatTheOtherTouches(t *testing.T) {
	const clash = "two branches of the tree touch"
	for script, want := range map[string]string{
		"open n start a [ open n add n 1 ] start a [ open n add n 2 ]": "committed",
		"start a [ open n ] start a [ open n ]":                        clash,
		"start a [ update k1 ] start a [ update k1 ]":                  "committed",
		"start a [ update k1 ] start a [ put k1 x ]":                   clash,
		"start a [ put k1 x ] start a [ update k1 ]":                   clash,
		"scan k start a [ delete k2 ] scan k":                          clash,
		"start a [ delete k1 ] scan k start b [ ] resume k k2":         clash,
		"start b [ call a [ delete k1 ] ] scan k resume k k2":          clash,
	} {
		w := newWorld(t, "a k1 {}\na k2 {}", nil)
		w.restarts = true
		w.submit(w.fresh("t", "a", script))
		if w.wantEnding("t", want); t.Failed() {
			t.Fatal(script)
		}
	}
}

// The scan goes on before the deletion, or after it.
func TestAScanBesideItsOwnCallSeesWhatWasThereWhenItBegan(t *testing.T) {
	for deleted, kept := range map[string]string{"k1": "k2", "k2": "k1"} {
		for _, delay := range []string{"", "start b [ ] join 1"} {
			w := newWorld(t, "a k1 {}\na k2 {}", nil)
			w.restarts = true
			w.submit(w.fresh("t", "a", fmt.Sprintf("scan k start a [ delete %s ] %s resume k k1", deleted, delay)))
			w.wantEnding("t", "#1 committed {k1={},k2={},1}")
			w.submit(w.fresh("after", "a", "scan k"))
			w.wantEnding("after", "committed {"+kept+"={}}")
			w.wantIdle()
		}
	}
}
