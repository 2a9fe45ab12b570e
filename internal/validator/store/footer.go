package store

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io/fs"
	"strings"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// checkFooters looks for the one kind of damage that no checksum of Pebble's covers. A table ends with its format's version and
// a magic number. With another version Pebble reads it in another layout, and panics. Every release has written the same one.
func checkFooters(files vfs.FS, dir string, format pebble.FormatMajorVersion) error {
	names, err := files.List(dir)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	magic, version := format.MaxTableFormat().AsTuple()
	for _, name := range names {
		if err != nil || !strings.HasSuffix(name, ".sst") {
			continue
		}
		end := make([]byte, 4+len(magic))
		err = readEnd(files, files.PathJoin(dir, name), end)
		// A table without the magic number was cut short by a crash. Pebble knows whether it needs that one.
		if string(end[4:]) == magic && binary.LittleEndian.Uint32(end) != version {
			err = fmt.Errorf("%w: the footer of %s names another format", ErrDamaged, name)
		}
	}
	return err
}

// readEnd reads nothing from a file that is too short.
func readEnd(files vfs.FS, path string, into []byte) error {
	file, err := files.Open(path)
	if err != nil {
		return err
	}
	info, err := file.Stat()
	if err == nil && info.Size() >= int64(len(into)) {
		_, err = file.ReadAt(into, info.Size()-int64(len(into)))
	}
	return errors.Join(err, file.Close())
}
