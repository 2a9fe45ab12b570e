package archive

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"math"
	"sort"

	"github.com/cockroachdb/pebble/v2/record"

	"harbourline.example/calltree/internal/validator/nodepb"
)

// frameBytes is the unit of package record. A reader may begin at any multiple of it, and finds the next record.
const frameBytes = 32 << 10

// index finds a segment's blocks by height. It has a mark for the first block that begins in each frame.
type index []mark

type mark struct {
	height uint64
	offset int64
}

// with notes that a block was written when the segment had a size.
func (x index) with(height uint64, size int64) index {
	if offset := size - size%frameBytes; len(x) == 0 || x[len(x)-1].offset < offset {
		return append(x, mark{height, offset})
	}
	return x
}

// upTo returns the marks at or below a height.
func (x index) upTo(height uint64) index {
	return x[:sort.Search(len(x), func(i int) bool { return x[i].height > height })]
}

// readable is the records with which a segment begins, as far as the first that is torn or damaged.
type readable struct {
	marks index
	// end is the height after the last of them, and bytes the offset.
	end   uint64
	bytes int64
}

// readRecords reads a segment that begins at one height, and stops short of another. An error says that the disk would not
// answer, so that there may be more.
func readRecords(segment io.Reader, first, stop uint64) (readable, error) {
	read, records := readable{marks: index{{height: first}}, end: first}, record.NewReader(segment, 0)
	for ; read.end < stop; read.end++ {
		reader, err := records.Next()
		if err == nil {
			_, err = io.Copy(io.Discard, reader)
		}
		if errors.Is(err, io.EOF) || errors.Is(err, record.ErrUnexpectedEOF) ||
			errors.Is(err, record.ErrInvalidChunk) || errors.Is(err, record.ErrZeroedChunk) {
			break
		} else if err != nil {
			return read, err
		}
		read.marks, read.bytes = read.marks.with(read.end, read.bytes), records.Offset()
	}
	return read, nil
}

// walk is readRecords for the whole of a segment's file.
func (a *Archive) walk(first uint64) (readable, error) {
	file, err := a.files.Open(a.path(first))
	if err != nil {
		return readable{marks: index{{height: first}}, end: first}, err
	}
	defer file.Close()
	return readRecords(file, first, math.MaxUint64)
}

// extent is the heights from first up to end, which are those of one segment.
type extent struct {
	first, end uint64
	marks      index
	// contents are set for a segment from storage.
	contents []byte
}

// locate returns the segment that should hold a height.
func (a *Archive) locate(height uint64) (found extent, ok bool) {
	a.mu.Lock()
	after := a.after(height)
	if after == len(a.segments) {
		found = extent{first: a.last().first, end: a.next, marks: a.tip}
	} else if after > 0 {
		found = extent{first: a.segments[after-1].first, end: a.segments[after].first}
		found.marks, _ = a.indexes.Get(found.first)
	}
	a.mu.Unlock()
	if found.marks == nil && height < found.end {
		read, _ := a.walk(found.first) // The read that follows meets the same error.
		found.marks = read.marks
		if read.end >= found.end {
			a.indexes.Add(found.first, found.marks)
		}
	}
	return found, after > 0
}

// after returns the place of the first segment that begins above a height. The caller holds the lock.
func (a *Archive) after(height uint64) int {
	return sort.Search(len(a.segments), func(i int) bool { return a.segments[i].first > height })
}

// Read yields consecutive blocks from a height on, until it has caught up with Append or yield returns false. Below LocalFrom it
// waits for storage.
func (a *Archive) Read(from uint64, yield func(*nodepb.Archived) bool) (err error) {
	for more := true; more && err == nil; {
		if a.isCold(from) {
			from, more, err = a.readCold(from, yield)
			continue
		}
		err = a.ReadLocal(from, func(block *nodepb.Archived) bool {
			from++
			return yield(block)
		})
		more = err != nil && a.isCold(from)
		if more { // It has just been moved.
			err = nil
		}
	}
	return err
}

// ReadLocal is Read for the blocks on the validator's own disk.
func (a *Archive) ReadLocal(from uint64, yield func(*nodepb.Archived) bool) error {
	for {
		in, ok := a.locate(from)
		if !ok {
			return fmt.Errorf("%w: height %d is older than its archive", ErrMissing, from)
		}
		if from >= in.end {
			return nil
		}
		if more, err := a.readSegment(in, from, yield); err != nil {
			return a.withResumption(in.first, err)
		} else if !more {
			return nil
		}
		from = in.end
	}
}

// withResumption adds to the failure to read a segment where the next sound one begins, if there is one.
func (a *Archive) withResumption(first uint64, err error) error {
	a.mu.Lock()
	defer a.mu.Unlock()
	for _, s := range a.segments[a.after(first):] {
		if s.bytes > 0 && !s.damaged {
			return fmt.Errorf("%w; its history resumes at block %d", err, s.first)
		}
	}
	return err
}

// Header returns the encoded header of a block.
func (a *Archive) Header(height uint64) ([]byte, error) {
	header, err := a.localHeader(height)
	if err != nil && a.isCold(height) {
		return a.coldHeader(height)
	}
	return header, err
}

func (a *Archive) localHeader(height uint64) (header []byte, err error) {
	err = a.ReadLocal(height, func(block *nodepb.Archived) bool {
		header = block.GetCertificate().GetHeader()
		return false
	})
	if err == nil && header == nil {
		err = fmt.Errorf("%w: height %d is yet to come", ErrMissing, height)
	}
	return header, err
}

func (a *Archive) readSegment(in extent, from uint64, yield func(*nodepb.Archived) bool) (more bool, err error) {
	file, err := a.files.Open(a.path(in.first))
	if err != nil {
		if errors.Is(err, fs.ErrNotExist) {
			a.noteDamage(in.first)
		}
		return false, fmt.Errorf("%w: height %d: %w", ErrMissing, from, err)
	}
	defer file.Close()
	if more, err = in.scan(file, from, yield); err != nil {
		a.noteDamage(in.first)
		return false, fmt.Errorf("%w: %w", ErrMissing, err)
	}
	return more, nil
}

// scan yields a segment's blocks from a height on, and reports whether yield wants more.
func (in extent) scan(file io.ReaderAt, from uint64, yield func(*nodepb.Archived) bool) (more bool, err error) {
	marks := in.marks.upTo(from)
	offset := marks[len(marks)-1].offset
	records := record.NewReader(io.NewSectionReader(file, offset, math.MaxInt64-offset), 0)
	for ; from < in.end; from++ {
		block, err := seek(records, from)
		if err != nil {
			return false, fmt.Errorf("height %d: %w", from, err)
		}
		if !yield(block) {
			return false, nil
		}
	}
	return true, nil
}

// seek reads on to the block at a height.
func seek(records *record.Reader, height uint64) (*nodepb.Archived, error) {
	for {
		reader, err := records.Next()
		if err != nil {
			return nil, err
		}
		encoded, err := io.ReadAll(reader)
		if err != nil {
			return nil, err
		}
		switch block, err := unpack(encoded, height); {
		case err != nil || block != nil && block.Height == height:
			return block, err
		case block.GetHeight() > height:
			return nil, fmt.Errorf("found height %d in its place", block.GetHeight())
		}
	}
}

func (a *Archive) noteDamage(first uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	if after := a.after(first); after > 0 && a.segments[after-1].first == first {
		a.segments[after-1].damaged = true
	}
}
