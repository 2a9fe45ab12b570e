package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

func TestManyTurnsTakeFewRounds(t *testing.T) {
	const short, compete = "rejected insufficient", "start a [ add g -1 add g 1 ] start a [ add g -1 ] "
	for _, c := range []struct {
		branches string
		pool     int
		want     string
	}{
		{"start b [ add f -5 call b [ ] add f -5 add f 10 ] ", 150, "committed"},
		{"start b [ add f -5 call b [ ] add f -5 add f 10 ] ", 10, "committed"},
		{"start b [ add f -5 call b [ ] add f -5 add f 10 ] ", 9, short},
		{"start b [ start b [ add f -5 ] forward b [ add f -5 add f 10 ] ] ", 10, "committed"},
		{"start b [ add f -5 call c [ ] add f -5 add f 10 ] ", 150, "committed"},
		{"start c [ call b [ add f -5 ] call b [ add f -5 add f 10 ] ] ", 150, "committed"},
		{"start b [ call c [ ] add f -5 add f 5 ] start c [ call b [ call c [ ] add f 5 ] ] ", 0, "committed"},
		{"start b [ add f -5 add f 5 ] start b [ add f 5 ] ", 0, "committed"},
		{"add f -1 start b [ add f -1 ] ", 20, "committed"},
		{"start b [ add f -10 ] start b [ add f -1 ] start b [ add f 11 ] ", 1, "committed"},
	} {
		for seed := range uint64(2) {
			w := newWorld(t, fmt.Sprint("a f 20\na g 1\nb f ", c.pool), nil)
			w.restarts = seed == 0
			w.insistIn(seed, w.fresh("t", "a", compete+strings.Repeat(c.branches, 20)))
			w.wantEnding("t", c.want)
			if sent := len(w.ledger("a").Sent("b")) + len(w.ledger("a").Sent("c")); sent > 18 {
				t.Errorf("%s on %d took %d batches", c.branches, c.pool, sent)
			}
			w.wantIdle()
		}
	}
}

func TestAnOverdraftWithCallsBetweenItsDebitsTakesFewRounds(t *testing.T) {
	w := newWorld(t, "b f 100", nil)
	w.insistIn(0, w.fresh("t", "a", strings.Repeat("start b [ add f -5 call c [ ] add f -5 ] ", 30)))
	w.wantEnding("t", "rejected insufficient")
	var verdict error
	if sent := len(w.ledger("a").Sent("b")); sent > 18 {
		verdict = fmt.Errorf("it took a round for each turn, in %d batches", sent)
	}
	knownbug.Expect(t, verdict, "a round for each turn")
}

func TestABranchThatIsPassedWhileAwayCostsNoDealItsCommit(t *testing.T) {
	const away = "start b [ add g 1 call c [ ] "
	state := fmt.Sprint("a k 1\nd f 10\nb f 10\nb g 0\nb h 0\nb full ", math.MaxInt64-10)
	for _, script := range []string{
		away + "add f -30 ] " + away + "add f -10 add f 50 ] start b [ add f 20 ]",
		away + "add full 30 ] " + away + "add full 10 add full -50 ] start b [ add full -20 ]",
		away + "add f 20 ] start b [ add f -30 add f 50 ] start b [ add f -10 ]",
		"call b [ " + away + "add f -10 add f 10 ] call b [ add g 1 ] add f -10 ]",
		// A parent's credit or debit, and a child's that it has not waited for.
		"call b [ start b [ add h -20 ] call b [ add h 20 call c [ ] ] add h -10 add h 50 ]",
		"call b [ start b [ add h 20 call c [ ] add h -20 add h 20 ] start b [ add h 20 ] add h -40 ]",
		"call b [ start b [ add h -3 ] add h 3 call c [ ] add h -3 add h 3 ]",
		// The early credit is to another balance than the one that ends up short.
		away + "add h -5 add f -10 ] " + away + "add f -10 add f 10 ] start b [ add h 5 ]",
		away + "add h -5 call d [ add f -10 ] ] " + away + "add g 1 call d [ add f -10 add f 10 ] ] start b [ add h 5 ]",
		away + "call b [ add h -5 forward d [ add f -10 ] ] ] " + away + "add g 1 call d [ add f -10 add f 10 ] ] start b [ add h 5 ]",
	} {
		for seed := range uint64(6) {
			w := newWorld(t, state, nil)
			w.restarts = seed%2 == 0
			w.insistIn(seed, w.fresh("t", "a", "start a [ add k -1 add k 1 ] start a [ add k -1 ] "+script))
			if w.wantIdle(); !w.committed("t") {
				t.Errorf("%s ended as %s, with seed %d", script, describe(w.outcomes["t"]), seed)
			}
		}
	}
}

// Each branch here changes one balance several times, with calls between. The model serves the first branch that can go on.
// A credit that comes early may help, so the model's rejections are certain only if every credit repays a loan.
func TestRandomBranchesOnOneBalanceEndAsInTheOrderOfTheirStarts(t *testing.T) {
	for seed := range *branchSeeds / 4 {
		random, onlyLoans := rand.New(rand.NewPCG(seed, 4)), seed%2 == 0
		pool, branches, script := random.IntN(6), make([][]int, 2+random.IntN(3)), ""
		for i := range branches {
			script += "start b [ "
			owed := 0
			for range 1 + random.IntN(3) {
				amount := []int{-3, -2, -1, 1, 2, 3}[random.IntN(6)]
				if onlyLoans && amount > owed {
					amount = -amount
				}
				owed -= amount
				shapes := []string{"call b [ ] add f %d ", "call b [ add f %d ] ", "call c [ ] add f %d ", "call c [ call b [ add f %d ] ] "}
				branches[i], script = append(branches[i], amount), script+fmt.Sprintf(shapes[random.IntN(len(shapes))], amount)
			}
			script += "] "
		}
		want, left := "committed", pool
		for i := 0; i < len(branches); i++ {
			switch changes := branches[i]; {
			case len(changes) == 0:
			case left+changes[0] < 0:
				want = "rejected insufficient"
			default:
				left, branches[i] = left+changes[0], changes[1:]
				want, i = "committed", -1
			}
		}
		w := newWorld(t, fmt.Sprint("b f ", pool), nil)
		w.restarts = seed%8 == 0
		w.insistIn(seed, w.fresh("t", "a", script))
		if got := describe(w.outcomes["t"]); !strings.Contains(got, want) && (onlyLoans || want == "committed") {
			t.Errorf("seed %d: %s on %d ended as %s", seed, script, pool, got)
		}
	}
}
