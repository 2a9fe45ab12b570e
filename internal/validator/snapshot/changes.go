package snapshot

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

// A validator that has missed a busy minute would replay for most of another, and a whole state may be of any size. So it copies
// only what the checkpoints since its own have changed. That goes through the same steps as a snapshot, and is trusted for the
// same reason. It names its checkpoint by the digest of its record, since a cut may have given that height to another block.

const (
	// A server keeps this many checkpoints' changes, and this much of them. It keeps twice that while some are being copied.
	keptSteps = 48
	keptBytes = 512 << 20
	// changesPerState is how much larger than the state the changes may be, before a snapshot is the cheaper.
	changesPerState = 4
)

// Name identifies a checkpoint by what the ledger had in flight there, which includes its height and the digest of its state.
// That may come in parts.
func Name(saved ...[]byte) []byte {
	hash := sha256.New()
	for _, part := range saved {
		hash.Write(part)
	}
	return hash.Sum(nil)
}

// step is the changes from one checkpoint to the next.
type step struct {
	*store.Changes
	since    []byte
	from, to uint64
}

// trail is the latest steps, without a gap.
type trail struct {
	steps []step
	// name and height are those of the last checkpoint.
	name   []byte
	height uint64
}

// between returns the steps from a named checkpoint up to a height, or none.
func (t *trail) between(since []byte, height uint64) []step {
	first := slices.IndexFunc(t.steps, func(s step) bool { return bytes.Equal(s.since, since) })
	last := slices.IndexFunc(t.steps, func(s step) bool { return s.to == height })
	if len(since) == 0 || first < 0 || last < first {
		return nil
	}
	return slices.Clone(t.steps[first : last+1])
}

// bytesAfter adds up the steps that begin at or after a height.
func (t *trail) bytesAfter(height uint64) (total int64) {
	for _, s := range t.steps {
		if s.from >= height {
			total += s.Bytes()
		}
	}
	return total
}

// trim also ends a trail that has only small steps left, since those are as quickly replayed.
func (t *trail) trim(steps int, bytes int64) {
	isBusy := func(s step) bool { return s.Busy }
	for len(t.steps) > 0 && (len(t.steps) > steps || t.bytesAfter(0) > bytes || !slices.ContainsFunc(t.steps, isBusy)) {
		t.steps[0].Drop()
		t.steps = t.steps[1:]
	}
}

// Keeping says whether the next checkpoint's changes are wanted.
func (s *Server) Keeping() store.Keeping {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.trail.steps) == 0 {
		return store.KeepIfBusy
	}
	return store.KeepAlways
}

// Follow comes before Add. It takes over the changes that have led to a named checkpoint, which may be nil.
func (s *Server) Follow(height uint64, name []byte, changes *store.Changes, stateBytes int64) {
	s.mu.Lock()
	defer s.mu.Unlock()
	t, room := &s.trail, 0
	if changes != nil {
		t.steps, room = append(t.steps, step{changes, t.name, t.height, height}), 1
		for _, p := range s.pins {
			if p.steps != nil && !s.lapsed(p) {
				room = 2
			}
		}
	}
	t.name, t.height = name, height
	t.trim(room*keptSteps, int64(room)*min(keptBytes, changesPerState*stateBytes))
}

// piece is where one part lies among the tables of some steps.
type piece struct {
	step, table  int
	offset, size int64
}

func piecesOf(manifest *nodepb.Manifest) (pieces []piece) {
	for n, tables := range manifest.GetSteps() {
		for table, size := range tables.GetSizes() {
			for offset := int64(0); offset < size; offset += partBytes {
				pieces = append(pieces, piece{n, table, offset, min(size-offset, partBytes)})
			}
		}
	}
	return pieces
}

func (p piece) read(steps []step, buffer []byte) ([]byte, error) {
	buffer = slices.Grow(buffer[:0], int(p.size))[:p.size]
	return buffer, steps[p.step].ReadAt(buffer, p.table, p.offset)
}

func (s *Server) describeChanges(steps []step, d *description, manifest *nodepb.Manifest) (err error) {
	manifest.Since = steps[0].since
	for _, each := range steps {
		manifest.Steps = append(manifest.Steps, &nodepb.Tables{Sizes: each.Sizes})
	}
	d.pieces = piecesOf(manifest)
	var part []byte
	for _, p := range d.pieces {
		if part, err = p.read(steps, part); err != nil {
			return err
		}
		manifest.Parts = append(manifest.Parts, hashPart(part)...)
	}
	return nil
}

// FetchChanges gives a patch what has changed from its own checkpoint to one at or above a height, and returns the record to
// commit with it.
func (f *Fetcher) FetchChanges(ctx context.Context, atLeast uint64, patch *store.Patch) (*nodepb.Checkpoint, error) {
	var own nodepb.Checkpoint
	record, err := patch.Record()
	if err = errors.Join(err, proto.Unmarshal(record, &own)); err != nil {
		return nil, err
	}
	var pieces []piece
	return f.fetch(ctx, Name(own.GetSaved()), atLeast, func(o *offer, index uint32, part []byte) error {
		if pieces == nil {
			pieces = piecesOf(o.Manifest)
		}
		return patch.Write(pieces[index].step, pieces[index].table, part)
	})
}
