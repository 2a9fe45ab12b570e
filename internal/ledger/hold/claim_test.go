package hold

import (
	"math"
	"math/rand/v2"
	"testing"

	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
)

// Grant panics if the table refuses a claim, or works more for it than it may.
func TestEveryChangeThatIsClaimedBesideRivalsIsGranted(t *testing.T) {
	granted := 0
	for seed := range uint64(20_000) {
		random, p := rand.New(rand.NewPCG(seed, 0)), plannedTree{}
		store := memory{"f": Balance([]int64{0, math.MaxInt64 - 7}[seed%2] + random.Int64N(8))}
		table, owner := NewTable(store), new(Owner)
		table.Format = limits.Format
		claims := Claims{Table: table, Get: store.Get, Glance: store.Get}
		direct, verdict := random.IntN(6), Granted
		for all, made := p.grow(random, tree.Position{}, 0), uint(0); made != all && verdict == Granted; {
			next := random.IntN(len(p))
			c := p[next]
			if made>>next&1 == 1 || c.after&^made != 0 {
				continue
			}
			if direct > 0 {
				verdict = table.AddBesideRivals(owner, c.at, "f", c.amount, Free)
			} else {
				verdict = claims.AddBesideRivals(owner, c.at, "f", c.amount, Free)
			}
			made, direct = made|1<<next, direct-1
		}
		for i := 0; verdict == Granted && i < len(claims.Made()); i++ {
			claims.Made()[i].Grant(table, owner)
			granted++
		}
	}
	if granted < 1000 {
		t.Errorf("only %d claims were admitted", granted)
	}
}

func TestAClaimCountsTheWorkOfItsStretches(t *testing.T) {
	store := memory{"f": Balance(0)}
	table, owner := NewTable(store), new(Owner)
	table.Format = limits.Format
	claims := Claims{Table: table, Get: store.Get, Glance: store.Get}
	for step := range 20 * limits.FanOut {
		at := tree.Position{Step: tree.Step{Path: string([]byte{byte(step / limits.FanOut)}), Started: step % limits.FanOut}}
		at.Above = []uint64{0}
		claims.Begin()
		if claims.AddBesideRivals(owner, at, "f", 1, Free) == Granted {
			claims.Made()[0].Grant(table, owner)
		} else if step == 0 || table.AddBesideRivals(owner, at, "f", 1, Free) != Granted {
			t.Fatal("a credit was refused at step", step)
		}
	}
}
