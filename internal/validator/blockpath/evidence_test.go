package blockpath

import (
	"bytes"
	"crypto/sha256"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
)

// A liar's true batches, under a false certificate, fill the inbox. The true delivery that vouches for them finds no room.
func TestAFullInboxHoldsNoCertificateThatWasNotChecked(t *testing.T) {
	const filling = limits.PayloadBytes / limits.BatchBytes
	w := newWorld(t)
	w.fx.each(func(v *validator) { v.dead = true })
	leader, received := w.cash.seat(0), w.cash.Received("fx")
	empty := encode(&ledgerpb.Batch{Version: limits.Version}) // It can be read however often it is repeated.
	batches := slices.Repeat([][]byte{bytes.Repeat(empty, limits.BatchBytes/len(empty))}, filling)
	batches = append(batches, empty, bytes.Repeat(empty, 2), bytes.Repeat(empty, 3))
	leader.step(func() {
		// send gives the batches from one place to another, under a header that covers some number of them.
		send := func(seat int, signers uint32, from, to, covered int) {
			d := w.deliveryFromFx(signers, batches[:covered]...)
			d.First, d.Batches = d.First+uint64(from), batches[from:to]
			for _, batch := range batches[to:covered] {
				digest := sha256.Sum256(batch)
				d.Later = append(d.Later, digest[:])
			}
			leader.Receive(w.now, w.fx.seat(seat).peer, Decode(mesh.Relay, fromFx(d)))
		}
		send(5, 1, 0, filling/2, filling/2)
		send(6, 1, filling/2, filling, filling)
		send(1, testbed.Quorum, filling, filling+1, filling+1)
		send(0, testbed.Quorum, filling, filling+2, filling+3)
	})
	most := 0
	// The world fails the test if a forgery is proposed.
	w.until("the batches that found room are executed", 5*time.Second, func() bool {
		most = max(most, leader.carrier.peer("fx").in.bytes)
		return w.cash.Received("fx") >= received+filling
	})
	if most != limits.PayloadBytes {
		t.Errorf("the inbox held up to %d bytes, and is full at %d", most, limits.PayloadBytes)
	}
}
