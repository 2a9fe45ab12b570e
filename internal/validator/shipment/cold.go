package shipment

import (
	"context"
	"path"
	"strings"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// Cold is the history on all of a ledger's shelves, as an archive.Storage for the owner of one of them.
type Cold struct {
	Shelf
	// Handovers returns those that are in the log.
	Handovers func() []*wire.Certificate
}

// List implements archive.Storage.
func (c Cold) List(ctx context.Context) (all []archive.Stored, err error) {
	shelves := path.Dir(c.Dir)
	objects, err := c.Storage.List(ctx, shelves)
	epochs := EpochsOf(c.Handovers())
	for _, object := range objects {
		owner, name, _ := strings.Cut(strings.TrimPrefix(object.Name, shelves+"/"), "/")
		if span, ok := parseSpan(historyDir, name); ok {
			if span = epochs.Kept(span); 0 < span.First && span.First < span.End {
				all = append(all, archive.Stored{Name: object.Name, Owner: owner, First: span.First, End: span.End})
			}
		}
	}
	return all, err
}

// Own implements archive.Storage. A segment may have been shipped in any epoch that kept all its blocks.
func (c Cold) Own(first, end uint64) (names []archive.Stored) {
	epochs := EpochsOf(c.Handovers())
	for epoch := uint64(len(epochs)); ; epoch-- {
		name := path.Join(c.Dir, Span{epoch, first, end}.name(historyDir))
		names = append(names, archive.Stored{Name: name, Owner: c.Validator(), First: first, End: end})
		if epoch == 0 || epochs[epoch-1] < end {
			return names
		}
	}
}

// Get implements archive.Storage.
func (c Cold) Get(ctx context.Context, name string) ([]byte, error) { return c.Storage.Get(ctx, name) }

// Put implements archive.Storage.
func (c Cold) Put(ctx context.Context, name string, data []byte) error {
	return c.whileMounted(ctx, func() error { return c.Storage.Put(ctx, name, data) })
}
