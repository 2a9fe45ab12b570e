package shipment

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// loseHistory ships twelve blocks, and puts the machine back to the sixth. Something befalls the shelf in between.
func (b *bench) loseHistory(befall func()) {
	b.payloadBytes = 10
	b.settle()
	b.restart()
	height, image := b.height, b.TempDir()
	b.check(os.CopyFS(image, os.DirFS(b.archiveDir)))
	b.settle()
	befall()
	b.height, b.saved, b.archiveDir, b.fork = height, height, image, "second"
	b.restart()
}

func (b *bench) asEarlierRelease() {
	b.check(errors.Join(os.RemoveAll(b.files(labelDir)[0]), os.RemoveAll(b.files(tipDir)[0])))
	b.check(b.Shelf.writeNote(note{}))
	b.loseSecondKey()
}

func (b *bench) loseSecondKey() { b.check(os.RemoveAll(b.Shelf.secondKeyFile())) }

// wantNewShelf has the ledger go on. That must leave every file of its shelf as it is, and make a whole backup beside that.
func (b *bench) wantNewShelf() {
	b.Helper()
	old := b.Shelf
	files := func() map[string]string {
		all := map[string]string{}
		for _, object := range must(old.Storage.List(b.Context(), old.Dir)) {
			all[object.Name] = string(must(os.ReadFile(filepath.Join(b.root, object.Name))))
		}
		return all
	}
	before := files()
	for range 3 {
		b.restart()
		b.grow(2)
		b.ship()
	}
	if !maps.Equal(files(), before) || b.Shelf.Dir != old.next().Dir || b.Status().Height != b.height {
		b.Fatalf("it ships to %s, says %+v, and has left %v", b.Shelf.Dir, b.Status(), slices.Sorted(maps.Keys(files())))
	}
	shelves, _, err := Shelves(b.Context(), old.Storage, make([]byte, 32), "cash")
	if err != nil || len(shelves) != 2 || shelves[1].Validator() != "v0" || must(shelves[0].Latest(b.Context())).Dir != b.Shelf.Dir {
		b.Fatalf("a reader finds %v: %v", shelves, err)
	}
}

func (b *bench) spoil(pattern string) {
	for _, file := range b.files(pattern) {
		b.check(os.WriteFile(file, nil, 0o600))
	}
}

func (b *bench) prunePastTheShelf() {
	for _, blocks := range []int{20, 1} {
		b.grow(blocks)
		b.restart()
	}
	segments := b.Archive.Segments()
	b.check(errors.Join(os.Remove(segments[0].Path), os.Remove(segments[1].Path)))
	b.check(archive.NoteFloor(b.archiveDir, segments[2].First))
	b.restart()
}

// outgrow has the ledger pass the end of its shelf, with a clean stop after each step. It fails if the shelf changes meanwhile.
func (b *bench) outgrow() error {
	blocks := func() []string {
		return slices.Concat(b.files("log/*"), b.files("state/*"), b.files("history/*"), b.files("tip/*"))
	}
	before := blocks()
	for range 5 {
		b.restart()
		b.grow(2)
		ctx := b.Context()
		b.note(&b.failures[0], errors.Join(b.shipLog(ctx), b.shipTheRest(ctx)))
		if err := b.Finish(ctx); err == nil || !slices.Equal(blocks(), before) {
			return fmt.Errorf("at block %d the shelf has changed, or is called whole", b.height)
		}
	}
	return nil
}

func TestNoSecondHistoryIsShippedOverTheFirst(t *testing.T) {
	for name, test := range map[string]struct {
		onlyPublic bool
		befall     func(*bench)
	}{
		"a secret key":           {false, func(*bench) {}},
		"a public key":           {true, func(*bench) {}},
		"a new public key":       {true, func(b *bench) { b.rekey(true) }},
		"every file damaged":     {false, func(b *bench) { b.spoil("log/*"); b.spoil("state/*/*"); b.spoil("tip/*") }},
		"an earlier release's":   {false, (*bench).asEarlierRelease},
		"a lost second key":      {true, (*bench).loseSecondKey},
		"a cut after a put-back": {true, func(b *bench) { b.Handovers = func() []*wire.Certificate { return cutAt(13, 1) } }},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			b := newBench(t)
			b.rekey(test.onlyPublic)
			b.restart()
			b.loseHistory(func() { test.befall(b) })
			b.check(b.outgrow())
			if status := b.Status(); status.Height > 0 || !strings.Contains(status.Warning, "put back") {
				t.Errorf("it says %+v", status)
			}
			b.Handovers = func() []*wire.Certificate { return nil }
			b.check(os.Rename(b.files("")[0], filepath.Join(t.TempDir(), "first")))
			b.note(&b.failures[0], b.shipLog(t.Context()))
			b.settle()
		})
	}
}

func TestAShipperThatIsBehindItsShelfWaitsAndThenGoesOn(t *testing.T) {
	b := newBench(t)
	b.rekey(true)
	b.restart()
	b.loseHistory(func() {})
	b.fork = ""
	b.grow(2)
	b.check(b.shipLog(t.Context()))
	b.unproven.since = time.Now().Add(-2 * lateAfter)
	if status := b.Status(); !strings.Contains(status.Warning, "until it has block 12") {
		t.Errorf("it says %+v", status)
	}
	b.settle()
}

func TestAShipperLeavesAloneBlocksThatACutHasGivenUp(t *testing.T) {
	for cut, shelf := range map[uint64]string{12: "v0.2", 13: "v0"} {
		b := newBench(t)
		b.loseHistory(func() { b.check(b.shipTip(t.Context(), Point{0, 14}, &wire.Certificate{Header: []byte("lost")})) })
		b.Handovers, b.fork = func() []*wire.Certificate { return cutAt(cut, 1) }, ""
		b.grow(int(cut - 1 - b.height))
		b.fork = "after the cut"
		b.grow(3)
		if err := b.survey(t.Context()); err != nil || !b.own.Load() || b.Shelf.Name() != shelf {
			t.Errorf("after a cut at block %d it ships to %s: %v", cut, b.Shelf.Dir, err)
		}
	}
}

// The machines are put back just as they are upgraded from a release that ships no tips.
func TestAShipperWithAPublicKeyKnowsALostHistoryWithoutATip(t *testing.T) {
	b := newBench(t)
	b.rekey(true)
	b.restart()
	b.loseHistory(b.asEarlierRelease)
	answers := b.startFrom(b.saved)
	if b.wantNewShelf(); len(*answers) > 0 || !strings.Contains(b.Status().Warning, "put back") {
		t.Fatalf("without reading its old shelf it answers %v, and says %+v", *answers, b.Status())
	}
	b.keyFile = b.secretFile
	b.restart()
	if b.check(b.survey(t.Context())); len(*answers) != 1 || (*answers)[0] == nil {
		t.Error("with the secret key it answers", *answers)
	}
}

func TestAShipperKnowsALostHistoryAtAHeightThatItHasPruned(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	b.prunePastTheShelf()
	b.wantNewShelf()
}

func TestANewShelfAnswersWithTheEndOfTheOld(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	b.check(os.Mkdir(filepath.Join(b.root, b.Shelf.next().Dir), 0o700))
	answers := b.startFrom(b.saved)
	b.check(b.survey(t.Context()))
	if b.Shelf.Name() != "v0.2" || len(*answers) != 1 || string((*answers)[0].GetHeader()) != "header 12" {
		t.Errorf("%s answers %v", b.Shelf.Dir, *answers)
	}
}

func TestAShipperThatHasLostItsSecondKeyShipsAgainWhatItCannotRead(t *testing.T) {
	b := newLightBench(t)
	b.rekey(true)
	b.restart()
	b.settle()
	b.loseSecondKey()
	b.restart()
	b.settle()
	for _, object := range must(b.Shelf.list(t.Context(), labelDir, stateDir, logDir, historyDir, tipDir)) {
		must(b.Shelf.get(t.Context(), object.Name))
	}
	if b.Shelf.Name() != "v0" {
		t.Error("it has begun", b.Shelf.Dir)
	}
}

func TestAShelfThatIsReplacedWhileItRunsIsProvedAgain(t *testing.T) {
	b, other := newLightBench(t), newBench(t)
	other.fork, other.payloadBytes = "other", 10
	other.settle()
	b.check(os.RemoveAll(b.files("")[0]))
	b.check(os.CopyFS(filepath.Join(b.root, "cash"), os.DirFS(filepath.Join(other.root, "cash"))))
	if err := b.survey(t.Context()); !errors.Is(err, errOtherHistory) {
		t.Error("it says", err)
	}
}

func (b *bench) moveToStorage(first, end uint64) error {
	cold := Cold{Shelf: b.Shelf, Handovers: b.Handovers, Shipper: func() *Shipper { return b.Shipper }}
	return cold.Put(b.Context(), cold.Own(first, end)[0].Name, []byte("history"))
}

func TestOldHistoryIsMovedOnlyToAShelfThatIsProved(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	before := b.files("*/*")
	for _, want := range []error{errUnproven, errOtherHistory} {
		if err := b.moveToStorage(7, 9); !errors.Is(err, want) || !slices.Equal(b.files("*/*"), before) {
			t.Errorf("at block %d it has %v: %v", b.height, b.files("*/*"), err)
		}
		b.grow(8)
	}
}

func TestHistoryThatIsAheadOfTheLogIsNotShippedOver(t *testing.T) {
	b := newLightBench(t)
	b.restart()
	height, image := b.height, b.TempDir()
	b.check(os.CopyFS(image, os.DirFS(b.archiveDir)))
	b.grow(4)
	b.check(b.moveToStorage(height+1, b.height+1))
	b.height, b.saved, b.archiveDir, b.fork = height, height, image, "second"
	b.check(b.outgrow())
}

func TestATipAnswersForALogThatCannotBeRead(t *testing.T) {
	for _, onlyPublic := range []bool{false, true} {
		b := newBench(t)
		b.rekey(onlyPublic)
		b.restart()
		b.loseHistory(func() { b.spoil("log/*") })
		answers := b.startFrom(b.saved)
		if b.check(b.survey(t.Context())); len(*answers) != 1 || string((*answers)[0].GetHeader()) != "header 12" {
			t.Errorf("with only a public key (%v), it answers %v", onlyPublic, *answers)
		}
		if tips := b.files("tip/*"); len(tips) != keptTips {
			t.Error("it has kept", tips)
		}
	}
}
