package replica

import (
	"github.com/golang/snappy"
	"github.com/klauspost/compress/s2"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A payload is compressed once, by the leader, and then sent six times, and hashed and logged seven times. Votes name the
// compressed bytes, so validators need agree only on how to expand them.

// fill gives a block the application's next payload, and reports whether there was one.
func (r *Replica) fill(block *simplexpb.Block) bool {
	const worthwhile = 256
	block.Payload = r.host.Propose(block.Height)
	if len(block.Payload) < worthwhile {
		return block.Payload != nil
	}
	encode := snappy.Encode
	if r.config.Format != nil && rule.TighterBlocks.In(r.config.Format()) {
		encode = s2.EncodeSnappy // It does not start afresh every 64 KiB, and finds more among signatures and hashes.
	}
	if packed := encode(nil, block.Payload); len(packed) < len(block.Payload) {
		block.Payload, block.Compressed = packed, true
	}
	return true
}

// expanded is a block's payload as the application sees it.
type expanded struct {
	hash    blocklog.Hash
	payload []byte
}

// payloadOf expands a block once for both its preview and its delivery. What cannot be expanded is handed over as it is,
// like any other garbage.
func (r *Replica) payloadOf(hash blocklog.Hash, block *simplexpb.Block) []byte {
	if size, _ := snappy.DecodedLen(block.Payload); !block.Compressed || size > limits.PayloadBytes {
		return block.Payload
	}
	kept := &r.expanded[block.Height%uint64(len(r.expanded))]
	if kept.hash != hash {
		payload, err := snappy.Decode(nil, block.Payload)
		if err != nil {
			return block.Payload
		}
		*kept = expanded{hash, payload}
	}
	return kept.payload
}
