package blockpath

import (
	"testing"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
)

func TestARootTakesAnAcknowledgementBeforeItAnswersAQuery(t *testing.T) {
	t.Run("quiet", func(t *testing.T) { testAcknowledgementBeforeQuery(t, nil) })
	t.Run("busy", func(t *testing.T) { testAcknowledgementBeforeQuery(t, map[string]int{"bob": 1}) })
}

func testAcknowledgementBeforeQuery(t *testing.T, undecided map[string]int) {
	w := newWorld(t)
	w.cross(crossing)
	w.until("fx has the commit", crossing, func() bool {
		return w.fx.View().Peers["cash"].Received == w.cash.View().Peers["fx"].Sent
	})
	w.run(3 * leastGap / 2)
	height, leader := len(w.cash.blocks), w.cash.seat(w.cash.leader)
	view := *leader.view
	view.Undecided, leader.view = undecided, &view
	query := testbed.SignQuery(&wire.Query{Ledger: "cash", Signer: "alice", ExpiresMs: w.now.UnixMilli() + 60_000})
	leader.step(func() { leader.Submit(w.now, []pool.Request{{Kind: pool.Query, Submitter: "alice", Raw: query}}) })
	w.until("the query is answered", crossing, func() bool { return len(w.cash.blocks) > height })
	if block := w.cash.blocks[height].Decoded; len(block.Queries) != 1 || len(block.Deliveries) != 1 {
		t.Errorf("the block has %d queries and %d deliveries", len(block.Queries), len(block.Deliveries))
	}
}
