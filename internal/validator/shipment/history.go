package shipment

import (
	"cmp"
	"context"
	"slices"
	"sort"

	"google.golang.org/protobuf/proto"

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

// Covers reports whether the shipped history has every block from one height to just below another.
func (s *Shipper) Covers(first, end uint64) bool {
	covered := s.covered.Load()
	return covered != nil && covered.covers(first, end)
}

// shipHistory ships the archive's closed segments, and the open one too if it has blocks up to a height.
func (s *Shipper) shipHistory(ctx context.Context, through uint64) error {
	segments := s.Archive.Segments()
	handovers := s.Handovers() // These are read second, so that no block of the segments is of a later epoch.
	epochs := EpochsOf(handovers)
	defer func() { s.covered.Store(new(epochs.coverage(s.contents.History))) }()
	covered := epochs.coverage(s.contents.History)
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
	}
	return nil
}

// shipSegment deletes the shorter copies that were shipped while the segment was open.
func (s *Shipper) shipSegment(ctx context.Context, span Span, contents []byte) error {
	if err := s.Shelf.put(ctx, span.name(historyDir), contents); err != nil {
		return err
	}
	isShorter := func(old Span) bool { return old.Epoch == span.Epoch && old.First == span.First && old.End < span.End }
	earlier := s.contents.History
	s.contents.History = append(slices.DeleteFunc(slices.Clone(earlier), isShorter), span)
	for _, old := range earlier {
		if !isShorter(old) {
			continue
		}
		if err := s.Shelf.remove(ctx, old.name(historyDir)); err != nil {
			return err
		}
	}
	return nil
}
