package virtual

import (
	"flag"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/scenario/workload"
)

var (
	mbit  = flag.Int("mbit", 0, "what each machine can send from the third second on")
	after = flag.Duration("after", 0, "for how long before the end the uplinks are fast again")
)

// With -mbit 50 -rate 10000 -duration 45s -timeline -v, this prints how much gets through uplinks that are too slow.
func TestNarrow(t *testing.T) {
	if *mbit == 0 {
		t.Skip("it needs -mbit")
	}
	narrow := &Narrow{From: 2 * time.Second, Lasts: *duration - 2*time.Second - *after, Mbit: *mbit}
	for what, count := range measure(t, Options{Layout: workload.FourSites(workload.Genesis{}), Narrow: narrow}).Tally {
		if strings.Contains(what, "leader") || strings.Contains(what, "complain") {
			t.Log(count, what)
		}
	}
}
