package comet

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/order/comet/cometpb"
)

// withoutState returns a replica that has decided five blocks, has pruned the first two, and has lost its application's state.
func withoutState(t *testing.T) *driven {
	d := drive(t, 0)
	for height := uint64(1); height <= 5; height++ {
		must(t, d.log.saveDecision(chainAt(height).decision("own")))
	}
	must(t, d.log.prune(3))
	must(t, d.replay(t.Context()))
	return d
}

// echoes counts the answers to starters' questions.
type echoes struct{ count int }

func (e *echoes) Send(_ order.NodeKey, data []byte) {
	if message, _ := decode(data); message.GetStatus().GetEcho() != 0 {
		e.count++
	}
}

func TestAReplicaThatRebuildsItsStateTakesNoPartWhereItHasDecided(t *testing.T) {
	d, sent := withoutState(t), new(echoes)
	d.Network = sent
	d.answer(2, &cometpb.Status{}, 0)
	d.serve(0, chainAt(1).decision("fetched"))
	d.answer(2, &cometpb.Status{Starting: true, Question: 7}, 0, 1, 2, 3)
	if d.CaughtUp() || d.instance != nil || sent.count > 0 {
		t.Errorf("at a height that it has pruned: caught up %v, voting %v, answers %d", d.CaughtUp(), d.instance != nil, sent.count)
	}
}

func TestAReplicaThatRebuildsItsStateGoesOnFromItsOwnLog(t *testing.T) {
	d := withoutState(t)
	d.answer(3, &cometpb.Status{Starting: true}, 0, 1, 2, 3)
	d.serve(0, chainAt(1).decision("fetched"), chainAt(2).decision("fetched"))
	for range 3 {
		d.Wake() // So that the step does not wait.
		must(t, d.step(t.Context()))
	}
	if !slices.Equal(d.delivered, []string{"fetched", "fetched", "own", "own", "own"}) {
		t.Fatalf("delivered %q", d.delivered)
	}
	if !d.CaughtUp() || !d.agree() {
		t.Error("it takes no part in the next block")
	}
}
