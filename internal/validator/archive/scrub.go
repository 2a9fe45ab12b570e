package archive

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// scrubRests is how many times as long as it has worked a scrub rests. Anyone may ask for one, so it must never cost much.
const scrubRests = 9

// The ends of the segments are checked at each start, and then every endsEvery, or for one part in endsShare of the time.
const endsEvery, endsShare = time.Minute, 100

// scrub is the state of reading an archive through. Damage is otherwise found only when someone wants those blocks, which
// may be after the last good copy has been deleted.
type scrub struct {
	mu sync.Mutex
	// wantedFrom is the time after which a pass should have begun, and began is when the last whole one did.
	wantedFrom, began time.Time
}

// ReadThrough reports whether every block that Holding claims has been read since some time ago. If not, that is put in hand.
// Of cold history it is enough that storage has listed it all, and that some segments have passed.
func (b *Backfill) ReadThrough(within time.Duration) bool {
	s, from := &b.scrub, time.Now().Add(-within)
	s.mu.Lock()
	defer s.mu.Unlock()
	if from.After(s.wantedFrom) {
		s.wantedFrom = from
	}
	return s.began.After(from) && b.Archive.Holding().From <= b.Holding().From
}

// runScrubs returns when the context ends.
func (b *Backfill) runScrubs(ctx context.Context) {
	var endsDue time.Time
	for s := &b.scrub; ctx.Err() == nil; sleep(ctx, firstPatience) {
		if began := time.Now(); began.After(endsDue) {
			b.checkEnds(ctx)
			endsDue = time.Now().Add(max(endsEvery, endsShare*time.Since(began)))
		}
		s.mu.Lock()
		due := s.wantedFrom.After(s.began)
		s.mu.Unlock()
		if !due {
			continue
		}
		began := time.Now()
		if b.Archive.cold != nil && b.Archive.audit() != nil {
			continue
		}
		_, next := b.Archive.Span()
		height := b.Archive.LocalFrom()
		for height < next && ctx.Err() == nil {
			at := time.Now()
			height = b.Archive.check(height)
			b.rest(ctx, time.Since(at), scrubRests)
		}
		if height >= next {
			s.mu.Lock()
			s.began = began
			s.mu.Unlock()
		}
	}
}

// checkEnds notes each closed segment that is gone, or stops short of the next.
func (b *Backfill) checkEnds(ctx context.Context) {
	for _, s := range slices.Backward(b.Archive.Segments()) {
		if ctx.Err() != nil {
			return
		}
		at := time.Now()
		if !s.Open && !b.Archive.reaches(s) {
			b.Archive.check(s.First) // It may have been mended since it was listed.
		}
		b.rest(ctx, time.Since(at), scrubRests)
	}
}

// SoundFrom reads a closed archive through, and returns the height from which its own disk has every block up to another.
func SoundFrom(dir string, through uint64) (uint64, error) {
	a, err := closed(vfs.Default, dir, 0)
	if err != nil || len(a.segments) == 0 {
		return 0, err
	}
	a.next = max(through+1, a.last().first)
	for _, s := range a.segments {
		a.check(s.first)
	}
	return max(a.Holding().From, a.LocalFrom()), nil
}

// check reads the segment that has a height, notes any damage, and returns the height after it.
func (a *Archive) check(height uint64) (end uint64) {
	a.mu.Lock()
	after := max(a.after(height), 1)
	s := a.segments[after-1]
	end = a.next
	if after < len(a.segments) {
		end = a.segments[after].first
	}
	a.mu.Unlock()
	if read, _ := a.walk(s.first); s.bytes > 0 && read.end < end { // An error leaves it short too.
		a.noteDamage(s.first)
	}
	return end
}
