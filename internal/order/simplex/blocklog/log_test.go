package blocklog

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"os"
	"path"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order/simplex/simplexpb"
	"harbourline.example/calltree/internal/protocol/limits"
)

// firstFile is the first file of a log whose seed is 0.
var firstFile = func() string {
	l := must(Open(Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 1}))
	return l.path(l.newest())
}()

func hashAt(height uint64) Hash { return sha256.Sum256(fmt.Append(nil, height)) }

func blockAt(height uint64) *simplexpb.Block {
	block := &simplexpb.Block{Slot: height, Height: height, Payload: fmt.Append(nil, "payload ", height)}
	if parent := hashAt(height - 1); height > 1 {
		block.Parent = parent[:]
	}
	return block
}

func finalizationAt(height uint64) *simplexpb.Certificate {
	hash := hashAt(height)
	return &simplexpb.Certificate{Statement: &simplexpb.Statement{Height: height, Hash: hash[:]}}
}

func must[T any](value T, err error) T {
	if err != nil {
		panic(err)
	}
	return value
}

func reopen(t testing.TB, l *Log) *Log {
	t.Helper()
	if err := l.Close(); err != nil {
		t.Fatal(err)
	}
	return must(Open(l.Config))
}

// sample returns a file with three blocks, each followed by a pledge and a sync, and where each pledge ends.
func sample() (file []byte, ends []int) {
	fs := vfs.NewMem()
	l := must(Open(Config{FS: fs, Dir: "log", FileBytes: 1 << 20}))
	for height := uint64(1); height <= 3; height++ {
		l.Add(hashAt(height), blockAt(height))
		l.SetPledge(&simplexpb.Pledge{Voted: height})
		must(0, l.Sync())
		ends = append(ends, int(l.newest().end))
	}
	must(0, l.Close())
	return contents(l, l.newest())[:l.newest().end], ends
}

func contents(l *Log, f *file) []byte { return must(io.ReadAll(must(l.FS.Open(l.path(f))))) }

func openWith(file []byte) (*Log, error) { return openNamed(firstFile, file) }

func openNamed(name string, file []byte) (*Log, error) {
	fs := vfs.NewMem()
	must(0, fs.MkdirAll("log", 0o700))
	must(must(fs.Create(name, vfs.WriteCategoryUnspecified)).Write(slices.Clone(file)))
	return Open(Config{FS: fs, Dir: "log", FileBytes: 1 << 20})
}

// held counts the sample's blocks that a log has, and fails if any has changed.
func held(t *testing.T, l *Log) (blocks int) {
	for height := uint64(1); height <= 3; height++ {
		if block := l.Block(hashAt(height)); block != nil {
			if blocks++; !proto.Equal(block, blockAt(height)) {
				t.Errorf("block %d came back as %v", height, block)
			}
		}
	}
	return blocks
}

func TestTornWriteAtEveryByte(t *testing.T) {
	file, ends := sample()
	for size := range len(file) + 1 {
		whole, _ := slices.BinarySearch(ends, size+1)
		l := must(openWith(file[:size]))
		if got := l.Pledge().GetVoted(); got != uint64(whole) || held(t, l) < whole || l.Damaged() != 0 {
			t.Fatalf("cut at %d: pledge %d and %d blocks, want %d; %d damaged", size, got, held(t, l), whole, l.Damaged())
		}
		l.SetPledge(&simplexpb.Pledge{Voted: 9})
		if l = reopen(t, l); l.Pledge().GetVoted() != 9 || l.Damaged() != 0 {
			t.Fatalf("cut at %d: the next write was lost, or the tear taken for damage", size)
		}
	}
}

func TestDamageAtEveryByte(t *testing.T) {
	file, ends := sample()
	for at := range ends[2] {
		damaged := slices.Clone(file)
		damaged[at] ^= 0x10
		if l := must(openWith(damaged)); l.Damaged() != 1 || held(t, l) < 2 || l.Pledge().GetVoted() < 2 {
			t.Fatalf("a flipped bit at %d left %d damaged parts, %d blocks and pledge %v", at, l.Damaged(), held(t, l), l.Pledge())
		}
	}
}

func TestDamagedBlockCostsOnlyThatBlock(t *testing.T) {
	file, _ := sample()
	file[bytes.Index(file, blockAt(2).Payload)]++
	l := must(openWith(file))
	l.Finalize(finalizationAt(3))
	if gap, hash := l.Gap(Position{Height: 1}); held(t, l) != 2 || l.Pledge().GetVoted() != 3 || gap != 2 || hash != hashAt(2) {
		t.Errorf("%d blocks, pledge %v, gap at %d", held(t, l), l.Pledge(), gap)
	}
}

func TestPledgeNeverOutlivesATornBlock(t *testing.T) {
	file, ends := sample()
	file = file[:ends[2]]
	clear(file[ends[1]:][:headBytes])
	if l := must(openWith(file)); l.Pledge().GetVoted() != 2 || held(t, l) != 2 || l.Damaged() != 0 {
		t.Errorf("pledge %v, %d blocks and %d damaged parts", l.Pledge(), held(t, l), l.Damaged())
	}
}

// Each payload holds a whole frame of a pledge, as the log would write it if the salts were known.
func TestReusedFileShowsNothingOfItsPast(t *testing.T) {
	forgery := must(appendFrame(nil, parseName(path.Base(firstFile)), &simplexpb.Record{
		Entry: &simplexpb.Record_Pledge{Pledge: &simplexpb.Pledge{Voted: 1 << 40}},
	}))
	for last := uint64(100); last < 130; last++ {
		l := must(Open(Config{FS: vfs.NewCrashableMem(), Dir: "log", FileBytes: 2000, Seed: last}))
		handles := map[vfs.File]bool{}
		for height := uint64(1); height <= last; height++ {
			block := blockAt(height)
			block.Payload = forgery
			l.Add(hashAt(height), block)
			l.SetPledge(&simplexpb.Pledge{Voted: height})
			l.Prune(height)
			handles[l.newest().File] = true
		}
		must(0, l.Sync())
		if len(handles) > 2 || l.newest().number < 6 {
			t.Fatalf("%d files were made for %d numbers", len(handles), l.newest().number)
		}
		l.FS = l.FS.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
		l = must(Open(l.Config))
		if l.Pledge().GetVoted() != last || !l.Has(hashAt(last)) || l.Has(hashAt(last-40)) || l.Damaged() != 0 {
			t.Fatalf("after %d blocks: pledge %v, %d blocks and %d damaged parts", last, l.Pledge(), len(l.blocks), l.Damaged())
		}
	}
}

func TestFewSyncsChangeAFilesSize(t *testing.T) {
	l := must(Open(Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 1 << 16}))
	sizes := map[int64]bool{}
	for height := uint64(1); len(l.files) == 1; height++ {
		sizes[must(l.newest().Stat()).Size()] = true
		l.Add(hashAt(height), blockAt(height))
	}
	if len(sizes) > growthSteps+1 {
		t.Errorf("the file had %d sizes", len(sizes))
	}
}

// The file is the sample as the first release wrote it.
func TestUnsaltedFileIsRead(t *testing.T) {
	const name = "log/000000000001.log"
	file := must(os.ReadFile("testdata/unsalted.bin"))
	if l := reopen(t, must(openNamed(name, file))); l.Pledge().GetVoted() != 3 || held(t, l) != 3 || l.Damaged() != 0 {
		t.Errorf("pledge %v, %d blocks and %d damaged parts", l.Pledge(), held(t, l), l.Damaged())
	}
	if l := must(openNamed(name, file[:len(file)-1])); l.Pledge().GetVoted() != 2 || l.Damaged() != 0 {
		t.Errorf("after a torn write: pledge %v and %d damaged parts", l.Pledge(), l.Damaged())
	}
	file[bytes.Index(file, blockAt(2).Payload)]++
	if l := must(openNamed(name, file)); l.Pledge().GetVoted() != 3 || held(t, l) != 2 || l.Damaged() != 1 {
		t.Errorf("after damage: pledge %v, %d blocks and %d damaged parts", l.Pledge(), held(t, l), l.Damaged())
	}
}

func TestNewerFormatIsRefused(t *testing.T) {
	preface := &simplexpb.Preface{Version: limits.OrderVersion + 1}
	record := &simplexpb.Record{Entry: &simplexpb.Record_Preface{Preface: preface}}
	file := must(appendFrame(nil, parseName(path.Base(firstFile)), record))
	if _, err := openWith(file); err == nil || !strings.Contains(err.Error(), "its format is version 2") {
		t.Errorf("got %v", err)
	}
}

func TestOrderOfRecordsDoesNotMatter(t *testing.T) {
	for seed := range uint64(100) {
		l := must(Open(Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 200}))
		for _, record := range rand.New(rand.NewPCG(seed, 0)).Perm(12) {
			switch height := uint64(record + 1); height {
			case 11:
				l.Finalize(finalizationAt(4))
			case 12:
				l.Finalize(finalizationAt(9))
			default:
				l.Add(hashAt(height), blockAt(height))
			}
		}
		if seed%2 == 0 {
			l = reopen(t, l)
		}
		for height := uint64(1); height <= 10; height++ {
			if final, known := l.Final(Position{Height: height}); known != (height <= 9) || known && final.Hash != hashAt(height) {
				t.Fatalf("seed %d: block %d is final: %t", seed, height, known)
			}
		}
		if gap, _ := l.Gap(Position{Height: 1}); gap != 0 || !proto.Equal(l.Latest(0), finalizationAt(9)) || l.Latest(1) != nil {
			t.Fatalf("seed %d: gap at %d, latest %v", seed, gap, l.Latest(0))
		}
	}
}

func TestPruningBoundsTheFolderAndKeepsThePledge(t *testing.T) {
	fs := vfs.NewMem()
	l := must(Open(Config{FS: fs, Dir: "log", FileBytes: 1000}))
	l.SetPledge(&simplexpb.Pledge{Voted: 7})
	for height := uint64(1); height <= 500; height++ {
		l.Add(hashAt(height), blockAt(height))
		l.Finalize(finalizationAt(height))
		l.Prune(max(height, 10) - 10)
	}
	if files := must(fs.List("log")); len(files) > 4+spareFiles || len(l.blocks) != 11 || len(l.finals) != 11 || len(l.gaps) != 0 {
		t.Errorf("%d files, %d blocks, %d finals and %d gaps are left", len(files), len(l.blocks), len(l.finals), len(l.gaps))
	}
	if l = reopen(t, l); l.Pledge().GetVoted() != 7 || !proto.Equal(l.Block(hashAt(490)), blockAt(490)) {
		t.Errorf("pledge %v, block %v", l.Pledge(), l.Block(hashAt(490)))
	}
}

func TestNoFileIsPrunedBeforeALaterOneHasThePledgeOnDisk(t *testing.T) {
	fs := vfs.NewCrashableMem()
	l := must(Open(Config{FS: fs, Dir: "log", FileBytes: 1}))
	l.SetPledge(&simplexpb.Pledge{Voted: 7})
	for height := uint64(1); height <= 6; height++ {
		l.Add(hashAt(height), blockAt(height))
	}
	l.Prune(6)
	for _, spare := range l.spares { // They may be used again at any time.
		must(0, l.deleteFile(spare))
	}
	must(0, l.syncFolder(l.Dir))
	l.FS = fs.CrashClone(vfs.CrashCloneCfg{})
	if pledge := must(Open(l.Config)).Pledge(); pledge.GetVoted() != 7 {
		t.Errorf("the pledge is %v", pledge)
	}
}

func TestRestartReadsBackToTheCheckpointAndLittleFurther(t *testing.T) {
	const blocks = 1000
	for checkpoint, lowest := range map[uint64][2]uint64{0: {1, 1}, 300: {290, 300}, blocks: {850, 950}} {
		l := must(Open(Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 500}))
		l.SetPledge(&simplexpb.Pledge{Voted: 7})
		for height := uint64(1); height <= blocks; height++ {
			l.Add(hashAt(height), blockAt(height))
		}
		l.Checkpoint = checkpoint
		l = reopen(t, l)
		first := uint64(blocks - len(l.blocks) + 1)
		if first < lowest[0] || first > lowest[1] || !l.Has(hashAt(first)) || l.Pledge().GetVoted() != 7 {
			t.Errorf("with a checkpoint at %d, the log starts at %d, with pledge %v", checkpoint, first, l.Pledge())
		}
		if files := must(l.FS.List("log")); len(files) != len(l.files) {
			t.Errorf("%d files are left, and %d in use", len(files), len(l.files))
		}
	}
}

func TestRestartKeepsAsMuchAsTheOperatorHasAskedFor(t *testing.T) {
	const blocks = 1000
	l := must(Open(Config{FS: vfs.NewMem(), Dir: "log", FileBytes: 500, KeepBytes: 1 << 20}))
	for height := uint64(1); height <= blocks; height++ {
		l.Add(hashAt(height), blockAt(height))
	}
	l.Checkpoint = blocks
	if l = reopen(t, l); len(l.blocks) != blocks {
		t.Errorf("%d of %d blocks are left", len(l.blocks), blocks)
	}
}

func TestFailedSyncIsNeverForgotten(t *testing.T) {
	toggle := &errorfs.Toggle{Injector: errorfs.ErrInjected}
	l := must(Open(Config{FS: errorfs.Wrap(vfs.NewMem(), toggle), Dir: "log", FileBytes: 1 << 20}))
	l.SetPledge(&simplexpb.Pledge{Voted: 1})
	toggle.On()
	first := l.Sync()
	toggle.Off()
	l.SetPledge(&simplexpb.Pledge{Voted: 2})
	if !errors.Is(first, errorfs.ErrInjected) || !errors.Is(l.Sync(), errorfs.ErrInjected) || l.Pledge().Voted != 1 {
		t.Errorf("got %v, then %v, with pledge %v", first, l.Sync(), l.Pledge())
	}
}

func FuzzOpen(f *testing.F) {
	file, _ := sample()
	f.Add(file)
	f.Fuzz(func(t *testing.T, file []byte) {
		l, err := openWith(file)
		if err != nil {
			return
		}
		l.SetPledge(&simplexpb.Pledge{Voted: 9})
		if l = reopen(t, l); l.Pledge().GetVoted() != 9 {
			t.Errorf("the log came back with pledge %v", l.Pledge())
		}
	})
}
