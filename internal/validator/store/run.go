package store

import (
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

// AddRun takes the keys of a run.
func (l *Loader) AddRun(run []byte) error {
	for len(run) > 0 {
		key, keyBytes := protowire.ConsumeBytes(run)
		value, valueBytes := protowire.ConsumeBytes(run[max(keyBytes, 0):])
		if keyBytes < 0 || valueBytes < 0 {
			return errors.New("a run of keys is malformed")
		}
		if err := l.Add(key, value); err != nil {
			return err
		}
		run = run[keyBytes+valueBytes:]
	}
	return nil
}
