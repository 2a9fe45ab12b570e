package validator

import (
	"context"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// cool has an archive keep its old history in the backup's storage, if the settings ask for that.
func (r *replica) cool(ctx context.Context, past *archive.Archive, view func() *ledger.View) {
	r.useStorage(ctx, past, view, func() *shipment.Shipper { return r.shipping.Shipper })
}

// cool is the same for a validator that has left, which only reads that history.
func (c Config) cool(ctx context.Context, past *archive.Archive, view func() *ledger.View) {
	c.useStorage(ctx, past, view, nil)
}

func (c Config) useStorage(
	ctx context.Context, past *archive.Archive, view func() *ledger.View, shipper func() *shipment.Shipper,
) {
	if c.LocalHistoryBytes == 0 || c.Backup == nil {
		return
	}
	stored := c.storedHistory(view)
	stored.Shipper = shipper
	past.UseStorage(ctx, archive.ColdConfig{
		Storage: stored,
		Stays:   func() bool { return !rule.HistoryInStorage.In(view().Format) }, LocalBytes: c.LocalHistoryBytes, Log: c.Log,
	})
}

func (c Config) storedHistory(view func() *ledger.View) shipment.Cold {
	return shipment.Cold{Shelf: c.shelf(), Handovers: func() []*wire.Certificate { return view().Handovers }}
}

// historyOnDisk is how much history the validator's own disk is to have, or zero for all.
func (c Config) historyOnDisk() int64 { return max(c.ArchiveBytes, c.LocalHistoryBytes) }
