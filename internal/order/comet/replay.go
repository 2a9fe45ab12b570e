package comet

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/internal/durable/unsynced"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// Replay implements order.Replayer.
func (e *engine) Replay(execute func(order.Block) (*wire.ValidatorSet, error)) (kept uint64, err error) {
	return e.replayOn(vfs.Default, execute)
}

func (e *engine) replayOn(files vfs.FS, execute func(order.Block) (*wire.ValidatorSet, error)) (kept uint64, err error) {
	log, err := openOn(unsynced.FS{FS: files}, e.Dir, false, e.Log)
	if isDamage(err) {
		return e.Height, fmt.Errorf("%w: %w", order.ErrDamaged, err)
	} else if err != nil {
		return 0, err
	}
	defer func() {
		if closing := log.close(); !isDamage(closing) {
			err = cmp.Or(closing, err)
		}
	}()
	for height, set := e.Height+1, e.Validators; ; height++ {
		decision := log.decision(height)
		if decision == nil || !newChain(e.Scope(), set, height, 0).proves(decision) {
			return height - 1, log.endsAt(height - 1)
		}
		next, err := execute(order.Block{Height: height, Payload: decision.Payload})
		if err != nil {
			return 0, err
		}
		set = cmp.Or(next, set)
	}
}

// endsAt reads the whole log, and fails if that is damaged or has a decision or a signature above a height.
func (l *blockLog) endsAt(height uint64) error {
	entries, err := l.db.NewIter(nil)
	if err != nil {
		return err
	}
	var known uint64
	for more := entries.First(); more; more = entries.Next() {
		if key := entries.Key(); len(key) > len(headerKey) && key[len(key)-1] >= decisionEntry {
			known = binary.BigEndian.Uint64(key)
		}
	}
	switch err := errors.Join(entries.Error(), entries.Close()); {
	case isDamage(err):
		return fmt.Errorf("%w: %w", order.ErrDamaged, err)
	case err == nil && known > height:
		return fmt.Errorf("%w: it knows of block %d, but lacks some after block %d", order.ErrGap, known, height)
	default:
		return err
	}
}

func isDamage(err error) bool {
	return errors.Is(err, store.ErrDamaged) || pebble.IsCorruptionError(err)
}
