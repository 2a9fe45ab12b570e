package hold

import (
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger/tree"
)

// plannedChange may be made once those that it comes after have been.
type plannedChange struct {
	at     tree.Position
	amount int64
	after  uint
}

type plannedTree []plannedChange

// grow adds a random segment, and returns the changes that are before its end.
func (p *plannedTree) grow(random *rand.Rand, at tree.Position, before uint) (all uint) {
	var calls []uint
	for range 6 - len(at.Path) {
		switch kind := random.IntN(5); {
		case kind < 2 && len(*p) < 9:
			*p = append(*p, plannedChange{at, []int64{-3, -2, -1, 1, 2, 3}[random.IntN(6)], before})
			before |= 1 << (len(*p) - 1)
		case kind < 4 && len(at.Path) < 2:
			callee := tree.Position{Above: append(slices.Clone(at.Above), at.Awaited)}
			callee.Path = at.Path + string([]byte{byte(at.Started)})
			calls = append(calls, p.grow(random, callee, before))
			all |= calls[at.Started]
			at.Started++
		case len(calls) > 0:
			call := random.IntN(len(calls))
			at.Awaited, before = at.Awaited|1<<call, before|calls[call]
		}
	}
	return all | before
}

// worst is the most that any order of the changes made has moved the balance by one of them, in that one's direction.
func (p plannedTree) worst(made uint, last int) (most int64) {
	for set := made; set != 0; set = (set - 1) & made {
		sum, needed := int64(0), uint(0)
		for rest := set; rest != 0; rest &= rest - 1 {
			c := p[bits.TrailingZeros(rest)]
			sum, needed = sum+c.amount, needed|c.after
		}
		if p[last].amount < 0 {
			sum = -sum
		}
		if needed&^set == 0 && (set&^needed)>>last&1 == 1 {
			most = max(most, sum)
		}
	}
	return most
}

func TestNoOrderNeedsMoreThanAChangeIsWeighedAt(t *testing.T) {
	for seed := range uint64(3000) {
		random, p, h := rand.New(rand.NewPCG(seed, 0)), plannedTree{}, &Hold{}
		for all, made := p.grow(random, tree.Position{}, 0), uint(0); made != all; {
			next := random.IntN(len(p))
			c := p[next]
			if made>>next&1 == 1 || c.after&^made != 0 {
				continue
			}
			made |= 1 << next
			w := weigh(h.stretches, c.at, c.amount, Free)
			h.record(w, c.at, c.amount)
			for i, rival := range p {
				if (made&^c.after)>>i&1 == 1 && rival.amount*c.amount > 0 && p.worst(made, i) > w.need {
					t.Fatalf("seed %d: change %d of %v is weighed at %d, but change %d may need %d", seed, next, p, w.need, i, p.worst(made, i))
				}
			}
		}
	}
}
