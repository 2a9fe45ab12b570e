package blocklog

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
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
	return l.FS.PathJoin(l.Dir, fmt.Sprintf("%012d%s", number, suffix))
}

// startFile begins a new file. It repeats the pledge, so that any older file can be deleted.
func (l *Log) startFile() {
	number, preface := uint64(1), &simplexpb.Preface{Version: limits.OrderVersion}
	for _, f := range l.files {
		number, preface.EarlierTop = f.number+1, max(preface.EarlierTop, f.top)
	}
	if l.Sync() != nil {
		return
	}
	handle, err := l.FS.Create(l.path(number), vfs.WriteCategoryUnspecified)
	if l.err = err; err != nil {
		return
	}
	l.files = append(l.files, &file{File: handle, number: number})
	l.write(&simplexpb.Record{Entry: &simplexpb.Record_Preface{Preface: preface}})
	if l.pledge != nil {
		l.write(&simplexpb.Record{Entry: &simplexpb.Record_Pledge{Pledge: l.pledge}})
	}
	if l.Sync() == nil {
		l.err = l.syncFolder(l.Dir)
	}
}

func (l *Log) append(record *simplexpb.Record) {
	if l.newest().size >= l.FileBytes {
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
	folder, err := l.FS.OpenDir(path)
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
		l.err = l.deleteFile(f)
		return true
	})
}

func (l *Log) deleteFile(f *file) error {
	return cmp.Or(f.Close(), l.FS.Remove(l.path(f.number)))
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
