package fleet

import (
	"testing"
	"time"
)

func TestASeatThatIsFewBlocksButManySecondsBehindIsNotReady(t *testing.T) {
	s := newSurvivors(t, 1)
	s.makeQuick()
	s.commit(time.Minute)
	slow := s.seated()[6]
	d := slow.replica.driver
	slow.starved = time.Second / executeUnits
	for s.tip().View.Height < slow.published+30 {
		s.submit()
		s.run(200 * time.Millisecond)
	}
	s.run(10 * time.Second)
	if !d.KeepsUp() || d.Stalled() == "" {
		t.Fatalf("%v is at height %d of %d, and gives this reason not to be ready: %q",
			slow, slow.published, s.tip().View.Height, d.Stalled())
	}
	slow.starved = 0
	s.commit(time.Minute)
	s.commit(time.Minute)
	if why := d.Stalled(); why != "" {
		t.Fatal(why)
	}
}
