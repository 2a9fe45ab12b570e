package hold

import (
	"math"
	"math/rand/v2"
	"testing"

	"harbourline.example/calltree/internal/ledger/tree"
)

// A tree's calls may come by way of ledgers of two formats, or of a faulty one, so only some of its changes are counted in
// its flows.
func TestNoMixOfChangesLeavesTheRange(t *testing.T) {
	amounts := []int64{1, 3, 7, -1, -3, -7, math.MaxInt64, math.MaxInt64 - 5, math.MinInt64, -math.MaxInt64}
	for seed := range uint64(4000) {
		random := rand.New(rand.NewPCG(seed, 0))
		balance := []int64{0, 10, math.MaxInt64 - 10, math.MaxInt64}[random.IntN(4)]
		table, owner := newPayingTable(memory{"f": Balance(balance)}), &Owner{}
		for range 12 {
			add, amount := table.AddInAnyOrder, amounts[random.IntN(len(amounts))]
			if random.IntN(3) == 0 {
				add = table.Add
			} else if seed >= 2000 {
				add = func(owner *Owner, at tree.Position, key string, amount int64) Verdict {
					return table.AddBesideRivals(owner, at, key, amount, Order(random.IntN(3)))
				}
			}
			at := tree.Position{Step: tree.Step{Path: string(byte(random.IntN(2)))}, Above: []uint64{0}}
			if add(owner, at, "f", amount) != Granted {
				continue
			}
			balance += amount
			if balance < 0 { // A sum that passes the top wraps round.
				t.Fatalf("seed %d: %d was granted, and leaves %d", seed, amount, balance)
			}
		}
	}
}
