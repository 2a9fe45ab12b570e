package shipment

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"sort"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Epochs has the height of the last block of each epoch that has ended.
type Epochs []uint64

// EpochsOf takes handovers that have been checked. A cut may end several epochs at once, since blocks that it gives up may have
// had handovers. Those then end where the cut does.
func EpochsOf(handovers []*wire.Certificate) Epochs {
	ends := make(Epochs, len(handovers))
	for epoch, handover := range slices.Backward(handovers) {
		var header wire.Header
		_ = proto.Unmarshal(handover.GetHeader(), &header)
		ends[epoch] = header.GetHeight()
		if epoch+1 < len(ends) {
			ends[epoch] = min(ends[epoch], ends[epoch+1])
		}
	}
	return ends
}

// At returns the epoch that a height is in.
func (e Epochs) At(height uint64) uint64 {
	return uint64(sort.Search(len(e), func(epoch int) bool { return e[epoch] >= height }))
}

// Kept returns a span of history without the blocks that a later cut may have given up.
func (e Epochs) Kept(span Span) Span {
	if span.Epoch < uint64(len(e)) {
		span.End = max(span.First, min(span.End, e[span.Epoch]))
	}
	return span
}

// coverage is the heights that are in the shipped history, as spans that neither touch nor overlap.
type coverage []Span

func (e Epochs) coverage(history []Span) (merged coverage) {
	byFirst := slices.SortedFunc(slices.Values(history), func(a, b Span) int { return cmp.Compare(a.First, b.First) })
	for _, span := range byFirst {
		kept := e.Kept(span)
		if last := len(merged) - 1; last >= 0 && kept.First <= merged[last].End {
			merged[last].End = max(merged[last].End, kept.End)
		} else {
			merged = append(merged, kept)
		}
	}
	return merged
}

func (c coverage) covers(first, end uint64) bool {
	return slices.ContainsFunc(c, func(span Span) bool { return span.First <= first && end <= span.End })
}

// lacking returns the lowest of the blocks from one height to just below another that are not covered, or an empty span.
func (c coverage) lacking(first, end uint64) Span {
	for _, span := range c {
		if span.First > first && span.First < span.End {
			return Span{First: first, End: min(end, span.First)}
		} else if span.First <= first {
			first = max(first, span.End)
		}
	}
	return Span{First: first, End: end}
}

// lastGapEnd returns the height after the last block that is not covered below another height, or zero.
func (c coverage) lastGapEnd(end uint64) (last uint64) {
	for gap := c.lacking(1, end); gap.First < gap.End; gap = c.lacking(gap.End, end) {
		last = gap.End
	}
	return last
}

// history is what the shelf had when that part of it was last listed, with what has been shipped since. It is listed apart from
// the rest, since years of it take minutes.
type history struct {
	of     Label
	listAt time.Time
	spans  []Span
	lists  pace
}

func (s *Shipper) listHistory(ctx context.Context, label Label) error {
	began := time.Now()
	if s.history.of.isOf(label) && began.Before(s.history.listAt) {
		return nil
	}
	var found *Contents
	err := s.Shelf.whileMounted(ctx, func() (err error) {
		found, err = s.Shelf.listWritten(ctx, historyDir)
		return err
	})
	if err == nil {
		found.History = slices.DeleteFunc(found.History, func(span Span) bool { return s.proof.rotten[span] })
		covered := EpochsOf(s.Handovers()).coverage(found.History)
		isLost := func(span Span) bool { return span.First < span.End && !covered.covers(span.First, span.End) }
		if before := s.covered.Load(); before != nil && (s.history.of.shelf != label.shelf || slices.ContainsFunc(*before, isLost)) {
			s.Archive.Doubt()
		}
		pause := s.history.lists.pauseAfter(time.Since(began))
		s.history.of, s.history.listAt, s.history.spans = label, time.Now().Add(pause), found.History
		s.covered.Store(&covered)
	}
	return err
}

// Covers reports whether the shipped history has every block from one height to just below another.
func (s *Shipper) Covers(first, end uint64) bool {
	covered := s.covered.Load()
	return covered != nil && covered.covers(first, end)
}

// shipHistory ships the archive's closed segments, and the open one too if it has blocks up to a height.
func (s *Shipper) shipHistory(ctx context.Context, label Label, through uint64) error {
	segments := s.Archive.Segments()
	handovers := s.Handovers() // These are read second, so that no block of the segments is of a later epoch.
	epochs := EpochsOf(handovers)
	defer func() { s.covered.Store(new(epochs.coverage(s.history.spans))) }()
	covered := epochs.coverage(s.history.spans)
	for _, segment := range segments {
		if segment.Open {
			segment.End = min(segment.End, through+1)
		}
		if segment.End <= segment.First || covered.covers(segment.First, segment.End) {
			continue
		}
		// What is damaged or has been dropped is left out. The archive mends itself, and the rest is shipped then.
		contents, end := s.Archive.CopyOf(segment)
		if end == segment.First || covered.covers(segment.First, end) {
			continue
		}
		if err := s.shipSegment(ctx, Span{uint64(len(handovers)), segment.First, end}, contents); err != nil {
			return err
		}
		_ = s.dropShorterSegments(ctx) // The next tidying tries again, and reports a failure.
	}
	return s.weighHistory(ctx, label, epochs.coverage(s.history.spans))
}

func (s *Shipper) shipSegment(ctx context.Context, span Span, contents []byte) error {
	if err := s.putSegment(ctx, span, contents); err != nil {
		return err
	}
	delete(s.proof.rotten, span)
	s.history.spans = withSpan(s.history.spans, span)
	return nil
}

// putSegment sees to it that a tip is never behind the history either.
func (s *Shipper) putSegment(ctx context.Context, span Span, contents []byte) error {
	epochs := EpochsOf(s.Handovers())
	if end := epochs.Kept(span).End; s.isPastTip(Point{epochs.At(end - 1), end - 1}) {
		_, next := s.Archive.Span()
		var certificate *wire.Certificate
		err := s.Archive.Read(next-1, func(block *nodepb.Archived) bool { certificate = block.Certificate; return false })
		if err == nil {
			err = s.shipTip(ctx, Point{EpochsOf(s.Handovers()).At(next), next - 1}, certificate)
		}
		if err != nil {
			return err
		}
	}
	return s.Shelf.put(ctx, span.name(historyDir), contents)
}

// weighHistory is called once all that the archive has is shipped. It reports what a recovery would still lack, and labels the
// shelf with where its history begins, so that a loss of the oldest files shows too.
func (s *Shipper) weighHistory(ctx context.Context, label Label, covered coverage) error {
	from := label.HistoryFrom
	if len(covered) > 0 && covered[0].First < covered[0].End && (from == 0 || covered[0].First < from) {
		from = covered[0].First
	}
	cold, isCold := s.coldHeights()
	inherits := isCold && (from == 0 || cold.First < from)
	if inherits {
		from, s.renewal.inherited = cold.First, nil
	}
	floors := s.Archive.Floors()
	floors.Forgotten = covered.lastGapEnd(max(floors.Forgotten, label.Floors.Forgotten))
	from = max(from, floors.Forgotten)
	var hole error
	if lost := covered.lacking(from, label.checkpoint.Height+1); from > 0 && lost.First < lost.End && !s.Cold {
		hole = fmt.Errorf("its backup lacks the history of blocks %d to %d, and so does its disk: put that back, or accept the "+
			"loss with `calltree validator forget-history FOLDER %d`", lost.First, lost.End-1, lost.End)
	}
	s.note(&s.holed, hole)
	floors.Own, floors.Common = min(floors.Own, from), min(max(floors.Common, label.Floors.Common), from)
	if from == label.HistoryFrom && floors == label.Floors {
		return nil
	}
	return s.relabel(ctx, label, func(l *Label) {
		l.HistoryFrom, l.Floors = from, floors
		if inherits {
			l.renewBelow = max(l.renewBelow, onlyInherited)
		}
	})
}
