package store

import (
	"errors"
	"hash/maphash"
)

// Loader fills a new store with keys that come in order. It writes Pebble's tables directly, which is several times
// faster than Set and Spill.
type Loader struct {
	tables
	known filter
	key   []byte
	// unfinished is the start of a key and value that the next piece goes on with.
	unfinished []byte
}

// Load returns a Loader, which must be flushed before the store is used or closed.
func (s *Store) Load() *Loader { return &Loader{tables: tables{disk: s.disk}, known: s.cache.known} }

// Add takes a key above all earlier ones. It keeps neither slice.
func (l *Loader) Add(key, value []byte) error {
	l.known.add(maphash.Bytes(seed, key), key)
	l.key = diskKey(l.key, key)
	if err := l.Set(l.key, value, nil); err != nil || l.bytes < tableBytes {
		return err
	}
	return l.ingest()
}

// Flush puts every key so far into the store, and then a link of the chain, in a table of its own. A manifest that has
// lost any of the tables has lost that later one too. A link in a batch would not do, since Pebble's log would replay it.
func (l *Loader) Flush() error {
	if err := l.ingest(); err != nil {
		return err
	}
	if len(l.unfinished) > 0 {
		return ErrMalformedRun
	}
	return errors.Join(l.disk.addLink(&l.tables), l.ingest())
}
