package recovery

import (
	"context"
	"slices"

	"harbourline.example/calltree/internal/validator/shipment"
)

// latestObjects is how many of a log's last objects are tried, to find one that can be read.
const latestObjects = 64

// readLatest finds how far a shelf goes by the contents of its objects, since any stray file can have a later name.
func (s *Source) readLatest(ctx context.Context, shelf shipment.Shelf, contents *shipment.Contents) (outage error) {
	for _, span := range slices.Backward(contents.Log[max(len(contents.Log)-latestObjects, 0):]) {
		blocks, err := shelf.Blocks(ctx, span)
		if IsOutage(err) {
			return err
		} else if len(blocks) == 0 {
			continue
		}
		if last := blocks[len(blocks)-1].Certificate; pointOf(last) == (shipment.Point{Epoch: span.Epoch, Height: span.End - 1}) {
			s.Latest, s.Shown = last, pointOf(last)
			break
		}
	}
	for _, at := range slices.Backward(contents.Checkpoints) {
		if at.Compare(s.Shown) <= 0 && at.Epoch <= uint64(len(s.Handovers)) {
			break
		}
		manifest, err := shelf.Manifest(ctx, at)
		if IsOutage(err) {
			return err
		}
		if err == nil && uint64(len(manifest.Handovers)) == at.Epoch && pointOf(manifest.Certificate).Height == at.Height {
			s.Handovers = manifest.Handovers
			if at.Compare(s.Shown) > 0 {
				s.Latest, s.Shown = manifest.Certificate, at
			}
		}
	}
	return s.readHandovers(ctx, shelf, contents.Log)
}

// readHandovers adds those that a shelf has only in its log, where each is the last block of its epoch.
func (s *Source) readHandovers(ctx context.Context, shelf shipment.Shelf, log []shipment.Span) (outage error) {
	known := uint64(len(s.Handovers))
	for i, span := range log {
		if span.Epoch < known || span.Epoch >= s.Shown.Epoch || i+1 < len(log) && log[i+1].Epoch == span.Epoch {
			continue
		}
		blocks, err := shelf.Blocks(ctx, span)
		if IsOutage(err) {
			return err
		} else if len(blocks) > 0 {
			s.Handovers = append(s.Handovers, blocks[len(blocks)-1].Certificate)
		}
	}
	return nil
}
