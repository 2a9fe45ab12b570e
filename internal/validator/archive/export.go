package archive

import (
	"errors"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/record"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// Trim drops the oldest segments of a closed archive that a limit has no room for. It writes nothing, so it can make room on
// a full disk.
func Trim(files vfs.FS, dir string, limit int64) error {
	a := &Archive{files: files, dir: dir, limit: limit}
	if err := a.list(); err != nil {
		return err
	}
	return a.trim()
}

// WholeFrom returns the height from which the archive has no gap that it knows of.
func (a *Archive) WholeFrom() uint64 {
	missing, _ := a.wanted()
	return missing.end
}

// Export yields the files of an archive that ends at a height, while this one goes on growing.
func (a *Archive) Export(height uint64, yield func(name string, size int64, contents io.Reader) error) error {
	a.mu.Lock()
	segments := slices.Clone(a.segments[:a.after(height)])
	a.mu.Unlock()
	for i, s := range segments {
		file, err := a.files.Open(a.path(s.first))
		if errors.Is(err, fs.ErrNotExist) { // The limit has dropped it meanwhile.
			continue
		} else if err != nil {
			return err
		}
		info, err := file.Stat()
		if err == nil {
			size := info.Size()
			if i == len(segments)-1 {
				size = endOfRecords(io.NewSectionReader(file, 0, size), height-s.first+1)
			}
			err = yield(a.files.PathBase(a.path(s.first)), size, io.NewSectionReader(file, 0, size))
		}
		if err = errors.Join(err, file.Close()); err != nil {
			return err
		}
	}
	return nil
}

// endOfRecords returns the offset after the first few records of a segment, or after the last that can be read.
func endOfRecords(segment io.Reader, count uint64) (offset int64) {
	records := record.NewReader(segment, 0)
	for range count {
		if skipRecord(records) != nil {
			break
		}
		offset = records.Offset()
	}
	return offset
}

func skipRecord(records *record.Reader) error {
	reader, err := records.Next()
	if err == nil {
		_, err = io.Copy(io.Discard, reader)
	}
	return err
}
