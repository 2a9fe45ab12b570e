package ledger_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/long"
)

var branchSeeds = flag.Uint64("branches", 400, "how many random parallel trees to try")

// branch is a method of a random tree. Each balance has at most one debit and one credit, so no order is better than another.
type branch struct {
	ledger string
	steps  []step
}

type step struct {
	verb, key string // start, call or forward with a callee, and debit or credit with a key
	callee    *branch
}

func growBranches(random *rand.Rand, ledger string, depth int, all *[]*branch) *branch {
	b := &branch{ledger: ledger}
	*all = append(*all, b)
	grow := func(verb string) {
		b.steps = append(b.steps, step{verb: verb, callee: growBranches(random, string("aabbc"[random.IntN(5)]), depth+1, all)})
	}
	verbs := []string{"start", "start", "call"}
	forwards := depth > 0 && depth < 4 && random.IntN(2) == 0
	if forwards {
		verbs = verbs[2:]
	}
	for range []int{4, 1 + random.IntN(2), random.IntN(2), 0, 0}[depth] {
		grow(verbs[random.IntN(len(verbs))])
	}
	if forwards {
		grow("forward")
	}
	return b
}

func (b *branch) insert(random *rand.Rand, s step) {
	last := len(b.steps)
	if last > 0 && b.steps[last-1].verb == "forward" {
		last--
	}
	b.steps = slices.Insert(b.steps, random.IntN(random.IntN(last+1)+1), s)
}

func (b *branch) String() string {
	var words []string
	calls := 0
	for _, s := range b.steps {
		switch s.verb {
		case "debit":
			words = append(words, "add "+s.key+" -1")
		case "credit":
			words = append(words, "add "+s.key+" 1")
		case "call": // The script's own verb would put the result among the fields of a forward.
			words, calls = append(words, fmt.Sprintf("start %s [ %v ] join %d", s.callee.ledger, s.callee, calls)), calls+1
		default:
			words, calls = append(words, fmt.Sprintf("%s %s [ %v ]", s.verb, s.callee.ledger, s.callee)), calls+1
		}
	}
	return strings.Join(words, " ")
}

// advance runs a tree as far as the credits that are known so far allow, and reports whether it finishes.
func (b *branch) advance(credited map[string]bool) (finished bool) {
	finished = true
	for _, s := range b.steps {
		switch s.verb {
		case "credit":
			credited[s.key] = true
		case "start":
			finished = s.callee.advance(credited) && finished
		case "debit":
			if !credited[s.key] {
				return false
			}
		default:
			if !s.callee.advance(credited) {
				return false
			}
		}
	}
	return finished
}

func TestARandomParallelTreeCommitsExactlyIfItsCreditsCanCoverItsDebits(t *testing.T) {
	long.Test(t)
	const balances = 4
	endings := map[string]int{}
	for seed := range *branchSeeds {
		random := rand.New(rand.NewPCG(seed, 1))
		var all []*branch
		root, state := growBranches(random, "a", 0, &all), ""
		for n := range balances {
			debtor, key := all[1+random.IntN(len(all)-1)], fmt.Sprint("k", n)
			debtor.insert(random, step{verb: "debit", key: key})
			beside := slices.DeleteFunc(slices.Clone(all), func(b *branch) bool { return b.ledger != debtor.ledger })
			beside[random.IntN(len(beside))].insert(random, step{verb: "credit", key: key})
			state += fmt.Sprintf("%s %s 0\n", debtor.ledger, key)
		}
		want, credited := "rejected insufficient", map[string]bool{}
		for range balances + 1 {
			if root.advance(credited) {
				want = "committed"
			}
		}
		endings[want]++
		w := newWorld(t, strings.TrimSpace(state), nil)
		w.restarts = seed%8 == 0
		w.submit(w.fresh("t", "a", root.String()))
		w.settleIn(seed)
		if w.wantEnding("t", want); t.Failed() {
			t.Fatalf("%v, with seed %d", root, seed)
		}
		w.wantIdle()
	}
	if len(endings) != 2 {
		t.Errorf("the trees ended as %v", endings)
	}
}
