package blockpath

import (
	"github.com/golang/snappy"

	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// Batches repeat names and keys, so compression about halves what a leader sends to other ledgers. Certificates cover the plain
// bytes, so only the two ends of a link know of it.
const (
	// worthPacking is about where a delivery takes more than one packet.
	worthPacking = 1 << 10
	// greatestExpansion is more than Snappy can reach. It keeps a few false bytes from claiming much memory.
	greatestExpansion = 32
)

// deliver sends a message to a validator of another ledger, and may change the message.
func (c *carrier) deliver(p *peer, to mesh.Key, message *relaypb.Message) {
	if rule.PackedBatches.In(c.view.Peers[p.name].Format) {
		pack(message)
	}
	c.send([]mesh.Key{to}, mesh.Relay, message)
}

func pack(message *relaypb.Message) {
	batches := message.GetDelivery().GetBatches()
	if totalBytes(batches) < worthPacking {
		return
	}
	packed := make([][]byte, len(batches))
	for n, batch := range batches {
		packed[n] = snappy.Encode(nil, batch)
	}
	if totalBytes(packed) < totalBytes(batches) {
		message.GetDelivery().Batches, message.Packed = packed, true
	}
}

// unpack expands a message's batches if they are packed. It returns how many bytes that made, and whether all were sound.
func unpack(message *relaypb.Message) (made int, sound bool) {
	if !message.GetPacked() {
		return 0, true
	}
	message.Packed = false
	batches := message.GetDelivery().GetBatches()
	for n, batch := range batches {
		size, err := snappy.DecodedLen(batch)
		if err != nil || size > greatestExpansion*len(batch) || made+size > mesh.Relay.Limit() {
			return made, false
		}
		made += size
		batches[n], err = snappy.Decode(nil, batch)
		if err != nil {
			return made, false
		}
	}
	return made, true
}

func totalBytes(batches [][]byte) (total int) {
	for _, batch := range batches {
		total += len(batch)
	}
	return total
}
