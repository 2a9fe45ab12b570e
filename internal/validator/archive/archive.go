// Package archive keeps the certified statements of recent blocks, from which receipts and events are served.
//
// It is a folder of append-only segments, each named for its first height. It is synced only before a checkpoint,
// since whatever comes after the last checkpoint is computed again at a restart. For the same reason a restart begins
// a new segment, and never serves the torn end of an old one. An empty segment marks a gap, which a snapshot has left.
package archive

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"sync"

	"github.com/cockroachdb/pebble/v2/record"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

const (
	// DefaultBytes is how much is kept unless the operator says otherwise.
	DefaultBytes = 16 << 30
	segmentBytes = 8 << 20
	bufferBytes  = 256 << 10
)

// ErrMissing means that a block has been pruned or damaged, or was passed over when the validator took a snapshot.
var ErrMissing = errors.New("this validator no longer has that block")

type segment struct {
	first uint64
	bytes int64
}

// Archive is written by one goroutine, and read by any.
type Archive struct {
	dir   string
	limit int64

	file    *os.File
	buffer  *bufio.Writer
	records *record.Writer
	scratch []byte
	// unsynced are the files of closed segments.
	unsynced []*os.File

	mu       sync.Mutex
	segments []segment
	next     uint64
}

// Open opens the archive in a folder. It goes on after a height, and keeps the newest limit bytes or a little more.
func Open(dir string, height uint64, limit int64) (*Archive, error) {
	entries, err := os.ReadDir(dir)
	if err != nil {
		return nil, err
	}
	a := &Archive{dir: dir, limit: limit, next: height + 1, buffer: bufio.NewWriterSize(nil, bufferBytes)}
	for _, entry := range entries {
		first, err := strconv.ParseUint(entry.Name(), 10, 64)
		if err != nil {
			continue
		}
		info, err := entry.Info()
		if err != nil {
			return nil, err
		}
		if first <= height {
			a.segments = append(a.segments, segment{first, info.Size()})
		} else if err := os.Remove(a.path(first)); err != nil {
			return nil, err
		}
	}
	if err := a.markGap(); err != nil {
		return nil, err
	}
	return a, a.begin()
}

// markGap adds an empty segment if the last one stops short of the next height.
func (a *Archive) markGap() error {
	if len(a.segments) == 0 {
		return nil
	}
	last := a.segments[len(a.segments)-1].first
	end := last
	whole, _ := a.readSegment(last, last, a.next, func(*nodepb.Archived) bool {
		end++
		return true
	})
	if whole {
		return nil
	}
	if end == last {
		a.segments = a.segments[:len(a.segments)-1]
	}
	a.segments = append(a.segments, segment{first: end})
	return os.WriteFile(a.path(end), nil, 0o600)
}

func (a *Archive) path(first uint64) string {
	return filepath.Join(a.dir, fmt.Sprintf("%020d", first))
}

func (a *Archive) begin() error {
	file, err := os.OpenFile(a.path(a.next), os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	a.buffer.Reset(file)
	a.file, a.records = file, record.NewWriter(a.buffer)

	a.mu.Lock()
	a.segments = append(a.segments, segment{first: a.next})
	a.mu.Unlock()
	return a.trim()
}

// trim drops the oldest segments that are no longer needed.
func (a *Archive) trim() (err error) {
	a.mu.Lock()
	var dropped []segment
	for len(a.segments) > 1 && (a.segments[0].bytes == 0 || totalBytes(a.segments[1:]) >= a.limit) {
		dropped, a.segments = append(dropped, a.segments[0]), a.segments[1:]
	}
	a.mu.Unlock()
	for _, old := range dropped {
		err = errors.Join(err, os.RemoveAll(a.path(old.first)))
	}
	return err
}

// Append adds the next block.
func (a *Archive) Append(block *nodepb.Archived) (err error) {
	if a.scratch, err = (proto.MarshalOptions{}).MarshalAppend(a.scratch[:0], block); err != nil {
		return err
	}
	size, err := a.records.WriteRecord(a.scratch)
	if err = errors.Join(err, a.buffer.Flush()); err != nil {
		return err
	}
	a.mu.Lock()
	a.next = block.GetHeight() + 1
	a.segments[len(a.segments)-1].bytes = size
	a.mu.Unlock()
	if size < min(segmentBytes, a.limit/4) {
		return nil
	}
	a.unsynced = append(a.unsynced, a.file)
	return a.begin()
}

// Seal returns a function that makes every block so far durable. That one may run beside Append.
func (a *Archive) Seal() (sync func() error) {
	closed, open := a.unsynced, a.file
	a.unsynced = nil
	return func() error {
		err := store.SyncDir(a.dir)
		for _, file := range closed {
			err = errors.Join(err, file.Sync(), file.Close())
		}
		return errors.Join(err, open.Sync())
	}
}

// Close does not sync.
func (a *Archive) Close() error {
	err := a.file.Close()
	for _, file := range a.unsynced {
		err = errors.Join(err, file.Close())
	}
	return err
}

// Span returns the oldest height that may be read, and the height of the next block to be appended.
func (a *Archive) Span() (first, next uint64) {
	a.mu.Lock()
	defer a.mu.Unlock()
	return a.segments[0].first, a.next
}

func totalBytes(segments []segment) (total int64) {
	for _, s := range segments {
		total += s.bytes
	}
	return total
}

// Read yields consecutive blocks from a height on, until it has caught up with Append or yield returns false.
func (a *Archive) Read(from uint64, yield func(*nodepb.Archived) bool) error {
	for {
		first, end, ok := a.locate(from)
		if !ok {
			return fmt.Errorf("%w: height %d is older than its archive", ErrMissing, from)
		}
		if from >= end {
			return nil
		}
		if more, err := a.readSegment(first, from, end, yield); !more {
			return err
		}
		from = end
	}
}

// locate returns the range of heights of the segment that should hold a height.
func (a *Archive) locate(height uint64) (first, end uint64, ok bool) {
	a.mu.Lock()
	defer a.mu.Unlock()
	after := slices.IndexFunc(a.segments, func(s segment) bool { return s.first > height })
	switch after {
	case 0:
		return 0, 0, false
	case -1:
		return a.segments[len(a.segments)-1].first, a.next, true
	}
	return a.segments[after-1].first, a.segments[after].first, true
}

func (a *Archive) readSegment(first, from, end uint64, yield func(*nodepb.Archived) bool) (more bool, err error) {
	file, err := os.Open(a.path(first))
	if err != nil {
		return false, fmt.Errorf("%w: height %d: %w", ErrMissing, from, err)
	}
	defer file.Close()
	records := record.NewReader(file, 0)
	for height := first; height < end; height++ {
		reader, err := records.Next()
		if err == nil && height < from {
			continue
		}
		var block nodepb.Archived
		if err == nil {
			err = decode(reader, height, &block)
		}
		if err != nil {
			return false, fmt.Errorf("%w: height %d: %w", ErrMissing, max(height, from), err)
		}
		if !yield(&block) {
			return false, nil
		}
	}
	return true, nil
}

func decode(reader io.Reader, height uint64, block *nodepb.Archived) error {
	encoded, err := io.ReadAll(reader)
	if err != nil {
		return err
	}
	if err := proto.Unmarshal(encoded, block); err != nil {
		return err
	}
	if block.GetHeight() != height {
		return fmt.Errorf("found height %d in its place", block.GetHeight())
	}
	return nil
}

// Header returns the encoded header of a block.
func (a *Archive) Header(height uint64) (header []byte, err error) {
	err = a.Read(height, func(block *nodepb.Archived) bool {
		header = block.GetCertificate().GetHeader()
		return false
	})
	if err == nil && header == nil {
		err = fmt.Errorf("%w: height %d is yet to come", ErrMissing, height)
	}
	return header, err
}
