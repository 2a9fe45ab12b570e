package store

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2"
)

// Pebble takes damage anywhere in its manifest for a torn end. It then forgets the tables that are listed after that, and
// replays its newest writes over what is left, which makes a state that never was.
//
// So commits form a chain. The first writes the bare prefix, which stays. Each writes a numbered link, and deletes the
// one before. If a stretch of commits is lost, either the bare prefix is missing or two links are left.
const linkPrefix = "link"

func linkKey(number uint64) []byte { return binary.BigEndian.AppendUint64([]byte(linkPrefix), number) }

// addLink makes a batch or a table the next of the chain. It writes its keys in order.
func (d *disk) addLink(batch writer) error {
	d.links++
	if d.links == 1 {
		return errors.Join(batch.Set([]byte(linkPrefix), nil, nil), batch.Set(linkKey(1), nil, nil))
	}
	return errors.Join(batch.Delete(linkKey(d.links-1), nil), batch.Set(linkKey(d.links), nil, nil))
}

// followChain finds the last link, and returns ErrDamaged if the chain is broken.
func (d *disk) followChain() error {
	stored, err := d.db.NewIter(&pebble.IterOptions{LowerBound: []byte(linkPrefix), UpperBound: prefixEnd([]byte(linkPrefix))})
	if err != nil {
		return d.fail(err)
	}
	var keys []string
	for stored.First(); stored.Valid(); stored.Next() {
		keys = append(keys, string(stored.Key()[len(linkPrefix):]))
	}
	switch err := stored.Close(); {
	case err != nil:
		return d.fail(err)
	case len(keys) == 2 && keys[0] == "":
		d.links = binary.BigEndian.Uint64([]byte(keys[1]))
	case len(keys) > 0:
		return fmt.Errorf("%w: it has lost some checkpoints before its last", ErrDamaged)
	}
	return nil
}
