package recovery

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// rereadSegments is how many of the newest segments are read even if they are a validator's own. Of older ones only the ends
// are read, as at any start, so that years of history cost little.
const rereadSegments = 64

// gatherHistory fills the archive up to the checkpoint, newest first. The limit spares a validator's own history, and
// leaves out nothing that is then to be served from a storage which lacks it.
func (r *Rebuilt) gatherHistory(ctx context.Context) error {
	if err := archive.NoteFloor(r.Archive, 1); err != nil { // Each validator gets its own, from FloorFor.
		return err
	}
	var offered []segment
	for _, source := range r.sources {
		for _, s := range source.history {
			s.Span = r.lineage.epochs.Kept(s.Span)
			offered = append(offered, s)
		}
	}
	// The search goes from the back, so that it can drop what it has passed.
	slices.SortStableFunc(offered, func(a, b segment) int { return cmp.Compare(a.First, b.First) })
	r.HistoryFrom = r.Began + 1
	oldest, from := r.oldestShipped()
	forgotten := r.forgotten(offered)
	offered, from = slices.DeleteFunc(offered, func(s segment) bool { return s.End < forgotten }), max(from, forgotten)
	r.unstored = r.firstUnstored(ctx, offered, max(forgotten, 1))
	if len(r.Cold) > 0 && r.ArchiveBytes > 0 && len(offered) > 0 {
		// If a validator's own storage lacks what is left out here, it must say so, and not that it has been pruned.
		if err := archive.NoteStored(r.Archive, min(from, offered[0].First)); err != nil {
			return err
		}
	}
	all, bytes := slices.Clone(offered), int64(0)
	for need, taken := r.Began+1, 0; ; taken++ {
		for len(offered) > 0 && offered[len(offered)-1].First >= need {
			offered = offered[:len(offered)-1]
		}
		isFull := r.ArchiveBytes > 0 && bytes >= r.ArchiveBytes && need <= r.unstored
		if isFull {
			offered = slices.DeleteFunc(offered, func(s segment) bool { return s.ownPath == "" })
		}
		if len(offered) == 0 && !isFull && from < need {
			r.Faults = append(r.Faults, lacksHistory(oldest, from, need))
		}
		if len(offered) == 0 || ctx.Err() != nil {
			return errors.Join(context.Cause(ctx), store.SyncDir(r.Archive))
		}
		first, size, err := r.takeSegment(ctx, offered, need, taken >= rereadSegments)
		if err != nil {
			return err
		}
		if first == need {
			spared := isFull && slices.ContainsFunc(all, func(s segment) bool { return s.First < need && need <= s.End })
			if first, err = r.passGap(offered, need, spared); err != nil {
				return err
			}
		} else if r.HistoryFrom == need {
			r.HistoryFrom = first
		}
		need, bytes = first, bytes+size
	}
}

// oldestShipped returns the lowest height of history that a shelf's label says it has had. Its files cannot show that the oldest
// of them have gone.
func (r *Rebuilt) oldestShipped() (oldest *Source, from uint64) {
	from = r.Began + 1
	for _, source := range r.sources {
		if 0 < source.historyFrom && source.historyFrom < from {
			oldest, from = source, source.historyFrom
		}
	}
	return oldest, from
}

// forgotten returns the end of the last gap that a shelf's operator has accepted and that no source fills, or zero.
// A label is not signed, so it takes nothing from a validator's own folder.
func (r *Rebuilt) forgotten(offered []segment) (below uint64) {
	for _, source := range r.sources {
		end := source.floors.Forgotten
		fills := func(s segment) bool { return s.First < end && (end <= s.End || s.ownPath != "") }
		if source.storage != "" && end <= r.Began+1 && !slices.ContainsFunc(offered, fills) {
			below = max(below, end)
		}
	}
	return below
}

// takeSegment stores one that ends just below a height, and returns its first. It returns that same height if none is sound.
func (r *Rebuilt) takeSegment(
	ctx context.Context, offered []segment, need uint64, unread bool,
) (first uint64, size int64, err error) {
	var faults []Fault
	for _, s := range reaching(offered, need) {
		path := archive.PathOf(r.Archive, s.First)
		if s.ownPath != "" && unread && s.End == need && !s.unreadable {
			return s.First, 0, store.Share(path, s.ownPath)
		}
		contents, flaw := r.readSegment(ctx, s, need)
		if flaw == nil {
			r.Faults = append(r.Faults, faults...)
			return s.First, int64(len(contents)), durable.WriteNew(path, contents, 0o600)
		}
		faults = append(faults, Fault{Source: s.source.Name, Err: s.explain(flaw)})
	}
	for _, fault := range faults {
		fault.Costly = true
		r.Faults = append(r.Faults, fault)
	}
	return need, 0, nil
}

// reaching returns the segments that should have the block below a height, with a validator's own first.
func reaching(offered []segment, need uint64) (found []segment) {
	const lookBack = 4096 // segments, which is more than all sources have within the span of one
	for _, s := range offered[max(len(offered)-lookBack, 0):] {
		if s.End >= need && s.ownPath != "" {
			found = slices.Insert(found, 0, s)
		} else if s.End >= need {
			found = append(found, s)
		}
	}
	return found
}

// passGap marks the blocks below a height that are not offered, and returns the first of them. That is a fault, unless it is the
// limit that has spared them.
func (r *Rebuilt) passGap(offered []segment, need uint64, spared bool) (first uint64, err error) {
	var below *segment
	for i, s := range offered {
		end := s.End
		if end >= need { // It is damaged, but another may end where it begins.
			end = s.First
		}
		if end > first {
			first, below = end, &offered[i]
		}
	}
	if len(reaching(offered, need)) == 0 && !spared {
		r.Faults = append(r.Faults, lacksHistory(below.source, first, need))
	}
	return first, os.WriteFile(archive.PathOf(r.Archive, first), nil, 0o600)
}

func (s segment) readBelow(ctx context.Context, need uint64) ([]byte, error) {
	contents, err := s.read(ctx)
	if err != nil {
		return nil, err
	}
	contents, end := archive.Prefix(contents, s.First, need)
	if end < need {
		return nil, fmt.Errorf("it is damaged or cut short at block %d", end)
	}
	return contents, nil
}

func (r *Rebuilt) readSegment(ctx context.Context, s segment, need uint64) ([]byte, error) {
	contents, err := s.readBelow(ctx, need)
	if err != nil || s.ownPath != "" {
		return contents, err
	}
	blocks := archive.Unpack(contents, s.First)
	if uint64(len(blocks)) != need-s.First {
		return nil, fmt.Errorf("it is damaged at block %d", s.First+uint64(len(blocks)))
	}
	if err = r.lineage.checkOnAllCores(blocks); err != nil && r.anchorUnlisted(ctx, blocks) {
		err = r.lineage.checkOnAllCores(blocks)
	}
	return contents, err
}

func (l *lineage) checkOnAllCores(blocks []*nodepb.Archived) error {
	var checks errgroup.Group
	checks.SetLimit(runtime.GOMAXPROCS(0))
	for batch := range slices.Chunk(blocks, batchBlocks) {
		checks.Go(func() error { return l.checkHistory(batch) })
	}
	return checks.Wait()
}

func (l *lineage) checkHistory(blocks []*nodepb.Archived) error {
	var certificates []*wire.Certificate
	for _, block := range blocks {
		certificates = append(certificates, block.Certificate)
	}
	l.check(blocks[0].Height, certificates)
	for _, block := range blocks {
		header, err := l.open(block.Certificate, block.Height)
		if err != nil {
			return fmt.Errorf("block %d is forged: %w", block.Height, err)
		}
		if l.isOfRival(header, block.Certificate) {
			return fmt.Errorf("block %d follows a rival cut", block.Height)
		}
		if !archive.Matches(block, header) {
			return fmt.Errorf("block %d is forged: its statements are not those that were certified", block.Height)
		}
	}
	return nil
}
