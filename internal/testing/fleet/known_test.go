package fleet

import (
	"fmt"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// Only a few moments show it, so the disks slow down at each of twenty in turn. Time is virtual, and the seed is fixed.
func TestALeaderStaysIfMostDisksSlowDownAtOnce(t *testing.T) {
	var verdict error
	for after := time.Duration(0); after < time.Second && verdict == nil; after += 50 * time.Millisecond {
		s := newLightLoad(t)
		s.run(after)
		if s.Tally["changes of leader"] > 0 {
			t.Fatalf("the leader has gone while all were well\n%s", s.Fleet)
		}
		for _, m := range s.seated()[:4] {
			m.slowSync = 50 * time.Millisecond
		}
		began := s.Now()
		s.run(5 * time.Second)
		if s.Tally["changes of leader"] > 0 {
			verdict = fmt.Errorf("the leader has gone, after four disks slowed down at %v", began)
		}
	}
	knownbug.Expect(t, verdict, "the leader has gone")
}
