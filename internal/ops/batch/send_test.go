package batch

import (
	"errors"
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

func TestARunFailsIfALineWasSplitAfterItWasReported(t *testing.T) {
	line := &Line{ID: "PAY-1", Method: "a/t.go", Signers: []string{"bob"}}
	paid := &used{call: line, committed: true, applied: true}
	m := &model{ids: map[usedKey]*used{{line.owner(), line.ID}: paid}}
	sender := Sender{Client: m, Keys: map[string]client.Signer{"bob": {Name: "bob"}}}
	job := &Job{Tally: newTally(1, false), sender: sender, committed: []*Line{line}}
	if err := job.Finish(t.Context()); err != nil {
		t.Errorf("a line that stands gives %v", err)
	}
	paid.split = true
	if err := job.Finish(t.Context()); !errors.Is(err, client.ErrSplit) {
		t.Errorf("a line that is split gives %v", err)
	}
}
