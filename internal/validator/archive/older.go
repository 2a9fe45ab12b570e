package archive

import (
	"bytes"
	"math"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
)

// before returns blocks that end just below a height: about limit bytes of them, or one larger block, or none. It also returns
// the size of all that it has decoded. Blocks from storage have not been checked, and only storage gives an error.
func (a *Archive) before(height uint64, limit int64) (blocks []*nodepb.Archived, read int, err error) {
	gather := func(in extent, scan func(in extent, from uint64, yield func(*nodepb.Archived) bool) (bool, error)) error {
		marks := in.marks.upTo(height - 1)
		from := slices.IndexFunc(marks, func(m mark) bool { return marks[len(marks)-1].offset-m.offset <= limit })
		in.end = height
		var size int64
		_, err := scan(in, marks[from].height, func(block *nodepb.Archived) bool {
			bytes := proto.Size(block)
			read += bytes
			// The marks go by the size on disk, and blocks are larger than that.
			for blocks, size = append(blocks, block), size+int64(bytes); size > limit && len(blocks) > 1; blocks = blocks[1:] {
				size, blocks[0] = size-int64(proto.Size(blocks[0])), nil
			}
			return true
		})
		if err != nil {
			blocks = nil
		}
		return err
	}
	if a.cold != nil && a.isCold(height-1) {
		err = a.cold.use(height-1, func(in extent) error { return gather(in, extent.scanContents) })
	} else if in, ok := a.locate(height - 1); ok && height-1 < in.end {
		_ = gather(in, a.readSegment) // The damage has been noted, and the asker is told that there is nothing.
	}
	return blocks, read, err
}

// gap is the heights from first up to end, which an archive lacks.
type gap struct{ first, end uint64 }

// wanted returns the newest gap, and whether it has any blocks that would be kept.
func (a *Archive) wanted() (missing gap, ok bool) { return a.wantedBelow(math.MaxUint64) }

// wantedBelow is wanted for the blocks below the height at which another gap begins.
func (a *Archive) wantedBelow(height uint64) (missing gap, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	after := max(a.after(height)-1, 0)
	for after > 0 && a.segments[after-1].bytes > 0 && !a.segments[after-1].damaged {
		after--
	}
	missing = gap{first: 1, end: min(a.segments[after].first, height)}
	if after > 0 {
		missing.first = a.segments[after-1].first
	} else if c := a.cold; c != nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		// It claims nothing that it has yet to find readable.
		missing = c.lacking(missing)
		missing.end = max(missing.end, a.oldest())
	}
	return missing, missing.first < missing.end && missing.end <= height && !a.fills(a.segments[after:])
}

// Holding says how far back the archive reaches without a gap or damage that it knows of. Copying is never set.
func (a *Archive) Holding() Holding {
	missing, more := a.wanted()
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.last().damaged { // It is wanted only once the next block has closed it.
		return Holding{From: a.next}
	}
	return Holding{From: missing.end, Whole: !more}
}

// prepend adds a segment of blocks from the end of a gap, unless what follows them has been dropped meanwhile. Blocks for which
// the disk is not meant go straight to storage, and are not kept if that fails.
func (a *Archive) prepend(blocks []*nodepb.Archived) error {
	var file bytes.Buffer
	records := record.NewWriter(&file)
	var p packer
	for _, block := range blocks {
		if _, err := records.WriteRecord(p.pack(block, nil)); err != nil {
			return err
		}
	}
	first := blocks[0].GetHeight()
	if err := records.Close(); err != nil {
		return err
	}
	if end := first + uint64(len(blocks)); a.belongsInStorage(end, file.Len()) {
		if err := a.store(first, end, file.Bytes()); err != nil {
			a.cold.noteUnmoved(err)
			sleep(a.cold.ctx, lastPatience)
		}
		return nil
	}
	if err := a.write(first, file.Bytes()); err != nil {
		return err
	}
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.segments[0].first > first+uint64(len(blocks)) {
		return a.files.RemoveAll(a.path(first))
	}
	a.indexes.Remove(first)
	a.segments = slices.DeleteFunc(a.segments, func(s segment) bool { return s.first == first })
	a.segments = slices.Insert(a.segments, a.after(first), segment{first: first, bytes: int64(file.Len())})
	return nil
}

func (a *Archive) belongsInStorage(end uint64, size int) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	local := a.segments[0].first
	return a.cold != nil &&
		(end < local || end == local && !a.cold.stays() && totalBytes(a.segments)+int64(size) > a.cold.LocalBytes)
}

func encode(message proto.Message) []byte {
	encoded, _ := proto.Marshal(message) // These have no strings, which alone can make this fail.
	return encoded
}
