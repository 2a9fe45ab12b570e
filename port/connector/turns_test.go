package connector_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/wire"
)

func TestLostOrdersAreNamedInTheOrderInWhichTheyWerePaid(t *testing.T) {
	inWorld(t, func(w *world) {
		w.past(5)
		clear(w.states)
		// The first two are from before turns, and the third has been paid again by an earlier repair.
		w.journal = []port.ID{idOf(2), idOf(1), idOf(3), idOf(4), idOf(5), idOf(3)}
		w.turns = []uint64{0, 0, 10, 50, 20, 60}
		// The answers to these two were lost with the system, and the ledger has yet to hear that the last is split.
		w.drawn += 2
		for count, turn := range map[uint64]uint64{6: 40, 7: 30} {
			id := idOf(count)
			order := &wire.PortOrder{Verb: uint32(port.Confirm), Id: id[:]}
			w.splits = append(w.splits, &wire.OpenOrder{Order: order, Split: count == 6, Turn: turn})
		}
		var again []uint64
		for _, f := range must(w.witness().Audit(w.t.Context())).Findings {
			if f.Kind == connector.Lost || f.HoldLost {
				again = append(again, f.Hold.ID.Count())
			}
		}
		if fmt.Sprint(again) != "[1 2 5 7 6 4 3]" {
			t.Errorf("a repair would go by %v", again)
		}
	})
}
