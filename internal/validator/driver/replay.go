package driver

import (
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// replay reads ahead in the archive, for as long as that has the blocks that are being executed.
type replay struct {
	certificates []*wire.Certificate
	ended        bool
}

// recordOf returns what this validator's disk says of a block's height, for the block path to compare with its header.
func (d *Driver) recordOf(block order.Block) blockpath.Record {
	record, r := blockpath.Record{Signed: block.Signed}, &d.replay
	if len(r.certificates) == 0 && !r.ended {
		r.certificates, _ = d.config.Archived(block.Height, blockpath.Window)
		r.ended = len(r.certificates) == 0
	}
	if !r.ended {
		record.Certificate, r.certificates = r.certificates[0], r.certificates[1:]
	}
	return record
}
