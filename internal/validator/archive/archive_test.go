package archive_test

import (
	"bytes"
	"errors"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
)

const (
	leafBytes = 20 << 10
	limit     = 1 << 20
)

func must(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// filler is random, so that it takes its whole size on disk.
func filler(height uint64) []byte {
	data := make([]byte, leafBytes)
	_, _ = rand.NewChaCha8([32]byte{byte(height)}).Read(data) // It never fails.
	return data
}

func leaf(height uint64) []byte {
	encoded, _ := proto.Marshal(event(filler(height)))
	return encoded
}

// grow opens an archive after one height, and appends up to another.
func grow(t *testing.T, dir string, after, last uint64) *archive.Archive {
	t.Helper()
	a, err := archive.Open(dir, after, limit)
	must(t, err)
	t.Cleanup(func() { must(t, a.Close()) })
	for height := after + 1; height <= last; height++ {
		must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
	}
	must(t, a.Seal()())
	return a
}

// read returns the height after the last block that it could read.
func read(t *testing.T, a *archive.Archive, from uint64) (uint64, error) {
	t.Helper()
	err := a.Read(from, func(block *nodepb.Archived) bool {
		if block.GetHeight() != from || !bytes.Equal(block.GetLeaves()[0], leaf(from)) {
			t.Fatalf("wanted block %d, and got %d or a wrong leaf", from, block.GetHeight())
		}
		from++
		return true
	})
	return from, err
}

func TestRestartRepeatsAndSkipsNothing(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 35)
	a := grow(t, dir, 17, 40)
	for from := uint64(1); from <= 41; from++ {
		if next, err := read(t, a, from); next != 41 || err != nil {
			t.Fatalf("from %d: stopped at %d: %v", from, next, err)
		}
	}
}

func TestArchiveOutlivesALostStateButNotAnotherHistory(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 35)
	a := grow(t, dir, 0, 3)
	if next, err := read(t, a, 1); next != 36 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
	b := filled(t, t.TempDir(), 0, 5, 0, nil)
	other := block(5)
	other.Certificate = chain.Certificates[5]
	if must(t, b.Append(block(4))); b.Append(other) == nil {
		t.Fatal("it took another block 5 for its own")
	}
}

// counted adds up what is read from its files.
type counted struct {
	vfs.FS
	bytes *int
}

type countedFile struct {
	vfs.File
	bytes *int
}

func (c counted) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := c.FS.Open(name, options...)
	return countedFile{file, c.bytes}, err
}

func (f countedFile) Read(p []byte) (int, error) { *f.bytes += len(p); return f.File.Read(p) }

func (f countedFile) ReadAt(p []byte, offset int64) (int, error) {
	*f.bytes += len(p)
	return f.File.ReadAt(p, offset)
}

func TestWithNoLimitEveryBlockIsKeptAndFoundWithoutReadingTheOthers(t *testing.T) {
	const last = 1000
	var bytesRead int
	files := counted{vfs.NewMem(), &bytesRead}
	wantCheap := func(a *archive.Archive, height uint64) {
		bytesRead = 0
		var got *nodepb.Archived
		must(t, a.Read(height, func(block *nodepb.Archived) bool { got = block; return false }))
		if got.GetHeight() != height || bytesRead > 5*leafBytes {
			t.Fatalf("it read %d bytes for block %d, and found %d", bytesRead, height, got.GetHeight())
		}
	}
	a, err := archive.OpenOn(files, "", 0, 0)
	must(t, err)
	for height := uint64(1); height <= last; height++ {
		must(t, a.Append(&nodepb.Archived{Height: height, Leaves: [][]byte{leaf(height)}}))
		wantCheap(a, height)
	}
	must(t, a.Close())
	a, err = archive.OpenOn(files, "", last, 0)
	must(t, err)
	if next, err := read(t, a, 1); next != last+1 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
	for height := uint64(1); height <= last; height++ {
		wantCheap(a, height)
	}
}

func TestOldBlocksAreDroppedAndSaidToBe(t *testing.T) {
	dir := t.TempDir()
	a := grow(t, dir, 0, 300)
	first, _ := a.Span()
	if kept := store.FolderBytes(vfs.Default, dir); first == 1 || kept > limit+limit/2 || kept < limit/2 {
		t.Fatalf("kept %d bytes, from height %d", kept, first)
	}
	if next, err := read(t, a, first); next != 301 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
	if _, err := read(t, a, first-1); !errors.Is(err, archive.ErrMissing) {
		t.Fatalf("a pruned block gave %v", err)
	}
}

func TestGapLeftByASnapshotIsAnError(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 5)
	a := grow(t, dir, 100, 103)
	if next, err := read(t, a, 1); next != 6 || !errors.Is(err, archive.ErrMissing) {
		t.Fatalf("stopped at %d: %v", next, err)
	}
	if _, err := read(t, a, 1); !strings.Contains(err.Error(), "resumes at block 101") {
		t.Errorf("the reader is told only %q", err)
	}
	if next, err := read(t, a, 101); next != 104 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
}

func TestFlippedBitIsAnError(t *testing.T) {
	dir := t.TempDir()
	a := grow(t, dir, 0, 10)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	data, err := os.ReadFile(paths[0])
	must(t, err)
	data[4*leafBytes+leafBytes/2] ^= 1
	must(t, os.WriteFile(paths[0], data, 0o600))
	if next, err := read(t, a, 1); next != 5 || !errors.Is(err, archive.ErrMissing) {
		t.Fatalf("stopped at %d: %v", next, err)
	}
}

func TestBlocksPastTheCheckpointOutlastRestartsThatReplayNothing(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 35)
	for range 3 {
		if next, err := read(t, grow(t, dir, 5, 5), 1); next != 36 || err != nil {
			t.Fatalf("stopped at %d: %v", next, err)
		}
	}
}

func TestWhatFollowsATornBlockPastTheCheckpointIsWrittenAgain(t *testing.T) {
	dir := t.TempDir()
	grow(t, dir, 0, 35)
	paths, _ := filepath.Glob(filepath.Join(dir, "*"))
	must(t, os.Truncate(paths[0], 8*leafBytes))
	if _, next := grow(t, dir, 5, 5).Span(); next != 8 {
		t.Fatalf("it goes on at %d", next)
	}
	if next, err := read(t, grow(t, dir, 5, 40), 1); next != 41 || err != nil {
		t.Fatalf("stopped at %d: %v", next, err)
	}
}
