package shipment

import (
	"cmp"
	"context"
	"slices"
)

// tidy deletes what the backup no longer needs. Storage may refuse that, so a failure is reported and holds up nothing.
func (s *Shipper) tidy(ctx context.Context) {
	s.mu.Lock()
	c := s.contents
	var spent [][]string
	if c != nil {
		kept := c.kept(s.spoilt)
		spent = [][]string{c.partsExcept(kept), c.spentLog(kept), c.spentTips(), slices.Clone(c.labels[:len(c.labels)-1])}
	}
	s.mu.Unlock()
	err := s.dropShorterSegments(ctx)
	if s.tidied == nil {
		err = cmp.Or(s.Shelf.Storage.Sweep(ctx, s.Shelf.Dir, s.began), err)
	}
	for _, names := range spent {
		err = cmp.Or(s.Shelf.remove(ctx, names...), err)
	}
	s.tidied = c
	if ctx.Err() == nil && s.note(&s.untidy, err) {
		s.Log.Warn("cannot delete what its backup no longer needs", "error", err)
	}
}

// tidyIfDue tidies once after each survey.
func (s *Shipper) tidyIfDue(ctx context.Context) {
	s.mu.Lock()
	due := s.contents != s.tidied
	s.mu.Unlock()
	if due {
		s.tidy(ctx)
	}
}

// kept returns the checkpoints that stay: the label's, any later one, and one to fall back on. While the label's is not there,
// any of the others may be the last that can be read.
func (c *Contents) kept(spoilt Point) []Point {
	newest := c.checkpoint()
	if newest.Height == 0 {
		return c.Checkpoints
	}
	sound := slices.DeleteFunc(slices.Clone(c.Checkpoints), func(at Point) bool {
		return at != newest && (at == spoilt || at.Compare(c.Label.since) <= 0)
	})
	return sound[max(slices.Index(sound, newest)-1, 0):]
}

// partsExcept includes those of checkpoints that were never finished.
func (c *Contents) partsExcept(kept []Point) (names []string) {
	for at, objects := range c.parts {
		if slices.Contains(kept, at) {
			continue
		}
		for _, object := range objects {
			names = append(names, object.Name)
		}
	}
	return names
}

// spentLog is what comes before both of two checkpoints, or has other keys than the label's checkpoint.
func (c *Contents) spentLog(kept []Point) (names []string) {
	if c.checkpoint().Height == 0 {
		return nil
	}
	through := c.Label.since
	if len(kept) > 1 {
		through = kept[0]
	}
	for _, span := range c.Log {
		if span.last().Compare(through) <= 0 {
			names = append(names, span.name(logDir))
		}
	}
	return names
}

// dropShorterSegments deletes the copies that were shipped while a segment was open, once a longer one is there.
func (s *Shipper) dropShorterSegments(ctx context.Context) error {
	spans := &s.history.spans
	for i := len(*spans) - 2; i >= 0; i-- {
		if span, next := (*spans)[i], (*spans)[i+1]; span.Epoch == next.Epoch && span.First == next.First {
			if err := s.Shelf.remove(ctx, span.name(historyDir)); err != nil {
				return err
			}
			*spans = slices.Delete(*spans, i, i+1)
		}
	}
	return nil
}
