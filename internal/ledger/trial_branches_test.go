package ledger_test

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/overlay"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// A throng's own trees are shallow, and their branches seldom meet. In these, the branches of one tree all use one record and one
// balance, start side by side, and are awaited in any order.

const usualTangles = 21

var tangleSeeds = flag.Int("tangles", usualTangles, "how many seeds compare several threads with one on branches that clash")

// tangle writes the script of one tree.
type tangle struct {
	*rand.Rand
	// home is the ledger on which the branches meet, and away is another.
	home, away      string
	record, balance string
	// Of a hundred touches, so many are of the balance, and so many are of a kind that no trial can take. Of a hundred others, so
	// many change the record.
	money, rare, writes int
}

func (s tangle) touch() string {
	switch kind := s.IntN(100); {
	case kind < s.rare:
		return oneOf(s.Rand, "scan "+s.record, "balance "+s.balance, "open "+s.record+"n", "add "+s.record+"n 2", "append log 1",
			"get log/@log", "delete "+s.record, "get hot", "put hot 1", "reject no", "spend 20000",
			"put "+s.record+" "+strings.Repeat("v", 5000))
	case kind < s.rare+s.money:
		return fmt.Sprint("add ", s.balance, " ", oneOf(s.Rand, 0, 4, -4, 8, -8, 1000, -1000))
	}
	if s.IntN(100) < s.writes {
		return oneOf(s.Rand, "update "+s.record, "put "+s.record+" v", "put "+s.record+" w")
	}
	return "get " + s.record
}

// inRounds has stretches of local branches. A call abroad ends each, so the next runs in a later block, on the holds of the last.
// The first is short and the later ones mostly read, since most trees would otherwise clash at once.
func (s tangle) inRounds() string {
	var steps []string
	var branches []int
	length := 1 + s.IntN(2)
	s.writes = 80
	for calls, rounds := 0, 2+s.IntN(2); rounds > 0; rounds-- {
		for range length {
			switch kind := s.IntN(10); {
			case kind < 4 || len(branches) == 0:
				steps, branches, calls = append(steps, fmt.Sprintf("start %s [ %s ]", s.home, s.touch())), append(branches, calls), calls+1
			case kind < 7:
				steps = append(steps, fmt.Sprint("join ", oneOf(s.Rand, branches...)))
			default:
				steps = append(steps, s.touch())
			}
		}
		length, s.writes = 3+s.IntN(3), 15
		if rounds > 1 {
			steps, calls = append(steps, "call "+s.away+" [ ]"), calls+1
		}
	}
	return strings.Join(steps, " ")
}

// nested has branches that leave the ledger, come back, branch again and forward.
func (s tangle) nested(depth int) string {
	var steps []string
	callee := func() string {
		return fmt.Sprintf(" %s [ %s ]", oneOf(s.Rand, s.home, s.home, s.away), s.nested(depth+1))
	}
	calls := 0
	for range 1 + s.IntN(6-2*depth) {
		switch kind := s.IntN(10); {
		case kind < 4 && depth < 2:
			steps, calls = append(steps, oneOf(s.Rand, "call", "start", "start")+callee()), calls+1
		case kind < 6 && calls > 0:
			steps = append(steps, fmt.Sprint("join ", s.IntN(calls)))
		default:
			steps = append(steps, s.touch())
		}
	}
	if depth < 2 && s.IntN(10) == 0 {
		steps = append(steps, "forward"+callee())
	}
	return strings.Join(steps, " ")
}

// fanned has more answers in one batch than a thread looks ahead, so that two threads meet at one tree.
func (s tangle) fanned() string {
	leg := oneOf(s.Rand, "", fmt.Sprint("add ", s.balance, " ", -math.MaxInt64), fmt.Sprint("add ", s.balance, " ", -math.MaxInt64))
	return strings.Repeat(fmt.Sprintf("start %s [ %s ] ", s.away, leg), 6+s.IntN(10)) +
		strings.Repeat(fmt.Sprintf("start %s [ start %s [ ] ] ", s.home, s.away), 1+s.IntN(3))
}

func (s tangle) script(root string) string {
	script := oneOf(s.Rand, s.inRounds, s.inRounds, s.fanned, func() string { return s.nested(0) })()
	if root != s.home {
		return fmt.Sprintf("call %s [ %s ]", s.home, script)
	}
	return script
}

// entangle has a throng send tangles in place of its own calls, and send again those that are refused.
func (g *throng) entangle() {
	style := tangle{Rand: g.Rand, money: oneOf(g.Rand, 0, 0, 30, 80), rare: oneOf(g.Rand, 0, 0, 5), writes: 40}
	sent := map[string][]*wire.Call{}
	g.amend = func(l *testbed.Ledger, payload *wire.Payload) {
		count := len(payload.Calls)
		payload.Calls = nil
		for _, call := range sent[l.Name] {
			if outcome := g.outcomes[call.Id]; count > 0 && !call.DryRun && outcome.GetStatus() == wire.Status_STATUS_REFUSED {
				payload.Calls = append(payload.Calls, testbed.SignCall(call, outcome.Attempt+1))
			}
		}
		for range count {
			s, id := style, fmt.Sprint(l.Name, len(sent[l.Name]))
			s.home, s.record, s.balance = oneOf(g.Rand, l.Name, l.Name, l.Name, "a"), "t/"+id, fmt.Sprint("f", g.IntN(g.keys))
			s.away = throngLedgers[(slices.Index(throngLedgers, s.home)+1+g.IntN(2))%len(throngLedgers)]
			call := &wire.Call{
				Id: id, Method: l.Name + "/s.run", Args: []byte(s.script(l.Name)), ExpiresMs: g.nowMs + 60_000, DeadlineMs: 5000,
				Signers: []string{"alice", "bob"}[:oneOf(g.Rand, 1, 1, 2)], DryRun: g.IntN(20) == 0, Cut: l.View().SignedCut,
			}
			sent[l.Name], payload.Calls = append(sent[l.Name], call), append(payload.Calls, testbed.SignCall(call, 1))
		}
	}
}

func TestThreadsChangeNoResultOfBranchesThatClash(t *testing.T) {
	long.Test(t)
	causes, accepted := map[reason.Cause]int{}, 0
	for seed := range *tangleSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newThrong(t, seed, crewFor(seed))
			g.entangle()
			g.run(14)
			for _, outcome := range g.outcomes {
				causes[reason.Cause(outcome.Fault.GetCause())]++
			}
			accepted += g.trials.Accepted
		})
	}
	t.Log(accepted, "trials stood, and the trees ended by", causes)
	require.Positive(t, accepted)
	require.Positive(t, causes[reason.Unordered])
	require.Positive(t, causes[""], "trees that commit")
}

// The race detector needs a build of its own, so only `make mutants` plants the second bug.
func TestBugsInTheChecksOfATrialOfBranchesAreCaught(t *testing.T) {
	long.Test(t)
	search := []string{"-run", "^TestThreadsChangeNoResultOfBranchesThatClash$", "-failfast", "-tangles", strconv.Itoa(usualTangles)}
	t.Run("the place of a repeated claim", func(t *testing.T) {
		edit := overlay.Edit{File: "hold/claim.go", Text: "!own.precedes", Wrong: "!repeated && !own.precedes"}
		overlay.Catch(t, edit, "was admitted, and got the verdict", search...)
	})
	t.Run("a look into a tree that has been freed", func(t *testing.T) {
		edit := overlay.Edit{File: "helper.go", Text: "p.trial.Load() == &h.placeholder", Wrong: "slices.Contains(h.reserved, p)"}
		edit.Apply(t)
		if *throngSeeds > usualThrongs {
			overlay.Catch(t, edit, "DATA RACE", append([]string{"-race"}, search...)...)
		}
	})
}
