package blocklog

import (
	"bytes"
	"fmt"
	"iter"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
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
			return fmt.Errorf("%s: %w", l.path(f), err)
		}
	}
	l.buffer = nil
	// What a killed process wrote can be read back without having reached the disk.
	if err := l.newest().SyncData(); err != nil {
		return err
	}
	return l.dropEmptyFiles()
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
		f := parseName(name)
		if f == nil {
			continue
		}
		if f.File, err = l.FS.OpenReadWrite(l.path(f), vfs.WriteCategoryUnspecified); err != nil {
			return err
		}
		l.files = append(l.files, f)
		info, err := f.Stat()
		if err != nil {
			return err
		}
		f.size, f.end, f.synced = info.Size(), info.Size(), info.Size()
	}
	return nil
}

// spentFiles counts the oldest files that are not worth reading. The application has checkpointed all that they name.
func (l *Log) spentFiles() int {
	var kept int64
	for i, f := range slices.Backward(l.files) {
		kept += f.size
		if kept < max(filesReplayed*l.FileBytes, l.KeepBytes) {
			continue
		}
		record, _ := l.read(f, 0) // A file with no preface is kept, and replay reports it.
		if preface := record.GetPreface(); preface.GetVersion() == limits.OrderVersion && preface.EarlierTop < l.Checkpoint {
			return i
		}
	}
	return 0
}

// replay takes in a file's records. It tells damage from a torn write by what the later frames say had been synced.
// Nothing after a tear was ever relied on, and all of it is left out, so that a pledge never outlives the unsynced
// block that it names. The end of the records in a reused file looks like a tear with nothing after it.
func (l *Log) replay(f *file) error {
	if f.isUnsalted() {
		return l.replayUnsalted(f)
	}
	data, err := l.readBytes(f, 0, int(f.size))
	if err != nil {
		return err
	}
	var synced, expected int64
	for _, whole := range frames(data, f.salt) {
		synced = whole.synced()
	}
	for offset, whole := range frames(data, f.salt) {
		if offset != expected {
			if expected >= synced {
				return nil
			}
			l.damaged++
		}
		expected = offset + int64(len(whole))
		if record, err := whole.record(); err != nil {
			l.damaged++
		} else if err := l.restore(record, f, offset); err != nil {
			return err
		}
	}
	return nil
}

// frames yields each whole frame in a file's bytes, with its offset.
func frames(data []byte, s salt) iter.Seq2[int64, frame] {
	return func(yield func(int64, frame) bool) {
		for offset := 0; ; {
			skipped := bytes.Index(data[offset:], s[:])
			if skipped < 0 {
				return
			}
			offset += skipped
			whole := parseFrame(data[offset:], s)
			if whole != nil && !yield(int64(offset), whole) {
				return
			}
			offset += max(len(whole), 1)
		}
	}
}

func (l *Log) restore(record *simplexpb.Record, f *file, offset int64) error {
	if version := record.GetPreface().GetVersion(); version > limits.OrderVersion {
		return fmt.Errorf("its format is version %d, and this program reads up to %d", version, limits.OrderVersion)
	}
	if signed := record.GetSigned(); signed.GetHeight() > l.Checkpoint {
		l.signed[signed.Height] = signed
	}
	l.index(record, f, offset)
	l.carry(record, f, offset)
	return nil
}
