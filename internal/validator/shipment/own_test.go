package shipment

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/storage"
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

func TestAShipperGoesOnPastBlocksThatACutHasGivenUp(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	b.Handovers = func() []*wire.Certificate { return cutAt(12, 1) }
	b.grow(7)
	if err := b.survey(t.Context()); err != nil || !b.own.Load() {
		t.Error("it does not go on:", err)
	}
}

func TestASoundShipperGoesOnFromAnEndThatItCannotCompare(t *testing.T) {
	for name, befall := range map[string]func(*bench){
		"an upgrade": (*bench).asEarlierRelease, "pruning": (*bench).prunePastTheShelf,
	} {
		b := newBench(t)
		b.rekey(true)
		b.restart()
		b.loseHistory(func() {})
		b.fork = ""
		b.grow(6)
		befall(b)
		b.restart()
		b.grow(1)
		if err := b.Finish(t.Context()); err != nil || b.Status().Height != b.height {
			t.Errorf("after %s it says %+v: %v", name, b.Status(), err)
		}
	}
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

func TestAShipperWithAPublicKeyNeedsNoRightToRead(t *testing.T) {
	b := newBench(t)
	b.rekey(true)
	b.restart()
	b.settle()
	answers, listed := b.startFrom(b.saved), must(b.listWritten(t.Context(), labelDir, stateDir, logDir, tipDir))
	refusing, end := context.WithCancel(t.Context())
	end()
	b.Shelf.Storage = must(storage.Open(storage.Config{Location: filepath.Join(b.root, "unreadable"), KeyFile: b.keyFile}))
	for _, want := range []int{0, 1} {
		err := errors.Join(b.lookBack(refusing, listed), b.recognise(refusing, listed))
		if err != nil || !b.own.Load() || len(*answers) != want {
			t.Errorf("it answers %v: %v", *answers, err)
		}
	}
}
