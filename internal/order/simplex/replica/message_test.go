package replica

import (
	"encoding/hex"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

func TestSignedBytesArePinned(t *testing.T) {
	hash := hashBlock(&simplexpb.Block{Epoch: 1, Slot: 2, Height: 3, Parent: make([]byte, 32), Payload: []byte("payload")})
	vote := Digest([]byte("consortium"), "cash", &simplexpb.Statement{Kind: finalize, Epoch: 1, Slot: 2, Height: 3, Hash: hash[:]})
	skipped := Digest([]byte("consortium"), "cash", &simplexpb.Statement{Kind: skip, Epoch: 1, Slot: 5, Since: 2})
	for want, got := range map[string][32]byte{
		"61ab0028e3396a3d07ad4be81272c9dc01dda50e7367c2bc1dca7a48609aeee1": hash,
		"2819ea9ed427bafaae3e115b8f0c26ee3385aa6101cde9224af10cdba2173fb9": vote,
		"68931849f48070ea954985007357594158a54714fe793f28dd6fa2f009c03993": skipped,
	} {
		if hex.EncodeToString(got[:]) != want {
			t.Errorf("got %x, want %s", got, want)
		}
	}
}

func TestMalformedMessagesAreRefused(t *testing.T) {
	hash, signatures := make([]byte, 32), make([]byte, 5*64)
	final := &simplexpb.Statement{Kind: finalize, Slot: 1, Height: 1, Hash: hash}
	for want, messages := range map[string][]*simplexpb.Message{
		"version 2": {{Version: 2}},
		"certificate": {
			{Finalized: &simplexpb.Certificate{Signers: 0b11111, Signatures: signatures}},
			{Finalized: &simplexpb.Certificate{Statement: final, Signers: 0b1111, Signatures: signatures}},
			{Finalized: &simplexpb.Certificate{Statement: final, Signers: 0b11111, Signatures: signatures[1:]}},
			{Skipped: &simplexpb.Certificate{Statement: final, Signers: 0b11111, Signatures: signatures}},
		},
		"vote": {
			{Notarize: &simplexpb.Vote{Statement: final, Signature: signatures[:64]}},
			{Finalize: &simplexpb.Vote{Statement: final}},
			{Skip: &simplexpb.Vote{Statement: &simplexpb.Statement{Kind: skip, Slot: 1, Since: 1}, Signature: signatures[:64]}},
		},
		"block": {
			{Proposal: &simplexpb.Block{Height: 1}},
			{Proposal: &simplexpb.Block{Slot: 1, Height: 1, Parent: hash[1:]}},
			{Fetched: &simplexpb.Block{Slot: 1, Height: 1, Payload: make([]byte, limits.PayloadBytes+1)}},
		},
		"fetch": {{Fetch: &simplexpb.Fetch{GapHash: hash[1:]}}},
	} {
		for i, m := range messages {
			m.Version = max(m.Version, limits.OrderVersion)
			encoded, err := proto.Marshal(m)
			if err != nil {
				t.Fatal(err)
			}
			if _, err := Decode(encoded); err == nil || !strings.Contains(err.Error(), want) {
				t.Errorf("%s %d: got %v", want, i, err)
			}
		}
	}
}

// FuzzReceive has the leader say anything at all to a ledger, which must neither fork nor stop.
func FuzzReceive(f *testing.F) {
	w := settledWorld(1, 0)
	var shapes []int
	w.filter = func(_, _ *node, m *Message) *Message {
		if size := proto.Size(m.Message); !slices.Contains(shapes, size) {
			shapes = append(shapes, size)
			encoded, err := proto.Marshal(m.Message)
			if err != nil {
				f.Fatal(err)
			}
			f.Add(encoded)
		}
		return m
	}
	w.seats[3].kill()
	w.order()
	w.seats[0].kill()
	w.order()
	w.seats[3].start()
	w.order()

	f.Fuzz(func(t *testing.T, encoded []byte) {
		m, err := Decode(encoded)
		if err != nil {
			return
		}
		play(t, settledWorld(1, 0), func(w *world) {
			// The samples come from this world's future, and so hold honest signatures that a liar could not have.
			if w.forges(m) {
				return
			}
			if m.Proposal != nil { // The engine never reads a payload, and the toy application believes any.
				m.Proposal.Payload = w.junk()
				m.hash = hashBlock(m.Proposal)
			}
			w.overhear(m)
			for _, n := range w.seats[1:] {
				w.carry(w.seats[0], n.key, m)
			}
			w.run(10 * time.Millisecond)
			w.order()
		})
	})
}

// forges reports whether a message holds a certificate that verifies though no quorum has signed it.
func (w *world) forges(m *Message) bool {
	proofs := []*simplexpb.Certificate{m.Finalized, m.Notarized, m.Skipped}
	return slices.ContainsFunc(proofs, func(proof *simplexpb.Certificate) bool {
		c, valid := w.seats[1].replica.check(proof)
		return valid && !slices.Contains(w.certifiedIn(0)[c.kind], c.statement)
	})
}
