package archive

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// Segment is a file of an archive, which should have the blocks from First to just below End.
type Segment struct {
	First, End uint64
	// Open says that it is the last, and may grow.
	Open bool
	Path string
}

// Segments lists those that have any blocks, oldest first.
func (a *Archive) Segments() (listed []Segment) {
	a.mu.Lock()
	defer a.mu.Unlock()
	for i, s := range a.segments {
		next := Segment{First: s.first, End: a.next, Open: i+1 == len(a.segments), Path: a.path(s.first)}
		if !next.Open {
			next.End = a.segments[i+1].first
		}
		if s.bytes > 0 {
			listed = append(listed, next)
		}
	}
	return listed
}

// List is Segments for an archive that is not open. It changes nothing.
func List(dir string) ([]Segment, error) {
	a, err := closed(vfs.Default, dir, 0)
	if err != nil || len(a.segments) == 0 {
		return nil, err
	}
	last, err := a.walk(a.last().first)
	a.next = last.end
	return a.Segments(), err
}

// ReadableEnd returns the End of a closed archive's segment if its last block is there, and otherwise how far it can be read.
func (s Segment) ReadableEnd() uint64 {
	a := &Archive{files: vfs.Default, dir: filepath.Dir(s.Path)}
	if a.reaches(s) {
		return s.End
	}
	read, _ := a.walk(s.First) // An error leaves it short.
	return min(read.end, s.End)
}

// reaches reports whether a segment has its last block. The names cannot show that the file after it has been lost. It reads
// backwards from the end, so a sound one costs a frame or two.
func (a *Archive) reaches(s Segment) bool {
	file, err := a.files.Open(s.Path)
	if err != nil {
		return false
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return false
	}
	for back := int64(1); ; back *= 2 {
		offset := max(info.Size()/frameBytes-back, 0) * frameBytes
		_, err := seek(record.NewReader(io.NewSectionReader(file, offset, info.Size()-offset), 0), s.End-1)
		if err == nil || offset == 0 {
			return err == nil
		}
	}
}

// CopyOf returns the start of a segment's file, as far as it can be read, and the height after its last block.
func (a *Archive) CopyOf(s Segment) (contents []byte, end uint64) {
	file, err := a.files.Open(s.Path)
	if err != nil {
		return nil, s.First
	}
	defer file.Close()
	contents, _ = io.ReadAll(file) // What has been read is checked.
	contents, end = Prefix(contents, s.First, s.End)
	if end < s.End {
		a.noteDamage(s.First)
	}
	return contents, end
}

// Prefix cuts a segment that begins at one height just below another, or where it is damaged, and returns that height.
func Prefix(contents []byte, first, stop uint64) (_ []byte, end uint64) {
	read, _ := readRecords(bytes.NewReader(contents), first, stop) // Memory gives no other error than damage.
	return contents[:read.bytes], read.end
}

// Unpack returns the blocks of a segment that begins at a height, up to the first that is damaged or out of place.
func Unpack(contents []byte, first uint64) (blocks []*nodepb.Archived) {
	records := record.NewReader(bytes.NewReader(contents), 0)
	for height := first; ; height++ {
		block, err := seek(records, height)
		if err != nil {
			return blocks
		}
		blocks = append(blocks, block)
	}
}

// Matches reports whether a stranger's block has exactly the leaves that an archive keeps for a header.
func Matches(block *nodepb.Archived, header *wire.Header) bool {
	return block.GetHeight() == header.GetHeight() && salted(block) && complete(block, header)
}

// PathOf returns where an archive keeps the segment that begins at a height. An empty file there marks a gap.
func PathOf(dir string, first uint64) string {
	return (&Archive{files: vfs.Default, dir: dir}).path(first)
}

// LastHeader returns the encoded header of the last block in a folder that no archive has open, or nil if there is none.
func LastHeader(dir string) ([]byte, error) {
	segments, err := List(dir)
	for _, s := range slices.Backward(segments) {
		contents, err := os.ReadFile(PathOf(dir, s.First))
		if err != nil {
			return nil, err
		}
		if blocks := Unpack(contents, s.First); len(blocks) > 0 {
			return blocks[len(blocks)-1].GetCertificate().GetHeader(), nil
		}
	}
	return nil, err
}
