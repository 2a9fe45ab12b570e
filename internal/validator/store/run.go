package store

import (
	"bytes"
	"errors"

	"google.golang.org/protobuf/encoding/protowire"
)

// A run is consecutive keys and their values, each after its length. Snapshots and backups carry a state as runs.

// ReadRun encodes into a buffer the keys that follow one, until it has passed a size, and returns the last of them. At the end
// the run is empty.
func (s *Snapshot) ReadRun(after, buffer []byte, size int) (run, last []byte, err error) {
	run = buffer[:0]
	err = s.Walk(after, func(key, value []byte) bool {
		run, last = protowire.AppendBytes(protowire.AppendBytes(run, key), value), append(last[:0], key...)
		return len(run) < size
	})
	return run, last, err
}

// ErrMalformedRun means that a run ends within a key or a value.
var ErrMalformedRun = errors.New("a run of keys is malformed")

// AddRun takes the keys of a run.
func (l *Loader) AddRun(run []byte) error {
	if err := l.AddPiece(run); err != nil || len(l.unfinished) == 0 {
		return err
	}
	return ErrMalformedRun
}

// AddPiece is AddRun for runs that have been cut anywhere. The pieces must come in order.
func (l *Loader) AddPiece(piece []byte) error {
	if len(l.unfinished) > 0 {
		piece = append(l.unfinished, piece...)
	}
	for {
		key, keyBytes := protowire.ConsumeBytes(piece)
		value, valueBytes := protowire.ConsumeBytes(piece[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			l.unfinished = bytes.Clone(piece)
			return nil
		}
		if err := l.Add(key, value); err != nil {
			return err
		}
		piece = piece[keyBytes+valueBytes:]
	}
}
