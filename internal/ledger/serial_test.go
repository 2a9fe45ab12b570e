package ledger_test

import (
	"slices"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// cutBesideLiar cuts a, which b then tells any steps.
func (w cutWorld) cutBesideLiar(kept testbed.Checkpoint, steps ...*ledgerpb.Levelling) {
	a, lie := w.ledger("a"), &ledgerpb.Batch{Version: limits.Version}
	file := must(a.Cut(kept, ledger.CutTerms{}))
	w.block(a, &wire.Payload{})
	for _, step := range append(steps, &ledgerpb.Levelling{Done: &ledgerpb.Done{}}) {
		lie.Levelling = append(lie.Levelling, testbed.Encode(step))
	}
	w.block(a, &wire.Payload{Deliveries: []*wire.Delivery{a.Forged("b", [][]byte{testbed.Encode(lie)})}})
	w.accept(file, "c", "d")
}

func TestAFaultyPeerUsesUpNoIDThoughItTriesManyTags(t *testing.T) {
	long.Test(t)
	w := newCutWorld(t, nil)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("sale", "a", "call c [ put k 1 ]"))
	w.run()
	steps := []*ledgerpb.Levelling{{Standing: &ledgerpb.Standing{}}}
	var guesses []*ledgerpb.Commit
	for serial := range uint64(1 << 15) {
		guesses = append(guesses, &ledgerpb.Commit{Serial: serial, Signers: []string{"alice"}, Id: "x"})
	}
	for some := range slices.Chunk(guesses, 256) {
		steps = append(steps, &ledgerpb.Levelling{Taken: &ledgerpb.Record{Commits: some}})
	}
	w.cutBesideLiar(kept, steps...)
	w.submit(w.call("x", "a", "put x 1"))
	if w.expect(map[string]bool{"a": true}, "x"); !slices.Equal(w.splits(), []string{"a: event split of sale"}) {
		t.Errorf("the splits are %v", w.splits())
	}
}
