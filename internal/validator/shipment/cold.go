package shipment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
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
	// Shipper returns the shelf's, which alone writes to it. It is nil for a validator that only lends its history.
	Shipper func() *Shipper
}

// shelf returns the one to which the shipper has turned, with the keys that it has now.
func (c Cold) shelf() Shelf {
	if c.Shipper != nil && c.Shipper().begun.Load() {
		return c.Shipper().Shelf
	}
	return c.Shelf
}

// List implements archive.Storage.
func (c Cold) List(ctx context.Context) (all []archive.Stored, err error) {
	shelves := path.Dir(c.Dir)
	objects, err := c.Storage.List(ctx, shelves)
	epochs := EpochsOf(c.Handovers())
	for _, object := range objects {
		owner, name, _ := strings.Cut(strings.TrimPrefix(object.Name, shelves+"/"), "/")
		if span, ok := parseSpan(historyDir, name); ok {
			span = epochs.Kept(span)
			if 0 < span.First && span.First < span.End {
				all = append(all, archive.Stored{Name: object.Name, Owner: owner, First: span.First, End: span.End})
			}
		}
	}
	return all, err
}

// Own implements archive.Storage. A segment may have been shipped in any epoch that kept all its blocks.
func (c Cold) Own(first, end uint64) (names []archive.Stored) {
	epochs, shelf := EpochsOf(c.Handovers()), c.shelf()
	for epoch := uint64(len(epochs)); ; epoch-- {
		name := path.Join(shelf.Dir, Span{epoch, first, end}.name(historyDir))
		names = append(names, archive.Stored{Name: name, Owner: shelf.Name(), First: first, End: end})
		if epoch == 0 || epochs[epoch-1] < end {
			return names
		}
	}
}

// Get implements archive.Storage.
func (c Cold) Get(ctx context.Context, name string) ([]byte, error) {
	return c.shelf().Storage.Get(ctx, name)
}

var errUnproven = errors.New("it has yet to prove that folder its own")

// Put implements archive.Storage. It writes only to a shelf that the shipper has proved the ledger's own.
func (c Cold) Put(ctx context.Context, name string, data []byte) error {
	span, ok := parseSpan(historyDir, path.Join(historyDir, path.Base(name)))
	if !ok || c.Shipper == nil {
		return fs.ErrInvalid
	}
	s := c.Shipper()
	// History is copied from its end, so the block that the shipper awaits would never come.
	if end := s.end.Load(); end != nil && span.First > end.Height {
		s.pressed.Store(true)
	}
	if err := s.prove(ctx); err != nil {
		return err
	}
	if !s.own.Load() || name != path.Join(s.Shelf.Dir, span.name(historyDir)) {
		return fmt.Errorf("%s: %w", path.Dir(path.Dir(name)), errUnproven)
	}
	return s.putSegment(ctx, span, data)
}
