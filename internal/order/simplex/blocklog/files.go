package blocklog

import (
	"cmp"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// A sync is cheapest when it only overwrites space that has been written before, because the file system then has
// nothing of its own to record. So a pruned file is kept to be used again, and a new file is extended with zeros.
const (
	spareFiles = 2
	// growthSteps is in how many steps a new file reaches its full size.
	growthSteps = 16
	// earlyPart says how much of a file may be left unused.
	earlyPart = 4
	// gatheredBytes is the size from which records are written without waiting for Flush.
	gatheredBytes = 1 << 20
)

// file is one of the log's files. Only the newest is written to, and never one from before a restart.
type file struct {
	vfs.File
	number uint64
	salt   salt
	// The next record goes at end. The file is durable up to synced, and has size bytes on the disk.
	end, synced, size int64
	// top is the greatest height that a record in it names.
	top uint64
}

// name holds the salt, so that renaming a file empties it in one step.
func (f *file) name() string {
	if f.isUnsalted() {
		return fmt.Sprintf("%012d.log", f.number)
	}
	return fmt.Sprintf("%012d-%x.log", f.number, f.salt)
}

// parseName returns the unopened file of a name, or nil if the name is not one of the log's.
func parseName(name string) *file {
	number, salted, _ := strings.Cut(strings.TrimSuffix(name, ".log"), "-")
	f := new(file)
	f.number, _ = strconv.ParseUint(number, 10, 64)
	decoded, _ := hex.DecodeString(salted)
	copy(f.salt[:], decoded)
	if f.name() != name {
		return nil
	}
	return f
}

func (l *Log) path(f *file) string {
	return l.FS.PathJoin(l.Dir, f.name())
}

// startFile begins the next file. It repeats the pledge, so that any older file can be deleted once this one is synced.
// That is left to the next vote's own sync, since each further one in a row brings a slow disk nearer to the leader's timeout.
func (l *Log) startFile() {
	next, preface := &file{number: 1}, &simplexpb.Preface{Version: limits.OrderVersion}
	for _, f := range l.files {
		next.number, preface.EarlierTop = f.number+1, max(preface.EarlierTop, f.top)
	}
	binary.BigEndian.PutUint64(next.salt[:], rand.NewPCG(l.Seed, next.number).Uint64()&^1|2)
	if l.err != nil {
		return
	}
	l.err = l.provide(next)
	if l.err != nil {
		return
	}
	l.files = append(l.files, next)
	l.err = l.syncFolder(l.Dir)
	l.write(&simplexpb.Record{Entry: &simplexpb.Record_Preface{Preface: preface}})
	if l.pledge != nil {
		l.write(&simplexpb.Record{Entry: &simplexpb.Record_Pledge{Pledge: l.pledge}})
	}
}

// provide opens a file that is about to be written, by renaming a spare one if there is any.
func (l *Log) provide(f *file) (err error) {
	if len(l.spares) == 0 {
		f.File, err = l.FS.OpenReadWrite(l.path(f), vfs.WriteCategoryUnspecified)
		return err
	}
	spare := l.spares[0]
	if err := l.FS.Rename(l.path(spare), l.path(f)); err != nil {
		return err
	}
	f.File, f.size, l.spares = spare.File, spare.size, l.spares[1:]
	return nil
}

// seal syncs the newest file, and ends it with an empty record that says so. Damage to its last records is then not
// taken for a torn write.
func (l *Log) seal() {
	if l.Sync() == nil {
		l.write(new(simplexpb.Record))
		l.err = l.Flush()
	}
}

func (l *Log) append(record *simplexpb.Record) {
	// A file that is nearly full ends just after a sync if it can, since sealing it then takes no other.
	if f := l.newest(); f.end >= l.FileBytes || f.synced == f.end && f.end >= l.FileBytes-l.FileBytes/earlyPart {
		l.seal()
		l.startFile()
	}
	l.write(record)
	if len(l.unwritten) >= gatheredBytes {
		l.err = l.Flush()
	}
}

// write gathers records, so that those of one step take one system call.
func (l *Log) write(record *simplexpb.Record) {
	if l.err != nil {
		return
	}
	f, before := l.newest(), len(l.unwritten)
	l.unwritten, l.err = appendFrame(l.unwritten, f, record)
	if l.err == nil {
		l.index(record, f, f.end)
		f.end += int64(len(l.unwritten) - before)
	}
}

// Flush hands the latest records to the system, so that they outlast the process, and returns Err.
func (l *Log) Flush() error {
	if l.err != nil || len(l.unwritten) == 0 {
		return l.err
	}
	f := l.newest()
	from := f.end - int64(len(l.unwritten))
	_, l.err = f.WriteAt(l.unwritten, from)
	l.unwritten = l.unwritten[:0]
	if f.end > f.size {
		f.size = max(f.end, min(f.end+l.FileBytes/growthSteps, l.FileBytes))
		for at := f.end; at < f.size && l.err == nil; at += int64(len(zeros)) {
			_, l.err = f.WriteAt(zeros[:min(f.size-at, int64(len(zeros)))], at)
		}
	}
	return l.err
}

// zeros extend a file piece by piece. Linux may cache one large write as one unit, and then goes through all of that for each
// small write and sync.
var zeros [32 << 10]byte

// Err returns the first write or sync that failed.
func (l *Log) Err() error {
	return l.err
}

// Sync makes everything that was written durable, and returns Err.
func (l *Log) Sync() error {
	if l.Flush() != nil {
		return l.err
	}
	if f := l.newest(); f.synced < f.end {
		l.err = f.SyncData()
		if l.err == nil {
			f.synced = f.end
		}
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

// dropFiles gives up each file, but the newest, that names no height from the floor upwards.
func (l *Log) dropFiles() {
	newest := l.newest()
	l.files = slices.DeleteFunc(l.files, func(f *file) bool {
		if l.err != nil || f == newest || f.top >= l.floor {
			return false
		}
		if newest.synced == 0 && l.Sync() != nil { // The only durable pledge may be in this file.
			return false
		}
		if len(l.spares) < spareFiles {
			l.spares = append(l.spares, f)
		} else {
			l.err = l.deleteFile(f)
		}
		return true
	})
}

func (l *Log) deleteFile(f *file) error {
	return cmp.Or(f.Close(), l.FS.Remove(l.path(f)))
}

// Close syncs the log and closes its files.
func (l *Log) Close() error {
	l.seal()
	err := l.err
	for _, f := range slices.Concat(l.files, l.spares) {
		err = cmp.Or(err, f.Close())
	}
	return err
}

func (l *Log) newest() *file {
	return l.files[len(l.files)-1]
}
