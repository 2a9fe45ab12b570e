package batch

import (
	"testing"
	"time"

	"harbourline.example/calltree/client"
)

func TestALineThatIsNeverAppliedMakesWay(t *testing.T) {
	r := &run{open: 2, underWay: 2, results: map[int]*progress{0: {}, 1: {}}}
	began := time.Now()
	r.take(news{place: 0, outcome: new(client.Outcome)})
	if r.makeWay(began); r.underWay != 2 {
		t.Errorf("a line that has only just been saved has made way")
	}
	if r.makeWay(time.Now().Add(applyWait)); r.underWay != 1 || r.open != 2 {
		t.Errorf("%d lines are under way, and %d are open", r.underWay, r.open)
	}
	if r.take(news{place: 0, applied: true}); r.underWay != 1 || r.open != 1 {
		t.Errorf("once it is applied, %d lines are under way, and %d are open", r.underWay, r.open)
	}
}
