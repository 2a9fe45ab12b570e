package shipment

import (
	"bytes"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/validator/archive"
)

var (
	firstSeed = flag.Uint64("seed", 1, "the first seed of the search")
	seeds     = flag.Uint64("seeds", 6, "how many seeds are searched")
)

func (b *bench) files(pattern string) []string {
	return must(filepath.Glob(filepath.Join(b.root, b.Shelf.Dir, pattern)))
}

func (b *bench) restart() {
	b.check(b.Archive.Close())
	b.Archive = must(archive.Open(b.archiveDir, b.saved, 0))
	b.Shelf.Storage = must(storage.Open(storage.Config{Location: b.root, KeyFile: b.keyFile}))
	b.Shipper = New(b.Config, Point{Height: b.saved})
}

// rekey puts a new key in the validator's file. Its operator has lost all earlier ones.
func (b *bench) rekey(onlyPublic bool) {
	secret, given, err := storage.NewKey()
	if !onlyPublic {
		given = secret
	}
	dir := filepath.Dir(b.Shelf.NoteFile)
	b.keyFile, b.secretFile = filepath.Join(dir, "key"), filepath.Join(dir, "secret")
	b.check(errors.Join(err, os.WriteFile(b.keyFile, []byte(given), 0o600), os.WriteFile(b.secretFile, []byte(secret), 0o600)))
}

// restorable reads the shelf with the present keys alone, and returns the last block that it brings back with all its history.
func (b *bench) restorable() (uint64, error) {
	ctx := b.Context()
	shelf := Shelf{Storage: must(storage.Open(storage.Config{Location: b.root, KeyFile: b.secretFile})), Dir: b.Shelf.Dir}
	contents := must(shelf.List(ctx))
	if len(contents.Checkpoints) == 0 {
		return 0, errors.New("it has no checkpoint")
	}
	at := slices.MaxFunc(contents.Checkpoints, Point.Compare)
	manifest, err := shelf.Manifest(ctx, at)
	if err != nil || !bytes.Equal(manifest.Shipper, must(identity.PublicKey(b.Key))) {
		return 0, errors.Join(errors.New("its manifest is not of this shipper"), err)
	}
	for n := range manifest.Parts {
		if _, err := shelf.getCompressed(ctx, at.name(n)); err != nil {
			return 0, err
		}
	}
	next := at.Height + 1
	for _, span := range contents.Log {
		if span.First <= next && next < span.End {
			if _, err := shelf.Blocks(ctx, span); err != nil {
				return next - 1, err
			}
			next = span.End
		}
	}
	unread := func(span Span) bool { _, err := shelf.Segment(ctx, span); return err != nil }
	if !(Epochs{}).coverage(slices.DeleteFunc(contents.History, unread)).covers(1, at.Height+1) {
		return next - 1, errors.New("it lacks history")
	}
	return next - 1, nil
}

// settle gives the shipper a few checkpoints' time, after which the backup must be whole, and all under the present key.
func (b *bench) settle() {
	b.Helper()
	for range 3 {
		b.grow(2)
		b.history.listAt = time.Time{}
		b.check(errors.Join(b.shipLog(b.Context()), b.survey(b.Context()), b.shipTheRest(b.Context())))
	}
	b.exposed = exposure{} // Only the tests that call wantExposure keep that up to date.
	if height, err := b.restorable(); err != nil || height != b.height || b.Status() != (Status{Height: height}) {
		b.Fatalf("of %d blocks it brings back %d, and says %+v: %v", b.height, height, b.Status(), err)
	}
	reader := must(storage.Open(storage.Config{Location: b.root, KeyFile: b.secretFile}))
	for _, object := range must(reader.List(b.Context(), b.Shelf.Dir)) {
		if !must(reader.HasPresentKey(b.Context(), object.Name)) {
			b.Fatal(object.Name, "is plain, or has an earlier key")
		}
	}
}

func (b *bench) lose(pattern string, random *rand.Rand) {
	if files := b.files(pattern); len(files) > 0 {
		b.check(os.RemoveAll(files[random.IntN(len(files))]))
	}
}

var mishaps = []struct {
	name   string
	befall func(*bench, *rand.Rand)
}{
	{"emptied", func(b *bench, r *rand.Rand) { b.lose("", r) }},
	{"lost log", func(b *bench, r *rand.Rand) { b.lose("log/*", r) }},
	{"lost part", func(b *bench, r *rand.Rand) { b.lose("state/*/*", r) }},
	{"lost history", func(b *bench, r *rand.Rand) { b.lose("history/*", r) }},
	{"unlabelled", func(b *bench, r *rand.Rand) { b.lose(labelDir, r); b.restart() }},
	{"killed", func(b *bench, _ *rand.Rand) { b.grow(1); b.restart() }},
	{"lost second key", func(b *bench, _ *rand.Rand) { b.loseSecondKey(); b.restart() }},
	{"new node key", func(b *bench, _ *rand.Rand) { b.Key = identity.GenerateKey(); b.restart() }},
	{"new backup key", func(b *bench, _ *rand.Rand) { b.rekey(false); b.restart() }},
	{"new public key", func(b *bench, _ *rand.Rand) { b.rekey(true); b.restart() }},
	{"key replaced while it runs", func(b *bench, r *rand.Rand) {
		if b.keyFile == "" {
			b.rekey(false)
			b.restart()
			b.settle()
		}
		b.rekey(r.IntN(2) == 0)
	}},
}

func newLightBench(t *testing.T) *bench {
	b := newBench(t)
	b.payloadBytes = 10
	b.settle()
	return b
}

func TestABackupBecomesWholeAgainByItself(t *testing.T) {
	for _, mishap := range mishaps {
		t.Run(mishap.name, func(t *testing.T) {
			t.Parallel()
			b := newLightBench(t)
			b.restart()
			b.settle()
			mishap.befall(b, rand.New(rand.NewPCG(1, 0)))
			if b.settle(); b.Shelf.Name() != "v0" {
				t.Error("it has given up its own shelf for", b.Shelf.Dir)
			}
		})
	}
}

func TestSearchForAHeightThatTheBackupDoesNotReach(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seeds; seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			b, random := newLightBench(t), rand.New(rand.NewPCG(seed, 0))
			for range 40 {
				switch random.IntN(5) {
				case 0:
					mishap := mishaps[random.IntN(len(mishaps))]
					t.Log(b.height, mishap.name)
					mishap.befall(b, random)
				case 1:
					b.grow(1 + random.IntN(3))
				case 2:
					b.check(b.shipLog(t.Context()))
				case 3:
					t.Log(b.height, b.shipTheRest(t.Context())) // It fails if the shelf has changed under it.
				default:
					b.check(b.survey(t.Context()))
					if height, err := b.restorable(); height < b.Status().Height {
						t.Fatalf("it says %+v, and brings back block %d: %v", b.Status(), height, err)
					}
				}
			}
			b.settle()
		})
	}
}

func TestNothingIsShippedToABareMountPoint(t *testing.T) {
	b := newLightBench(t)
	unmount := func(disk string) {
		b.check(errors.Join(os.Rename(b.root, disk), os.Mkdir(b.root, 0o700)))
		for range 2 {
			b.grow(1)
			for _, err := range []error{b.Finish(t.Context()), b.survey(t.Context()), b.moveToStorage(1, 2)} {
				if !errors.Is(err, errUnmounted) || len(must(os.ReadDir(b.root))) > 0 || b.Status().Height > 0 {
					t.Fatalf("it says %+v: %v", b.Status(), err)
				}
			}
			b.restart()
		}
	}
	disk := filepath.Join(t.TempDir(), "disk")
	unmount(disk)
	b.check(os.CopyFS(b.root, os.DirFS(disk))) // It comes back as another device.
	b.settle()

	unmount(disk + "2")
	b.check(b.Shelf.Init(t.Context()))
	b.settle()
}

func TestHistoryThatNeitherPlaceHasIsReported(t *testing.T) {
	for segment, want := range []string{"blocks 1 to 6", "blocks 7 to 13"} {
		b := newLightBench(t)
		for range 2 {
			b.restart()
			b.settle()
			b.grow(1)
		}
		b.restart()
		b.settle()
		b.check(errors.Join(os.Remove(b.files("history/*")[segment]), os.Remove(b.Archive.Segments()[segment].Path)))
		b.restart()
		b.ship()
		b.holed.since = b.holed.since.Add(-time.Hour)
		if status := b.Status(); !strings.Contains(status.Warning, want) || status.Behind < time.Hour {
			t.Errorf("without %s, it says %+v", want, status)
		}
	}
}

func TestABinaryWithOtherContractsShipsACheckpointAfterAllTheLog(t *testing.T) {
	b := newLightBench(t)
	b.Contracts = []string{"counter 2"}
	executedByOthers := b.height
	b.restart()
	b.settle()
	if at := must(b.Shelf.List(t.Context())).checkpoint(); at.Height < executedByOthers {
		t.Errorf("a recovery would execute blocks %d to %d again", at.Height+1, executedByOthers)
	}
}

func TestWhatAKilledWriteHasLeftIsDeleted(t *testing.T) {
	b := newLightBench(t)
	left, earlier := filepath.Join(b.files(historyDir)[0], ".000000-000000000001-0000000000091234"), time.Now().Add(-time.Minute)
	b.check(errors.Join(os.WriteFile(left, []byte("business"), 0o600), os.Chtimes(left, earlier, earlier)))
	b.restart()
	if b.settle(); len(b.files("history/.*")) > 0 {
		t.Error("it is still there")
	}
}

func TestAShorterCopyGoesOnceTheLongerIsShipped(t *testing.T) {
	b := newLightBench(t)
	b.check(b.shipHistory(t.Context(), b.label(), b.height))
	if stored := b.files("history/*"); len(stored) != 1 {
		t.Errorf("the segment is stored as %v", stored)
	}
}

func TestAShipperThatGetsNoBlocksIsBehind(t *testing.T) {
	b := newLightBench(t)
	b.queue.latest.at = b.queue.latest.at.Add(-time.Hour)
	if status := b.Status(); status.Behind < time.Hour || status.Warning == "" {
		t.Errorf("it says %+v", status)
	}
}

func TestAReaderFindsASegmentThatHasGrownSinceItWasListed(t *testing.T) {
	b := newLightBench(t)
	listed := must(b.Shelf.List(t.Context())).History[0]
	b.restart()
	b.settle()
	contents, err := b.Shelf.Segment(t.Context(), listed)
	if _, end := archive.Prefix(contents, listed.First, listed.End); end != listed.End || len(b.files(listed.name(historyDir))) > 0 {
		t.Errorf("it has read up to block %d of %v: %v", end, listed, err)
	}
}
