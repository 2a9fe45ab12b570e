package ledger_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// insistIn sends a call, and sends it once more if its branches have competed. The seed chooses the order of all deliveries.
func (w *world) insistIn(seed uint64, call *wire.Call) (attempts int) {
	w.submit(call)
	w.settleIn(seed)
	if w.outcomes[call.Id].GetFault().GetCause() != string(reason.BranchesCompete) {
		return 1
	}
	delete(w.outcomes, call.Id)
	w.block(w.ledger(call.Method), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
	w.awaitOutcome(seed+1<<32, call.Id)
	return 2
}

// awaitOutcome lets time pass only if it must, as for a tree that its root runs again.
func (w *world) awaitOutcome(seed uint64, id string) {
	w.settleIn(seed)
	for range 2 {
		if w.outcomes[id] == nil {
			w.nowMs++
			w.block(w.ledger("a"), &wire.Payload{})
			w.settleIn(seed)
		}
	}
}

func TestBranchesThatCompeteEndAsIfTheyHadTakenTurns(t *testing.T) {
	const short = "rejected insufficient"
	state := fmt.Sprintf("a f 10\nb f 10\nb g 0\nc g 0\nb full %d", math.MaxInt64-10)
	for _, c := range []struct {
		script, want string
		attempts     int
	}{
		{"start c [ call b [ add f -5 ] ] start d [ call b [ add f -5 ] ]", "committed", 1},
		{"start c [ call b [ add g -5 ] ] start d [ call b [ add f -5 add g 5 ] ]", "committed", 1},
		{"start c [ call b [ add f -10 add f 10 ] ] start d [ call b [ add f -10 ] ]", "committed", 2},
		{"start c [ call b [ add f -10 ] call b [ add f 10 ] ] start d [ forward b [ add f -10 ] ]", "committed", 2},
		{"start d [ call b [ add f -10 ] ] start c [ call b [ add f -10 add f 10 ] ]", short, 2},
		{"start b [ add f -10 ] start b [ add f -10 ] start c [ call b [ add f 10 ] ]", "committed", 2},
		{"start c [ call b [ add f -10 ] ] start d [ call b [ add f -10 ] ]", short, 2},
		{"start c [ call a [ add f -10 ] ] add f -10 add f 10", "committed", 2},
		// The first branch cannot go first, so it lets the second pass.
		{"start c [ call b [ add f -50 ] ] start d [ call b [ add f -5 add f 100 ] ]", "committed", 2},
		// The money comes back by way of another ledger's balance.
		{"start b [ add f -10 call c [ add g 10 ] ] start d [ call b [ add f -10 ] ] start c [ add g -10 call b [ add f 10 ] ]",
			"committed", 2},
		// Its net changes fit, but the same 10 would have to be in two places.
		{"start b [ add f -10 add g 10 ] start b [ add f -10 add g 10 ] start b [ add g -20 add f 20 ]", short, 2},
		{"start c [ call b [ add full 10 add full -10 ] ] start d [ call b [ add full 10 ] ]", "committed", 2},
		{"start d [ call b [ add full 10 ] ] start c [ call b [ add full 10 add full -10 ] ]", "rejected invalid", 2},
		{strings.Repeat(fmt.Sprintf("start b [ add g %d ] ", math.MaxInt64), 3), "rejected invalid", 2},
	} {
		for seed := range uint64(6) {
			w := newWorld(t, state, nil)
			w.restarts = seed%2 == 0
			attempts := w.insistIn(seed, w.fresh("t", "a", c.script))
			if w.wantEnding("t", c.want); t.Failed() || attempts != c.attempts {
				t.Fatalf("%s took %d attempts, with seed %d", c.script, attempts, seed)
			}
			w.wantIdle()
		}
	}
}

func TestATreeInTurnServesAllOfALedgersBranchesInOneRound(t *testing.T) {
	w := newWorld(t, "b f 39", nil)
	w.insistIn(0, w.fresh("t", "a", strings.Repeat("start b [ add f -1 ] ", 40)))
	w.wantEnding("t", "t#2 rejected insufficient")
	if sent := len(w.ledger("a").Sent("b")); sent > 12 {
		t.Errorf("a sent b %d batches", sent)
	}
}

// tight returns a random tree with many changes to a few small balances.
func tight(random *rand.Rand) (root *branch, balances map[string]int) {
	var all []*branch
	root, balances = growBranches(random, "a", 0, &all), map[string]int{}
	for _, key := range []string{"a f", "b f", "b g"} {
		balances[key] = random.IntN(3)
		here := slices.DeleteFunc(slices.Clone(all), func(b *branch) bool { return b.ledger != key[:1] })
		for range min(len(here), 1+random.IntN(3)) {
			debtor := here[random.IntN(len(here))]
			debtor.insert(random, step{verb: "debit", key: key[2:]})
			if random.IntN(2) == 0 {
				debtor = here[random.IntN(len(here))]
			}
			if random.IntN(4) > 0 {
				debtor.insert(random, step{verb: "credit", key: key[2:]})
			}
		}
	}
	return root, balances
}

// orders searches every order of a tree's changes. A change may be made once all that are before it have been.
type orders struct {
	changes []change
	first   map[string]int
	seen    map[uint64]bool
	// some is set if an order finishes, and stuck if one does not.
	some, stuck bool
}

type change struct {
	key    string
	amount int
	after  uint64
}

// list returns the changes that are before the end of a branch.
func (o *orders) list(b *branch, before uint64) uint64 {
	var started uint64
	for _, s := range b.steps {
		switch s.verb {
		case "start":
			started |= o.list(s.callee, before)
		case "debit", "credit":
			o.changes = append(o.changes, change{b.ledger + " " + s.key, map[string]int{"debit": -1, "credit": 1}[s.verb], before})
			before |= 1 << (len(o.changes) - 1)
		default:
			before = o.list(s.callee, before)
		}
	}
	return before | started
}

func (o *orders) balances(done uint64) map[string]int {
	balances := maps.Clone(o.first)
	for i, c := range o.changes {
		balances[c.key] += c.amount * int(done>>i&1)
	}
	return balances
}

func (o *orders) search(done uint64) {
	if o.seen[done] {
		return
	}
	o.seen[done] = true
	balances, moved := o.balances(done), false
	for i, c := range o.changes {
		if done>>i&1 == 0 && c.after&^done == 0 && balances[c.key]+c.amount >= 0 {
			moved = true
			o.search(done | 1<<i)
		}
	}
	finished := done == 1<<len(o.changes)-1
	o.some, o.stuck = o.some || finished, o.stuck || !moved && !finished
}

func TestARandomTreeEndsTheSameInEveryOrderOfArrival(t *testing.T) {
	long.Test(t)
	kinds := map[string]int{}
	for seed := range *branchSeeds / 4 {
		root, first := tight(rand.New(rand.NewPCG(seed, 2)))
		o, state := &orders{first: first, seen: map[uint64]bool{}}, ""
		o.list(root, 0)
		o.search(0)
		for key, balance := range first {
			state += fmt.Sprintln(key, balance)
		}
		verdicts := map[wire.Status]bool{}
		for arrival := range uint64(4) {
			w := newWorld(t, state, nil)
			w.restarts = arrival == 0 && seed%4 == 0
			w.insistIn(4*seed+arrival, w.fresh("t", "a", root.String()))
			want := first
			if w.committed("t") {
				want = o.balances(math.MaxUint64)
			} else {
				w.wantEnding("t", "rejected insufficient")
			}
			for key, balance := range want {
				if got := w.balance(key[:1], key[2:]); got != balance {
					t.Errorf("%s ends as %d, and not %d", key, got, balance)
				}
			}
			w.wantIdle()
			verdicts[w.outcomes["t"].GetStatus()] = true
		}
		committed := verdicts[wire.Status_STATUS_COMMITTED]
		if len(verdicts) > 1 || committed && !o.some || !committed && !o.stuck || t.Failed() {
			t.Fatalf("seed %d: %v on %v ended as %v; some order finishes: %t, and some does not: %t",
				seed, root, first, verdicts, o.some, o.stuck)
		}
		kinds[fmt.Sprint(o.some, o.stuck, committed)]++
	}
	if t.Log(kinds); len(kinds) != 4 {
		t.Error("the trees should fit in all orders, in none, and in only some with either verdict")
	}
}
