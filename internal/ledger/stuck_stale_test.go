package ledger_test

import (
	"fmt"
	"math"
	"testing"
)

// Each tree has a slow branch on c. While that is under way, another tree changes a balance that the first is short on.
func TestAShortBranchIsJudgedAgainBeforeItsTreeIsRejected(t *testing.T) {
	const conflict = "refused conflict"
	for _, c := range []struct{ script, other, want string }{
		{"start b [ add f -10 ] start c [ ]", "call b [ add f 10 ]", conflict},
		{"start b [ add f -10 ] start c [ ]", "call b [ add f 9 ]", "rejected insufficient at b"},
		{"start b [ add full 10 ] start c [ ]", "call b [ add full -10 ]", conflict},
		{"start d [ start a [ ] forward b [ add f -10 ] ] start c [ ]", "call b [ add f 10 ]", conflict},
		{"start c [ ] add f -10", "add f 10", conflict},
		{"start b [ add f 5 add f -3 add f -10 ] start c [ ]", "call b [ add f 7 ]", "rejected insufficient at b"},
		{"start b [ add f 5 add f -3 add f -10 ] start c [ ]", "call b [ add f 8 ]", conflict},
		{"start b [ add full -5 add full 3 add full 10 ] start c [ ]", "call b [ add full -7 ]", "rejected invalid at b"},
		{"start b [ add full -5 add full 3 add full 10 ] start c [ ]", "call b [ add full -8 ]", conflict},
		// The balance is low again by the time that it is checked. Another ledger's might have been low only meanwhile.
		{"start b [ add f -10 ] start c [ ]", "call b [ add f 10 ] call b [ add f -10 ]", conflict},
		// The first branch is still short, but the second would now go on to cover it.
		{"start b [ add f -10 ] start d [ add f -10 call b [ add f 10 ] ] start c [ ]", "call d [ add f 10 ]", conflict},
		{"start d [ add f -10 call a [ add f 10 ] ] start c [ ] add f -10", "call d [ add f 10 ]", conflict},
		{"start b [ add f -10 ] start d [ add f -10 ] start c [ ]", "call d [ add f 9 ]", "rejected insufficient at b"},
	} {
		for seed := range uint64(4) {
			w := newWorld(t, fmt.Sprintf("a f 0\nb f 0\nd f 0\nb full %d", math.MaxInt64), nil)
			w.restarts = seed%2 == 0
			w.cut["a>c"] = true
			w.submit(w.fresh("t", "a", c.script))
			w.settle()
			w.submit(w.fresh("other", "a", c.other))
			w.settle()
			w.wantCommitted("other")
			delete(w.cut, "a>c")
			w.settleIn(seed)
			if w.wantEnding("t", c.want); t.Failed() {
				t.Errorf("%s, with seed %d", c.script, seed)
				break
			}
			w.wantIdle()
		}
	}
}
