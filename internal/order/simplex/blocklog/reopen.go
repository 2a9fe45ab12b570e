package blocklog

import (
	"slices"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
)

// Every start begins a file, and a validator that stops at each start never prunes. So that its log does not grow without
// end, a start drops the files that hold nothing, and moves the records of a short last file into the new one.

// shortPart is the part of a full file up to which its records are moved.
const shortPart = 4

// carry keeps a record of the last file, for as long as that is short. The new file has its own preface and pledge.
func (l *Log) carry(record *simplexpb.Record, f *file, offset int64) {
	switch {
	case f != l.newest() || f.isUnsalted():
	case offset > l.FileBytes/shortPart:
		l.carried = nil
	case record.GetBlock() != nil || record.GetFinalization() != nil || record.GetSigned() != nil:
		l.carried = append(l.carried, record)
	}
}

// dropEmptyFiles comes before anything is written, since they may have filled the disk.
func (l *Log) dropEmptyFiles() (err error) {
	l.files = slices.DeleteFunc(l.files, func(f *file) bool {
		empty := err == nil && f.top == 0 && f != l.pledged
		if empty {
			err = l.deleteFile(f)
		}
		return empty
	})
	return err
}

// moveCarried deletes the short file once its records are synced in the new one. A crash between the two leaves them twice.
func (l *Log) moveCarried(short *file) {
	for _, record := range l.carried {
		l.write(record)
	}
	l.carried = nil
	if l.Sync() == nil {
		l.files = slices.DeleteFunc(l.files, func(f *file) bool { return f == short })
		l.err = l.deleteFile(short)
	}
}
