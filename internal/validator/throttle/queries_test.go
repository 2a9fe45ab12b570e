package throttle_test

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/throttle"
)

// poll has forty members ask 25 questions each before each of a hundred blocks, and then another ask one now and then.
func poll(block throttle.Traffic) (perBlock int, modestRefused bool) {
	var q throttle.Queries
	taken := 0
	for n := range 100 {
		q.Count(time.UnixMilli(int64(100*n)), block, map[string]int{})
		for asked := range 1000 {
			if member := fmt.Sprint(asked % 40); q.HasRoom(member) {
				q.Take(member)
				taken++
			}
		}
		if n%5 == 0 {
			modestRefused = modestRefused || !q.HasRoom("modest")
			q.Take("modest")
		}
	}
	return taken / 100, modestRefused
}

func TestQueriesGiveWayOnlyToDealsAndOnlyOnBusyMachines(t *testing.T) {
	for _, c := range []struct {
		throttle.Traffic
		least, most int
	}{
		{throttle.Traffic{Idleness: 0.2}, 1000, 1000},
		{throttle.Traffic{Calls: 100, DealBytes: 40_000, Idleness: 1}, 200, 1000},
		{throttle.Traffic{Calls: 100, DealBytes: 40_000, Idleness: 0.2}, 10, 40},
		{throttle.Traffic{DealBytes: 40_000, Idleness: 0.2}, 10, 40},
	} {
		if taken, modestRefused := poll(c.Traffic); taken < c.least || taken > c.most || modestRefused {
			t.Errorf("with %+v, a block has %d queries, and a modest member is refused: %v", c.Traffic, taken, modestRefused)
		}
	}
}
