package shipment

import (
	"bytes"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

// bench is a validator's disk and its shipper, which a test steps by hand.
type bench struct {
	*testing.T
	*Shipper
	root, archiveDir string
	// keyFile is the validator's, and secretFile is its operator's copy.
	keyFile, secretFile string
	payloadBytes        int
	height, saved       uint64
	// fork tells the headers of a second history from those of the first.
	fork string
}

func newBench(t *testing.T) *bench {
	b := &bench{T: t, root: t.TempDir(), archiveDir: t.TempDir(), payloadBytes: 1 << 20}
	config := Config{
		Shelf: ShelfOf(must(storage.Open(storage.Config{Location: b.root})), make([]byte, 32), "cash", "v0"),
		Key:   identity.GenerateKey(),
		Store: must(store.OpenQuietly(t.TempDir(), 1<<20)), Archive: must(archive.Open(b.archiveDir, 0, 0)),
		Handovers: func() []*wire.Certificate { return nil }, Entitled: func() bool { return true },
		Crowding: func() time.Duration { return 0 }, Log: slog.New(slog.DiscardHandler),
	}
	config.Shelf.NoteFile = filepath.Join(t.TempDir(), NoteName)
	b.check(config.Shelf.Init(t.Context()))
	t.Cleanup(func() { _, _ = config.Store.Close(), b.Archive.Close() })
	b.Shipper = New(config, Point{})
	return b
}

func (b *bench) check(err error) {
	b.Helper()
	if err != nil {
		b.Fatal(err)
	}
}

// grow makes some blocks, and saves a checkpoint after them.
func (b *bench) grow(blocks int) {
	payload := make([]byte, b.payloadBytes)
	for range blocks {
		b.height++
		certificate := &wire.Certificate{Header: fmt.Append(nil, "header ", b.height, b.fork)}
		b.check(b.Archive.Append(&nodepb.Archived{Height: b.height, Certificate: certificate}))
		b.Add(Block{CertifiedBlock: &nodepb.CertifiedBlock{Payload: payload, Certificate: certificate}, Height: b.height})
	}
	b.Store.Set("height", fmt.Append(nil, b.height))
	b.check(b.Store.Commit(b.Store.Freeze(), must(proto.Marshal(&nodepb.Checkpoint{Height: b.height}))))
	b.saved = b.height
	b.Saved(Point{Height: b.height})
}

func (b *bench) ship() {
	b.check(b.Finish(b.Context()))
	b.check(b.shipTheRest(b.Context()))
}

// want checks which checkpoints are stored, that the log leads from the newest to the last block, and where it begins.
func (b *bench) want(logFrom uint64, checkpoints ...uint64) {
	b.Helper()
	contents := must(b.Shelf.List(b.Context()))
	var stored []uint64
	for _, at := range contents.Checkpoints {
		stored = append(stored, at.Height)
	}
	if !slices.Equal(stored, checkpoints) || len(contents.parts) != len(stored) || contents.Log[0].First != logFrom {
		b.Fatalf("the shelf has %+v", contents)
	}
	newest := contents.Checkpoints[len(stored)-1]
	next := newest.Height + 1
	for _, span := range contents.Log {
		if span.First <= next {
			next = max(next, span.End)
		}
	}
	if status := b.Status(); next != b.height+1 || status.Height != b.height || status.Behind != 0 || !b.Covers(1, newest.Height+1) {
		b.Fatalf("the log ends before block %d, and the status is %+v: %+v", next, status, contents)
	}
	loaded := must(store.OpenQuietly(b.TempDir(), 1<<20))
	defer loaded.Close()
	must(b.Shelf.Load(b.Context(), newest, must(b.Shelf.Manifest(b.Context(), newest)), loaded))
	if got := loaded.Get("height"); !bytes.Equal(got, fmt.Append(nil, newest.Height)) {
		b.Fatalf("the checkpoint of block %d holds %s", newest.Height, got)
	}
}

func TestCheckpointsAreShippedByTheWeightOfTheLogAndThinned(t *testing.T) {
	b := newBench(t)
	for _, step := range []struct {
		logFrom     uint64
		checkpoints []uint64
	}{
		{1, []uint64{40}}, {1, []uint64{40}}, {41, []uint64{40, 120}}, {41, []uint64{40, 120}}, {121, []uint64{120, 200}},
	} {
		b.grow(40)
		b.ship()
		b.want(step.logFrom, step.checkpoints...)
	}
	if history := must(b.Shelf.List(t.Context())).History; len(history) != 1 {
		t.Errorf("the open segment is stored as %v", history)
	}
}

func TestARestartShipsOnlyWhatIsNew(t *testing.T) {
	b := newBench(t)
	b.grow(3)
	b.ship()
	b.Shipper = New(b.Config, Point{Height: b.saved})
	b.grow(3)
	b.ship()
	b.want(1, 3)
}

func TestAGapInTheLogIsFollowedByACheckpoint(t *testing.T) {
	for name, lose := range map[string]func(*bench){
		"a kill": func(b *bench) {
			b.grow(2)
			b.Shipper = New(b.Config, Point{Height: b.saved})
		},
		"an outage": func(b *bench) {
			away := filepath.Join(b.TempDir(), "away")
			b.check(os.Rename(b.root, away))
			b.grow(2 * queueBytes >> 20)
			if err := b.Finish(b.Context()); err == nil || b.queue.bytes > queueBytes {
				b.Errorf("with %d bytes waiting, it finished with %v", b.queue.bytes, err)
			}
			b.check(os.Rename(away, b.root))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.grow(3)
			b.ship()
			lose(b)
			b.grow(1)
			b.check(b.Finish(t.Context()))
			contents := must(b.Shelf.List(t.Context()))
			b.want(contents.Log[0].First, 3, b.height)
		})
	}
}

func TestHistoryThatACutGaveUpDoesNotCount(t *testing.T) {
	handover := func(height uint64) *wire.Certificate {
		return &wire.Certificate{Header: must(proto.Marshal(&wire.Header{Height: height}))}
	}
	// Epoch 1 ended in a lost block, and the cut that ends epoch 2 goes back before that.
	epochs := EpochsOf([]*wire.Certificate{handover(10), handover(50), handover(31)})
	if at := []uint64{epochs.At(10), epochs.At(11), epochs.At(31), epochs.At(32)}; !slices.Equal(at, []uint64{0, 1, 1, 3}) {
		t.Errorf("the epochs are %v", at)
	}
	covered := epochs.coverage([]Span{{1, 1, 40}, {2, 40, 70}})
	if !covered.covers(1, 31) || covered.covers(31, 32) || covered.covers(45, 46) {
		t.Errorf("it covers %v", covered)
	}
}
