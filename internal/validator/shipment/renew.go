package shipment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"path"
	"slices"
	"time"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
)

// renewFor is how long history is renewed before a checkpoint gets its turn.
const renewFor = 10 * time.Second

// onlyInherited is the renewBelow of a shelf whose own segments all have the present key.
const onlyInherited = 1

// renewal stores a shelf's history again under a new backup key, newest first. That key alone then restores it, and neither an
// earlier key nor the lack of one reads it. The label says how far it has come, so a restart does not begin again.
type renewal struct {
	of Label
	// pending are sorted by their first heights.
	pending []Span
	// lockedBelow is above the segments that it could neither read nor make again.
	lockedBelow uint64
	inherited   *inheritance
	hasTips     bool
}

// renewHistory does a part of that. As with tidying, a failure is reported and holds up nothing.
func (s *Shipper) renewHistory(ctx context.Context, label Label) {
	if label.renewBelow == 0 {
		s.note(&s.unrenewed, nil)
		return
	}
	r := &s.renewal
	if !r.of.isOf(label) {
		pending := slices.DeleteFunc(slices.Clone(s.history.spans), func(span Span) bool { return span.First >= label.renewBelow })
		slices.SortFunc(pending, func(a, b Span) int { return cmp.Compare(a.First, b.First) })
		*r = renewal{of: label, pending: pending}
	}
	var err error
	if !r.hasTips {
		err = s.renewTips(ctx)
		r.hasTips = err == nil
	}
	for began := time.Now(); len(r.pending) > 0 && time.Since(began) < renewFor; r.pending = r.pending[:len(r.pending)-1] {
		span := r.pending[len(r.pending)-1]
		s.note(&s.unrenewed, fmt.Errorf("it has yet to put its backup's history below block %d under its present key", span.End))
		if err = s.renew(ctx, span); isUnreadable(err) {
			r.lockedBelow = max(r.lockedBelow, span.End)
		} else if err != nil {
			break
		}
	}
	var inherited bool
	if len(r.pending) == 0 {
		var failure error
		inherited, failure = s.renewInherited(ctx, time.Now().Add(renewFor))
		err = cmp.Or(failure, err)
	}
	below := r.lockedBelow
	switch {
	case len(r.pending) > 0:
		below = max(below, r.pending[len(r.pending)-1].First+1)
	case !inherited || !r.hasTips:
		below = max(below, onlyInherited)
	case below > 0:
		s.note(&s.unrenewed, fmt.Errorf("its backup has history below block %d that its keys do not open: put the present secret "+
			"key in backup_key, with any earlier one below it, and restart it", below))
	default:
		s.note(&s.unrenewed, nil)
	}
	if err = cmp.Or(s.relabel(ctx, label, func(l *Label) { l.renewBelow = below }), err); err != nil && ctx.Err() == nil {
		s.renewalLogged.Do(func() { s.Log.Warn("cannot put its backup's history under its present key", "error", err) })
	}
}

func isUnreadable(err error) bool {
	return errors.Is(err, storage.ErrKey) || errors.Is(err, storage.ErrDamaged)
}

func (s *Shipper) renew(ctx context.Context, span Span) error {
	name := span.name(historyDir)
	if done, err := s.Shelf.Storage.HasPresentKey(ctx, path.Join(s.Shelf.Dir, name)); done || errors.Is(err, fs.ErrNotExist) {
		_, err = s.Shelf.locate(ctx)
		return err
	}
	contents, err := s.Shelf.get(ctx, name)
	if err == nil {
		return s.Shelf.put(ctx, name, contents)
	}
	if local := s.localSegments(span); local != nil {
		return s.replaceSegment(ctx, span, local)
	}
	return err
}

// localSegments returns those of the archive that have the blocks of a span, or nil unless it has them all.
func (s *Shipper) localSegments(span Span) (local []archive.Segment) {
	next := span.First
	for _, segment := range s.Archive.Segments() {
		if segment.First <= next && next < min(segment.End, span.End) {
			segment.End = min(segment.End, span.End)
			local, next = append(local, segment), segment.End
		}
	}
	if next < EpochsOf(s.Handovers()).Kept(span).End {
		return nil
	}
	return local
}

// replaceSegment ships the archive's copy of a span. That may be cut into segments at other heights.
func (s *Shipper) replaceSegment(ctx context.Context, old Span, local []archive.Segment) error {
	for _, segment := range local {
		contents, end := s.Archive.CopyOf(segment)
		if end < segment.End {
			return fmt.Errorf("its own history lacks block %d", end)
		}
		span := Span{old.Epoch, segment.First, end}
		if err := s.shipSegment(ctx, span, contents); err != nil || span == old {
			return err
		}
	}
	s.history.spans = slices.DeleteFunc(s.history.spans, func(span Span) bool { return span == old })
	return s.Shelf.remove(ctx, old.name(historyDir))
}
