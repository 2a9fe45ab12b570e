package ledger_test

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/outside"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/wire"
)

// journalOf reports some answers, and returns what the journal then says.
func (w portWorld) journalOf(answers ...port.Answer) (journal port.Journal) {
	for _, leaf := range w.block(w.ledger("b"), &wire.Payload{Queries: [][]byte{w.signedReport("bob", answers...)}}).Leaves {
		if request.IsJournal(leaf.GetEvent()) {
			require.NoError(w.t, json.Unmarshal(leaf.GetEvent().Data, &journal))
		}
	}
	return journal
}

func TestAConfirmKeepsItsTurnHoweverLateItIsAnswered(t *testing.T) {
	w := newPortWorld(t)
	answer := func(id port.ID, verb port.Verb, state port.State) port.Answer {
		return port.Answer{ID: id, Verb: verb, State: state}
	}
	ids := []port.ID{w.try("spends"), w.try("late"), w.try("split")}
	spends, late, split := ids[0], ids[1], ids[2]
	for _, id := range []port.ID{late, split, spends} {
		w.report("bob", answer(id, port.Try, port.Held))
		w.settle()
	}
	last := w.journalOf(answer(spends, port.Confirm, port.Confirmed)).Orders[0].Turn
	first := w.journalOf(answer(late, port.Confirm, port.Confirmed)).Orders[0].Turn
	w.report("bob", answer(split, port.Confirm, port.Unknown))
	brief := &wire.PortQuery{Port: "s", Action: &wire.PortQuery_OpenAfter{OpenAfter: []byte{}}, Brief: true}
	second := w.askPort(outside.QueryIn(w.ledger("b").View().Format, "b", "bob", w.nowMs, brief)).Port.Open[0].Turn

	require.Empty(t, w.enact("b", tryingAgain(split)))
	w.report("bob", answer(split, port.Try, port.Held))
	again := w.journalOf(answer(split, port.Confirm, port.Confirmed)).Orders[0].Turn
	require.IsIncreasing(t, []uint64{0, first, second, last, again})
}
