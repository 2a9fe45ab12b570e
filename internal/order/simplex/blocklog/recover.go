package blocklog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/protocol/limits"
)

// filesReplayed is how many files' worth of the log a restart reads and keeps at least, for peers that are behind.
const filesReplayed = 16

// recover replays as much of the folder as is needed, so that a restart takes no longer for a long log.
func (l *Log) recover() error {
	if err := l.openFiles(); err != nil || len(l.files) == 0 {
		return err
	}
	for range l.spentFiles() {
		spent := l.files[0]
		l.files = l.files[1:]
		if err := l.deleteFile(spent); err != nil {
			return err
		}
	}
	for _, f := range l.files {
		if err := l.replay(f); err != nil {
			return fmt.Errorf("%s: %w", l.path(f.number), err)
		}
	}
	// What a killed process wrote can be read back without having reached the disk.
	return l.newest().SyncData()
}

func (l *Log) openFiles() error {
	if err := l.FS.MkdirAll(l.Dir, 0o700); err != nil {
		return err
	}
	if err := l.syncFolder(l.FS.PathDir(l.Dir)); err != nil {
		return err
	}
	names, err := l.FS.List(l.Dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if err != nil || !strings.HasSuffix(name, suffix) {
			continue
		}
		handle, err := l.FS.OpenReadWrite(l.path(number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.files = append(l.files, &file{File: handle, number: number})
		info, err := handle.Stat()
		if err != nil {
			return err
		}
		l.newest().size = info.Size()
	}
	return nil
}

// spentFiles counts the oldest files that are not worth reading. The application has checkpointed all that they name.
func (l *Log) spentFiles() int {
	var kept int64
	for i, f := range slices.Backward(l.files) {
		if kept += f.size; kept < filesReplayed*l.FileBytes {
			continue
		}
		record, _, _ := l.reader.read(f, 0) // A file with no preface is kept, and replay reports it.
		if preface := record.GetPreface(); preface.GetVersion() == limits.OrderVersion && preface.EarlierTop < l.Checkpoint {
			return i
		}
	}
	return 0
}

// replay takes in every record of a file that is whole. A bad record at the end is a torn write, and was never relied on.
func (l *Log) replay(f *file) error {
	bad := 0
	for offset := int64(0); ; {
		record, next, err := l.reader.read(f, offset)
		switch version := record.GetPreface().GetVersion(); {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errBadHead):
			l.damaged += bad + 1
			return nil
		case errors.Is(err, errBadRecord):
			bad++
		case err != nil:
			return err
		case version > limits.OrderVersion:
			return fmt.Errorf("its format is version %d, and this program reads up to %d", version, limits.OrderVersion)
		default:
			l.damaged, bad = l.damaged+bad, 0
			l.index(record, f, offset)
		}
		offset = next
	}
}
