package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

const suffix = ".log"

// file is one of the log's files. Only the newest is written to, and never one from before a restart.
type file struct {
	vfs.File
	number uint64
	size   int64
	// top is the greatest height that a record in it names.
	top uint64
}

func (l *Log) path(number uint64) string {
	return l.fs.PathJoin(l.dir, fmt.Sprintf("%012d%s", number, suffix))
}

// load replays the folder's files, oldest first.
func (l *Log) load() error {
	if err := l.fs.MkdirAll(l.dir, 0o700); err != nil {
		return err
	}
	if err := l.syncFolder(l.fs.PathDir(l.dir)); err != nil {
		return err
	}
	names, err := l.fs.List(l.dir)
	if err != nil {
		return err
	}
	slices.Sort(names)
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 64)
		if err != nil || !strings.HasSuffix(name, suffix) {
			continue
		}
		handle, err := l.fs.OpenReadWrite(l.path(number), vfs.WriteCategoryUnspecified)
		if err != nil {
			return err
		}
		l.files = append(l.files, &file{File: handle, number: number})
		if err := l.replay(l.newest()); err != nil {
			return fmt.Errorf("%s: %w", l.path(number), err)
		}
	}
	if len(l.files) == 0 {
		return nil
	}
	// What a killed process wrote can be read back without having reached the disk.
	return l.newest().SyncData()
}

// replay takes in every record of a file that is whole. A bad record at the end is a torn write, and was never relied on.
func (l *Log) replay(f *file) error {
	bad := 0
	for offset := int64(0); ; {
		record, next, err := l.reader.read(f, offset)
		switch {
		case errors.Is(err, io.EOF):
			return nil
		case errors.Is(err, errBadHead):
			l.damaged += bad + 1
			return nil
		case errors.Is(err, errBadRecord):
			bad++
		case err != nil:
			return err
		case record.GetVersion() > limits.Version:
			return fmt.Errorf("its format is version %d, and this program reads up to %d", record.GetVersion(), limits.Version)
		default:
			l.damaged, bad = l.damaged+bad, 0
			l.index(record, f, offset)
		}
		offset = next
	}
}

// startFile begins a new file. It repeats the pledge, so that any older file can be deleted.
func (l *Log) startFile() {
	number := uint64(1)
	if len(l.files) > 0 {
		number = l.newest().number + 1
	}
	if l.Sync() != nil {
		return
	}
	handle, err := l.fs.Create(l.path(number), vfs.WriteCategoryUnspecified)
	if l.err = err; err != nil {
		return
	}
	l.files = append(l.files, &file{File: handle, number: number})
	l.write(&simplexpb.Record{Entry: &simplexpb.Record_Version{Version: limits.Version}})
	if l.pledge != nil {
		l.write(&simplexpb.Record{Entry: &simplexpb.Record_Pledge{Pledge: l.pledge}})
	}
	if l.Sync() == nil {
		l.err = l.syncFolder(l.dir)
	}
}

func (l *Log) append(record *simplexpb.Record) {
	if l.newest().size >= l.fileBytes {
		l.startFile()
	}
	l.write(record)
}

func (l *Log) write(record *simplexpb.Record) {
	if l.err != nil {
		return
	}
	if l.frame, l.err = appendFrame(l.frame[:0], record); l.err != nil {
		return
	}
	f := l.newest()
	if _, l.err = f.Write(l.frame); l.err != nil {
		return
	}
	l.index(record, f, f.size)
	f.size += int64(len(l.frame))
	l.unsynced = true
}

// Err returns the first write or sync that failed.
func (l *Log) Err() error {
	return l.err
}

// Sync makes everything that was written durable, and returns Err.
func (l *Log) Sync() error {
	if l.err == nil && l.unsynced {
		l.err = l.newest().SyncData()
		l.unsynced, l.unsyncedBlocks = false, false
	}
	return l.err
}

// SyncBlocks is Sync, except that it does not trouble the disk for the sake of finalizations alone.
func (l *Log) SyncBlocks() error {
	if l.unsyncedBlocks {
		return l.Sync()
	}
	return l.err
}

func (l *Log) syncFolder(path string) error {
	folder, err := l.fs.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(folder.Sync(), folder.Close())
}

// deleteFiles deletes each file, but the newest, that names no height from the floor upwards.
func (l *Log) deleteFiles() {
	newest := l.newest()
	l.files = slices.DeleteFunc(l.files, func(f *file) bool {
		if l.err != nil || f == newest || f.top >= l.floor {
			return false
		}
		l.err = cmp.Or(f.Close(), l.fs.Remove(l.path(f.number)))
		return true
	})
}

// Close syncs the log and closes its files.
func (l *Log) Close() error {
	err := l.Sync()
	for _, f := range l.files {
		err = cmp.Or(err, f.Close())
	}
	return err
}

func (l *Log) newest() *file {
	return l.files[len(l.files)-1]
}
