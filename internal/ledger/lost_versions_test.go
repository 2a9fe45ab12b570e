package ledger

import (
	"crypto/sha256"
	"fmt"
	"testing"
)

// meetings counts the pairs of some rival cuts that give one number to two sources, if each goes on to give out some numbers.
func meetings(rivals int, versions uint64) (pairs int) {
	starts := map[uint64]int{}
	for n := range rivals {
		digest := sha256.Sum256(fmt.Append(nil, n))
		place := versionPlace(digest[:]) + versions
		for other := place - versions + 1; other < place+versions; other++ {
			pairs += starts[other]
		}
		starts[place]++
	}
	return pairs
}

func TestRivalCutsOfFewVersionsMeetLessThanOnceInAMillionTimes(t *testing.T) {
	const rivals = 20_000
	if pairs, met := rivals*(rivals-1)/2, meetings(rivals, 3); met > pairs/1_000_000 {
		t.Errorf("%d of %d pairs meet", met, pairs)
	}
}
