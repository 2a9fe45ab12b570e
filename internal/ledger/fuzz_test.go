package ledger_test

import (
	"crypto/sha256"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// busyWorld has a tree rooted at b that waits for a, and one rooted at a on its way to b.
func busyWorld(t testing.TB) *world {
	w := newWorld(t, "b f 10", nil)
	w.submit(w.call("t1", "b", "add f -1 start a [ call b [ get k ] ] call a [ reject no ]"))
	w.submit(w.call("t2", "a", "call b [ add f -1 forward a [ ] ]"))
	w.deliver(w.ledger("b"), w.ledger("a"))
	return w
}

// FuzzPayload is a lying leader: whatever it orders, the ledger goes on and can be saved.
func FuzzPayload(f *testing.F) {
	w := busyWorld(f)
	b := w.ledger("b")
	f.Add(testbed.Encode(&wire.Payload{
		Version: limits.Format, Readings: b.Readings(w.nowMs), Deliveries: []*wire.Delivery{w.pending(w.ledger("a"), b)},
		Calls:   [][]byte{testbed.SignCall(w.call("t3", "b", "put k x"), 1)},
		Decrees: [][]byte{b.Decree(&wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "bob"}}})},
	}))
	f.Fuzz(func(t *testing.T, payload []byte) {
		b := busyWorld(t).ledger("b")
		if _, err := b.Ledger.Execute(ledger.Decode(testbed.Consortium, "b", payload, testbed.Verifier{})); err != nil {
			t.Fatal(err)
		}
		if err := b.Restart(b.Checkpoint()); err != nil {
			t.Fatal(err)
		}
	})
}

// FuzzBatch is a whole registered ledger gone bad, which certifies anything.
func FuzzBatch(f *testing.F) {
	for _, batch := range busyWorld(f).ledger("a").Sent("b") {
		f.Add(batch.Bytes)
	}
	f.Fuzz(func(t *testing.T, batch []byte) {
		w := busyWorld(t)
		w.restarts = true
		digest := sha256.Sum256(batch)
		head := &wire.StreamHead{Destination: "b", Sequence: 1, Chain: stream.Link(nil, digest[:])}
		proof := &wire.Proof{Leaf: testbed.Encode(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: head}})}
		leaves := merkle.New([][32]byte{merkle.LeafHash(nil, proof.Leaf)})
		root := leaves.Root()
		proof.Path = leaves.Path(0)
		header := &wire.Header{Version: limits.Version, Consortium: testbed.Consortium, Ledger: "a", LeafRoot: root[:]}
		certificate := testbed.Certify(w.ledger("a").View().Validators, testbed.Quorum, testbed.Encode(header))
		b := w.ledger("b")
		delivery := &wire.Delivery{Certificate: certificate, Head: proof, First: 1, Batches: [][]byte{batch}}
		w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{delivery}})
		w.nowMs += limits.DefaultDeadlineMs + 1
		if w.block(b, &wire.Payload{}); w.outcomes["t1"] == nil {
			t.Error("a tree outlived its deadline")
		}
	})
}
