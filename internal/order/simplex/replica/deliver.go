package replica

import "harbourline.example/calltree/internal/order"

// Deliveries is how many blocks the host may have been given and not yet executed.
const Deliveries = 4

// deliver hands the host the next final blocks, once they are on disk.
func (r *Replica) deliver() {
	for {
		if final, known := r.log.Final(r.at(r.tip + 1)); !known || !r.log.Has(final.Hash) {
			break
		}
		r.tip++
	}
	for r.handed < min(r.tip, r.delivered+Deliveries) {
		final, _ := r.log.Final(r.at(r.handed + 1))
		if !r.log.Synced(final.Hash) && !r.sync() {
			return
		}
		block := r.log.Block(final.Hash)
		if block == nil { // The disk has lost it, so it is fetched again.
			r.tip = r.handed
			return
		}
		r.handed++
		r.rejoin.finalSlot = block.Slot
		payload := r.payloadOf(final.Hash, block)
		if r.tip > r.handed+Deliveries { // It was fetched or is being replayed, so it has had no preview.
			r.host.Preview(payload)
		}
		r.host.Deliver(r.number, order.Block{
			Height: block.Height, Payload: payload, ID: final.Hash[:], Sync: r.lag, Packed: len(block.Payload),
			Signed: r.signedBefore(r.handed, final.Hash), Behind: max(r.finalized.height, r.tip) - r.handed, Trip: r.roundTrip(),
			Proposer: r.proposerOf(block.Height, final.Hash), Overtaken: r.overtakenBy(block.Height, final.Hash),
		})
	}
}
