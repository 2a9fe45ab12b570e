package shipment

import (
	"context"
	"errors"
	"io/fs"
	"math/rand/v2"
	"slices"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
)

// A list shows no rotten bytes, so a shipper reads its shelf, slowly and in rounds. A rotten object counts as
// absent, and is replaced in the same way. It is not deleted before that, since it may be the last copy of its sound part.
const (
	proofBytesPerSecond = 256 << 10
	roundsApart         = time.Minute
	// A round reads the checkpoint, the log after it, and the next so many segments of history.
	roundSegments = 64
)

type proof struct {
	readAt time.Time
	// of is the label when the round began. compressed names its parts and its log, and segments is its history.
	of         Label
	compressed []string
	segments   []Span
	// swept is the last segment that a round has come to. The first round begins at random, so that restarts starve no part.
	swept Span
	// rotten are the segments that have failed, and have not been replaced. Each round reads them again.
	rotten map[Span]bool
}

// proofread reads the objects whose turn has come. One that cannot be had is passed over, since the lists report outages.
func (s *Shipper) proofread(ctx context.Context, now time.Time) {
	p, label := &s.proof, s.label()
	if now.Before(p.readAt) || !s.own.Load() || !s.isWhole() {
		return
	}
	if !p.of.isOf(label) || len(p.compressed)+len(p.segments) == 0 {
		s.beginRound()
	}
	for p.readAt = now; p.readAt.Before(now.Add(checkpointsEvery)); {
		var read int
		var err error
		switch {
		case len(p.compressed) > 0 && p.of.checkpoint == s.label().checkpoint && s.isWhole():
			read, err = s.proofreadCompressed(ctx, p.compressed[0])
			p.compressed = p.compressed[1:]
		case len(p.segments) > 0:
			if !p.rotten[p.segments[0]] {
				p.swept = p.segments[0]
			}
			read, err = s.proofreadSegment(ctx, p.segments[0])
			p.segments = p.segments[1:]
		default:
			p.compressed, p.readAt = nil, now.Add(roundsApart)
		}
		p.readAt = p.readAt.Add(time.Duration(max(read, objectBytes)) * time.Second / proofBytesPerSecond)
		if err != nil {
			p.readAt = time.Now().Add(roundsApart)
			return
		}
	}
}

func (s *Shipper) beginRound() {
	p := &s.proof
	p.compressed, p.segments = nil, nil
	s.mu.Lock()
	if c := s.contents; c != nil {
		p.of = c.Label
		for _, part := range c.parts[p.of.checkpoint] {
			p.compressed = append(p.compressed, part.Name)
		}
		for _, span := range Following(c.Log, p.of.checkpoint) {
			p.compressed = append(p.compressed, span.name(logDir))
		}
	}
	s.mu.Unlock()
	for span := range p.rotten {
		p.segments = append(p.segments, span)
	}
	// The others may have an earlier key, and the renewal reads them.
	spans := slices.DeleteFunc(slices.Clone(s.history.spans), func(span Span) bool { return span.First < p.of.renewBelow })
	slices.SortFunc(spans, Span.compare)
	next, there := slices.BinarySearchFunc(spans, p.swept, Span.compare)
	if there {
		next++
	} else if p.swept == (Span{}) {
		next = rand.IntN(len(spans) + 1)
	}
	for n := range min(len(spans), roundSegments) {
		p.segments = append(p.segments, spans[(next+n)%len(spans)])
	}
}

// proofreadCompressed takes the checkpoint off the label if an object that it needs is rotten, so that the next one is shipped.
func (s *Shipper) proofreadCompressed(ctx context.Context, name string) (read int, err error) {
	data, err := s.Shelf.getCompressed(ctx, name)
	if !isUnreadable(err) && !errors.Is(err, errDamaged) {
		return len(data), err
	}
	s.Log.Warn("its backup has a damaged object, so it ships its next checkpoint", "error", err)
	if err := s.relabel(ctx, s.proof.of, func(l *Label) { l.checkpointBytes = 0 }); err != nil {
		return 0, err
	}
	return 0, s.survey(ctx)
}

func (s *Shipper) proofreadSegment(ctx context.Context, span Span) (read int, err error) {
	contents, err := s.Shelf.get(ctx, span.name(historyDir))
	if _, end := archive.Prefix(contents, span.First, span.End); end == span.End || errors.Is(err, fs.ErrNotExist) {
		delete(s.proof.rotten, span)
		return len(contents), nil
	} else if err != nil && !isUnreadable(err) {
		return 0, err
	}
	if !s.proof.rotten[span] {
		s.Log.Warn("its backup has a damaged file of history", "name", span.name(historyDir))
	}
	s.proof.rotten[span] = true
	s.history.spans = slices.DeleteFunc(s.history.spans, func(other Span) bool { return other == span })
	if local := s.localSegments(span); local != nil {
		return len(contents), s.replaceSegment(ctx, span, local)
	}
	s.Archive.Reread(span.First)
	return len(contents), nil
}
