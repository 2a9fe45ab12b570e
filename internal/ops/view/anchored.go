package view

import (
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// IsAnchored reports whether a receipt that a trust has verified is tied to a handover. A ledger that has the same handover then
// has the receipt's block in its history, even if it has pruned that.
func IsAnchored(trust *receipt.Trust, header *wire.Header, verified *wire.Receipt) bool {
	return len(verified.Anchor) > 0 && header.Version != limits.FirstVersion &&
		header.Epoch < trust.Validators(header.Ledger).GetEpoch()
}
