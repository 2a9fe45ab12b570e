package comet

import (
	"errors"
)

// CopyTail implements order.TailCopier.
func (e *engine) CopyTail(from uint64, dir string) (err error) {
	log, err := openExisting(e.Dir, e.Log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, log.close()) }()
	tail, err := openExisting(dir, e.Log)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, tail.close()) }()
	entries, err := log.db.NewIter(nil)
	if err != nil {
		return err
	}
	batch := tail.db.NewBatch()
	for more := entries.SeekGE(entryKey(from, 0)); more; more = entries.Next() {
		err = errors.Join(err, batch.Set(entries.Key(), entries.Value(), nil))
	}
	return errors.Join(tail.sync(batch, err, entries.Close()), tail.prune(max(from, log.base.Load())))
}
