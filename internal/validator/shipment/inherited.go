package shipment

import (
	"cmp"
	"context"
	"errors"
	"io/fs"
	"path"
	"slices"
	"time"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
)

// inheritance is the part of a renewal that deals with history which the archive has taken over from other shelves. Those are not
// this shipper's to change, so what lacks the present key there is copied to its own.
type inheritance struct {
	// left is the heights that it has yet to see to. offered is sorted by first heights.
	left    Span
	offered []archive.Stored
	// lender is the owner of the last segment that was of use. Its others are tried first.
	lender string
}

// coldHeights returns those that the archive answers for, and has only in storage.
func (s *Shipper) coldHeights() (heights Span, ok bool) {
	heights.First, _ = s.Archive.Span()
	heights.End = s.Archive.LocalFrom()
	return heights, s.Cold && 0 < heights.First && heights.First < heights.End
}

// renewInherited goes on with that until a time. After a failure it lists the shelves again.
func (s *Shipper) renewInherited(ctx context.Context, until time.Time) (done bool, err error) {
	heights, ok := s.coldHeights()
	if !ok {
		return true, nil
	}
	if s.renewal.inherited == nil {
		s.renewal.inherited = &inheritance{left: heights}
	}
	in, own := s.renewal.inherited, EpochsOf(s.Handovers()).coverage(s.history.spans)
	for {
		in.left.First = own.lacking(in.left.First, in.left.End).First
		if in.left.First >= in.left.End {
			in.offered = nil
			return true, nil
		}
		s.note(&s.unrenewed, errors.New("it has yet to put the history that its backup has taken over under its present key"))
		if in.offered == nil {
			offered, err := Cold{Shelf: s.Shelf, Handovers: s.Handovers}.List(ctx)
			if err != nil {
				return false, err
			}
			slices.SortFunc(offered, func(a, b archive.Stored) int { return cmp.Compare(a.First, b.First) })
			in.offered = offered
		}
		if err := s.inheritNext(ctx, in); err != nil {
			in.offered = nil
			return false, err
		}
		if time.Now().After(until) {
			return false, nil
		}
	}
}

// inheritNext sees to the lowest height that is left. It passes over those of which no copy can be read: the archive reports
// them, and takes them from the other validators.
func (s *Shipper) inheritNext(ctx context.Context, in *inheritance) error {
	if _, err := s.Shelf.locate(ctx); err != nil { // A bare mount point offers nothing.
		return err
	}
	height, next := in.left.First, in.left.End
	for len(in.offered) > 0 && in.offered[0].End <= height {
		in.offered = in.offered[1:]
	}
	var holders []archive.Stored
	for _, segment := range in.offered {
		if segment.First > height {
			next = segment.First
			break
		}
		if segment.End > height && segment.Owner == in.lender {
			holders = slices.Insert(holders, 0, segment)
		} else if segment.End > height {
			holders = append(holders, segment)
		}
	}
	for _, segment := range holders {
		if err := s.inherit(ctx, segment); err == nil {
			next, in.lender = segment.End, segment.Owner
			break
		} else if !isUnreadable(err) {
			return err
		}
	}
	in.left.First = next
	return nil
}

// inherit copies a segment, unless it has the present key. It keeps its name, whose epoch says which of its blocks count.
func (s *Shipper) inherit(ctx context.Context, segment archive.Stored) error {
	if done, err := s.Shelf.Storage.HasPresentKey(ctx, segment.Name); done || err != nil {
		return err
	}
	contents, err := s.Shelf.Storage.Get(ctx, segment.Name)
	if err != nil {
		return err
	}
	if _, end := archive.Prefix(contents, segment.First, segment.End); end < segment.End {
		return storage.ErrDamaged
	}
	span, ok := parseSpan(historyDir, path.Join(historyDir, path.Base(segment.Name)))
	if !ok {
		return fs.ErrInvalid
	}
	return s.shipSegment(ctx, span, contents)
}
