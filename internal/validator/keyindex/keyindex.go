// Package keyindex finds the blocks that wrote a record, so that its versions can be read without a search of all history.
//
// The index is derived from the archive, is this validator's own affair, and may be deleted at any time. It is begun when
// somebody first asks for a record's versions, so a ledger where nobody does pays nothing. Each stretch of blocks has one file,
// which is a sorted list of numbers: the hash of a key, and in the low bits the place of a block that wrote it.
// A stretch with no file is searched.
package keyindex

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sort"
	"strconv"
	"sync/atomic"

	"harbourline.example/calltree/internal/durable"
	"harbourline.example/calltree/internal/ledger/changelog"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// Stretch is how many blocks a file covers. Its first is one above a multiple of this.
const Stretch = 512

const entryBytes = 8

// History is the part of an archive that is needed.
type History interface {
	Span() (oldest, next uint64)
	Read(from uint64, yield func(*nodepb.Archived) bool) error
}

// Index is a folder, with another inside it for the digest of the ledger's latest cut, since a cut gives heights to other blocks.
type Index struct {
	Dir    string
	wanted atomic.Bool
	// done is how far Extend has come, after which cut, and from where.
	done struct {
		cut          []byte
		oldest, next uint64
	}
}

func (x *Index) folder(cut []byte) string {
	return filepath.Join(x.Dir, fmt.Sprintf("cut-%x", cut))
}

func (x *Index) file(cut []byte, stretch uint64) string {
	return filepath.Join(x.folder(cut), strconv.FormatUint(stretch, 10))
}

func hashOf(key string) uint64 {
	digest := sha256.Sum256([]byte(key))
	return binary.BigEndian.Uint64(digest[:]) / Stretch * Stretch
}

// Next returns the first height, from one above zero up to another, at which a record may have been written, or else that other.
// It reports whether a file has named that height, as against there being no file.
func (x *Index) Next(cut []byte, key string, from, last uint64) (height uint64, named bool) {
	if x == nil {
		return from, false
	}
	x.wanted.Store(true)
	for hash := hashOf(key); from < last; {
		stretch, place := (from-1)/Stretch, (from-1)%Stretch
		found, err := search(x.file(cut, stretch), hash+place)
		if err != nil {
			return from, false
		}
		from = stretch*Stretch + 1 + min(found-hash, Stretch)
		if found-hash < Stretch {
			return min(from, last), from < last
		}
	}
	return min(from, last), false
}

// search returns a file's first entry that is at least some number, or else one that is of no key near it.
func search(path string, least uint64) (uint64, error) {
	file, err := os.Open(path)
	if err != nil {
		return 0, err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return 0, err
	}
	var entry [entryBytes]byte
	at := func(n int) uint64 {
		_, readErr := file.ReadAt(entry[:], int64(n)*entryBytes)
		err = errors.Join(err, readErr)
		return binary.BigEndian.Uint64(entry[:])
	}
	entries := int(info.Size() / entryBytes)
	n := sort.Search(entries, func(n int) bool { return at(n) >= least })
	if n == entries {
		return least + Stretch, err
	}
	found := at(n)
	return found, err
}

// Extend brings the index up to date with a history, if it has ever been used. Only one goroutine may call it.
func (x *Index) Extend(ctx context.Context, cut []byte, past History) error {
	if _, err := os.Stat(x.Dir); err != nil && !x.wanted.Load() {
		return nil //nolint:nilerr // Nobody has asked for it.
	}
	oldest, next := past.Span()
	first, end := (max(oldest, 1)+Stretch-2)/Stretch, (max(next, 1)-1)/Stretch
	if x.done.next == 0 || !bytes.Equal(x.done.cut, cut) || first < x.done.oldest {
		if err := x.tidy(cut, first); err != nil {
			return err
		}
		x.done.cut, x.done.oldest, x.done.next = cut, first, first
	}
	for ; x.done.oldest < first; x.done.oldest++ {
		_ = os.Remove(x.file(cut, x.done.oldest)) // The next start tries again.
	}
	for stretch := end; stretch > max(first, x.done.next); stretch-- { // The newest are wanted most.
		if err := x.build(ctx, x.file(cut, stretch-1), past, (stretch-1)*Stretch+1); err != nil {
			return err
		}
	}
	x.done.next = end
	return nil
}

// tidy removes the files of other cuts, and of the stretches before one.
func (x *Index) tidy(cut []byte, first uint64) (err error) {
	folders, _ := os.ReadDir(x.Dir) // There may be none.
	for _, entry := range folders {
		if path := filepath.Join(x.Dir, entry.Name()); path != x.folder(cut) {
			err = errors.Join(err, os.RemoveAll(path))
		}
	}
	files, _ := os.ReadDir(x.folder(cut))
	for _, entry := range files {
		if stretch, notNumber := strconv.ParseUint(entry.Name(), 10, 64); notNumber != nil || stretch < first {
			err = errors.Join(err, os.Remove(filepath.Join(x.folder(cut), entry.Name())))
		}
	}
	return errors.Join(err, durable.MkdirAll(x.folder(cut)))
}

// build writes the file of the stretch that begins at a height, unless it exists.
func (x *Index) build(ctx context.Context, path string, past History, first uint64) error {
	if _, err := os.Stat(path); err == nil {
		return nil
	}
	var (
		entries []uint64
		read    uint64
		failure error
	)
	err := past.Read(first, func(block *nodepb.Archived) bool {
		failure = changelog.Written(block.Leaves, func(key string) { entries = append(entries, hashOf(key)+read) })
		read++
		return read < Stretch && failure == nil && ctx.Err() == nil
	})
	if err := errors.Join(err, failure, ctx.Err()); err != nil || read < Stretch {
		return err
	}
	slices.Sort(entries)
	encoded, err := binary.Append(nil, binary.BigEndian, slices.Compact(entries))
	if err := errors.Join(err, durable.MkdirAll(filepath.Dir(path))); err != nil {
		return err
	}
	return durable.Replace(path, encoded, 0o600)
}
