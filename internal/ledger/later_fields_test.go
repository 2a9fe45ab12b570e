package ledger_test

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/encoding/protowire"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func withField(encoded []byte, number protowire.Number, value []byte) []byte {
	return protowire.AppendBytes(protowire.AppendTag(slices.Clone(encoded), number, protowire.BytesType), value)
}

// A liar can read a release before the consortium runs it, and send that release's fields to ledgers which are still in format 2.
// If the replay took any notice of them, it would not give the certified headers, and the upgrade would stop the ledger.
func TestFormatTwoKnowsNoLaterFields(t *testing.T) {
	unchanged := func(encoded []byte) []byte { return encoded }
	adding := func(number protowire.Number, value ...byte) func([]byte) []byte {
		return func(encoded []byte) []byte { return withField(encoded, number, value) }
	}
	for name, c := range map[string]struct {
		marks       int
		batch, head func([]byte) []byte
	}{
		"a mark":                      {1, unchanged, unchanged},
		"too many marks":              {limits.FanOut + 1, unchanged, unchanged},
		"a malformed list of serials": {0, adding(15, 1, 2, 3), unchanged},
		"a head that is a posting":    {0, unchanged, adding(request.PostingField)},
	} {
		w := newWorld(t, "", nil)
		w.upgrade(2)
		b, d := w.ledger("b"), newRogue(w)
		call := d.call(d.tree(1), "b/s.run", "call d [ ]", 0)
		call.Marks = make([]uint64, c.marks)
		batch := testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Calls: []*ledgerpb.Call{call}})
		delivery := b.Forged("d", [][]byte{c.batch(batch)})
		delivery.Head.Leaf = c.head(delivery.Head.Leaf)
		root := merkle.LeafHash(nil, delivery.Head.Leaf)
		header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "d", LeafRoot: root[:]}
		delivery.Certificate = testbed.Certify(b.View().Peers["d"].Validators, testbed.Quorum, testbed.Encode(header))
		w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
		if sent := d.calls("b"); len(sent) != 1 || len(sent[0].Marks) > 0 {
			t.Errorf("given %s, b sent %v", name, sent)
		}
	}
}

func TestFormatTwoAnswersNoQueryWithALaterField(t *testing.T) {
	for _, format := range []uint32{2, limits.Format} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		query := &wire.Query{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", Signer: "alice"}
		query.ExpiresMs = w.nowMs + 1000
		emptyHead := withField(testbed.Encode(query), 9, nil)
		signature := must(identity.Sign(testbed.KeyOf("alice"), request.QueryDigest(emptyHead)))
		answer := w.answerTo(testbed.Encode(&wire.SignedQuery{Query: emptyHead, Signature: signature}))
		if (answer == nil) != (format == 2) {
			t.Errorf("format %d answered %v", format, answer)
		}
	}
}
