package recovery

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/validator/shipment"
)

// ReadHistory checks all the history of a shipped backup from which the ledger has been rebuilt, and keeps none of it. The
// shelves of some lenders may have what it lacks.
func (r *Rebuilt) ReadHistory(ctx context.Context, own *Source, lenders []*Source) ([]Fault, error) {
	held, lent := r.segmentsOf(own), r.segmentsOf(lenders...)
	wanted := shipment.Span{First: cmp.Or(own.historyFrom, r.Began+1), End: r.Began + 1}
	for _, s := range slices.Concat(held, lent) {
		wanted.First = min(wanted.First, s.First)
	}
	wanted.First = max(wanted.First, own.floors.Forgotten)
	gaps, faults := r.readThrough(ctx, held, wanted)
	for _, gap := range gaps {
		lost, _ := r.readThrough(ctx, slices.DeleteFunc(slices.Clone(lent), func(s segment) bool { return s.First >= gap.End }), gap)
		for _, span := range lost {
			faults = append(faults, lacksHistory(own, span.First, span.End))
		}
	}
	return faults, context.Cause(ctx)
}

// segmentsOf returns those of some sources by their first heights, as far as they have blocks of the rebuilt ledger.
func (r *Rebuilt) segmentsOf(sources ...*Source) (all []segment) {
	for _, source := range sources {
		for _, s := range source.history {
			s.Span = r.lineage.epochs.Kept(s.Span)
			s.End = min(s.End, r.Reached().Height+1)
			if s.First < s.End {
				all = append(all, s)
			}
		}
	}
	slices.SortFunc(all, func(a, b segment) int { return cmp.Or(cmp.Compare(a.First, b.First), cmp.Compare(b.End, a.End)) })
	return all
}

// readThrough reads each segment that adds to those before it, and returns the parts of some heights that no sound one has.
func (r *Rebuilt) readThrough(
	ctx context.Context, sorted []segment, wanted shipment.Span,
) (gaps []shipment.Span, faults []Fault) {
	next := wanted.First
	passTo := func(height uint64) {
		if end := min(height, wanted.End); next < end {
			gaps = append(gaps, shipment.Span{First: next, End: end})
		}
	}
	for _, s := range sorted {
		if s.End <= next || ctx.Err() != nil {
			continue
		}
		if _, flaw := r.readSegment(ctx, s, s.End); flaw != nil {
			faults = append(faults, Fault{Source: s.source.Name, Err: s.explain(flaw), Costly: true})
			continue
		}
		passTo(s.First)
		next = s.End
	}
	passTo(wanted.End)
	return gaps, faults
}

func (s segment) explain(flaw error) error {
	return fmt.Errorf("its history from block %d: %w", s.First, flaw)
}

func lacksHistory(source *Source, first, end uint64) Fault {
	return Fault{Source: source.Name, Costly: true, Err: fmt.Errorf("its history lacks blocks %d to %d", first, end-1)}
}
