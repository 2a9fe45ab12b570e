package ledger_test

import (
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// settleIn delivers everything, in an order that the seed chooses.
func (w *world) settleIn(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 0))
	for range 150 {
		w.deliver(w.ledgers[random.IntN(4)], w.ledgers[random.IntN(4)])
	}
	w.settle()
}

func TestBranchesAddUpWhicheverComesFirst(t *testing.T) {
	const (
		committed = "committed"
		short     = "rejected insufficient at b: f is too low"
	)
	for _, c := range []struct{ script, want string }{
		{"start b [ add f -10 ] start b [ add f 10 ]", committed},
		{"start b [ add f -10 ] start c [ call d [ call b [ add f 10 ] ] ]", committed},
		{"start c [ forward b [ add f -10 ] ] start d [ start b [ add f 4 ] forward b [ add f 6 ] ]", committed},
		{"start b [ call a [ add f 10 ] ] add f -10", committed},
		{"start a [ add f -10 ] call b [ ] add f 10", committed},
		{"start b [ add full 10 ] start c [ call b [ add full -10 ] ]", committed},
		// The second branch is revived by the third, and then revives the first.
		{"start b [ add f -10 ] start c [ add f -5 call d [ forward b [ add f 10 ] ] ] start d [ call c [ add f 5 ] ]", committed},
		{"call d [ start b [ add f -10 ] start c [ start b [ add f -10 ] start b [ add f 20 ] ] ]", committed},
		// Two branches forward to their caller's ledger, and so overtake their own reports.
		{"start a [ add f -10 ] start b [ add f -10 call b [ call a [ ] call a [ add f 10 ] ] ] call b [ ] " +
			"start b [ add f 10 add g -10 forward a [ ] ] start b [ add g 10 forward a [ ] ]", committed},

		{"start b [ add f -10 forward a [ add f -1 ] ] start b [ add f 10 ]", "rejected insufficient at a"},
		{"start b [ add f -10 ] start c [ ]", short},
		{"start b [ add f -10 ] start c [ call b [ add f 9 ] ]", short},
		{"start c [ call d [ forward b [ add f -10 ] ] ] start b [ add f 10 ] start d [ call b [ add f -1 ] ]", short},
		{"start c [ ] call b [ add f -10 ] call b [ add f 10 ]", short},
		{"call b [ start c [ ] add f -10 ]", short},
		{"start c [ add f -5 call b [ add f -10 ] ] start d [ call c [ add f 5 ] ]", short},
		{"start b [ add full 10 ] start c [ ]", "rejected invalid at b"},
	} {
		for seed := range uint64(8) {
			w := newWorld(t, fmt.Sprintf("a f 0\nb f 0\nb g 0\nc f 0\nb full %d", math.MaxInt64), nil)
			w.restarts = seed%2 == 0
			w.insistIn(seed, w.fresh("t", "a", c.script))
			if w.wantEnding("t", c.want); t.Failed() {
				t.Fatalf("%s, with seed %d", c.script, seed)
			}
			w.wantIdle()
		}
	}
}

func TestAHeavyMembersResultsLeaveRoomForReports(t *testing.T) {
	w := newWorld(t, "b f 0", &wire.Limits{StreamWindowBytes: 8 << 20})
	a, b := w.ledger("a"), w.ledger("b")
	for n := range 8 {
		w.submit(w.fresh(fmt.Sprint("heavy", n), "a", strings.Repeat("start b [ big 60000 ] ", limits.FanOut)))
	}
	w.deliver(a, b)
	for range 200 {
		w.block(b, &wire.Payload{})
	}
	small := w.fresh("small", "a", "start b [ add f -10 ] start b [ add f 10 ]")
	small.Signers = []string{"bob"}
	w.submit(small)
	w.pass(3000)
	w.wantCommitted("small")
}

// A short debit's report goes from b to a, and the word to give up comes back. Either stream may be too full for it.
func TestAReportThatFindsNoRoomEndsItsTreeLongBeforeTheDeadline(t *testing.T) {
	for from, to := range map[string]string{"b": "a", "a": "b"} {
		w := newWorld(t, "b f 0", &wire.Limits{StreamWindowBytes: 50_000})
		w.cut["c>b"] = true
		w.submit(w.patient("t", "a", "start b [ put k 1 call c [ ] add f -10 ] start d [ ]"))
		w.settle()
		w.cut[from+">"+to] = true
		w.submit(w.fresh("filler", from, "start "+to+" [ say "+strings.Repeat("x", 45_000)+" ]"))
		delete(w.cut, "c>b")
		w.settle()
		w.heal()
		w.wantEnding("t", "refused overloaded")
		w.wantNoHolds()
	}
}

func TestADebitWaitsForASlowBranchAsLongAsItsTreeMay(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.cut["a>c"] = true
	w.submit(w.fresh("t", "a", "start b [ add f -10 ] start c [ call b [ add f 10 ] ]"))
	w.settle()
	w.pass(20_000)
	w.wantEnding("t", "refused")
}
