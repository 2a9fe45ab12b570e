package validator

import (
	"bytes"
	"context"
	"maps"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Machines that are put back with their marks look like machines that have been restarted. Only a witness outside them can tell,
// and a shipped backup is one, as another ledger is. So at each start a shipper shows the last certificate there to every seat.
// Each holds it against its own blocks until it has passed that height, and stops if the two cannot be of one history.
// The shipper adds no block to that backup before its own validator has checked so far.
//
// Nobody waits for the storage, and nothing is believed but a quorum's signature, so neither the storage nor a liar can stop a
// ledger that has lost nothing.

const shippedCheckEvery = 200 * time.Millisecond

// shippedBlocks has the last certificate that each validator has shown from its backup.
type shippedBlocks struct {
	mu    sync.Mutex
	shown map[mesh.Key]*wire.Certificate
}

func (s *shippedBlocks) add(from mesh.Key, last *wire.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.shown == nil {
		s.shown = map[mesh.Key]*wire.Certificate{}
	}
	s.shown[from] = last
}

func (s *shippedBlocks) moveTo(pending map[mesh.Key]*wire.Certificate) {
	s.mu.Lock()
	defer s.mu.Unlock()
	maps.Copy(pending, s.shown)
	clear(s.shown)
}

func (r *replica) watchShipped(ctx context.Context) error {
	pending := map[mesh.Key]*wire.Certificate{}
	for ticks := time.Tick(shippedCheckEvery); ; {
		select {
		case <-ctx.Done():
			return nil
		case <-ticks:
		}
		holds, height := pending[r.self] != nil, r.driver.View().Height
		maps.DeleteFunc(pending, r.checkShipped)
		switch {
		case !holds || r.shipping.Shipper == nil || ctx.Err() != nil: // A check that fails has ended the context.
		case pending[r.self] == nil:
			r.shipping.Release()
		default:
			r.shipping.ReleaseThrough(height)
		}
		r.shipped.moveTo(pending) // Its own is checked a tick after it was first sent, since that may stop this validator.
		r.showShipped(pending[r.self])
	}
}

func (r *replica) showShipped(last *wire.Certificate) {
	if last == nil {
		return
	}
	message, _ := proto.Marshal(&nodepb.Past{Shipped: last}) // It has no strings, which alone can make this fail.
	if len(message) > 2*limits.HeaderBytes {                 // The storage has made it up.
		return
	}
	for _, seat := range r.otherSeats() {
		r.channel(mesh.Archive).Send(seat, message)
	}
}

func (r *replica) checkShipped(_ mesh.Key, last *wire.Certificate) (done bool) {
	view := r.driver.View()
	header, err := anchor.Decode(last.GetHeader())
	if err != nil || !isOfEpoch(view, header.Header) {
		return true
	}
	r.driver.Shown("a shipped backup", last)
	return view.Height >= header.Height
}

// isOfEpoch reports whether a block is known to be of the ledger's present epoch, and not of one with the same number that its
// operators have given up. Before format 6 a block does not name the cut that it follows, so it may follow a rival.
func isOfEpoch(view *ledger.View, header *wire.Header) bool {
	return header.Epoch == view.Validators.GetEpoch() && header.Cut == nil &&
		header.Cuts == view.Cuts && bytes.Equal(header.AfterCut(), view.CutDigest)
}
