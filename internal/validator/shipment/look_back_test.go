package shipment

import (
	"context"
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// startFrom restarts the shipper on a checkpoint of some height, and returns the answers that its backup gives from then on.
func (b *bench) startFrom(height uint64) *[]*wire.Certificate {
	var answers []*wire.Certificate
	b.Found = func(last *wire.Certificate) { answers = append(answers, last) }
	b.restart()
	b.Shipper = New(b.Config, Point{Height: height})
	return &answers
}

func TestNoSecondHistoryIsShippedOverABackupUnderAnotherKey(t *testing.T) {
	for name, onlyPublic := range map[string]bool{"an image with an old key": false, "an image with an old public key": true} {
		t.Run(name, func(t *testing.T) {
			b := newLightBench(t)
			image := b.Shelf.readNote()
			b.rekey(false)
			b.restart()
			b.settle()
			b.check(b.Shelf.writeNote(image))
			b.loseSecondKey()
			before, right := b.files("*/*"), must(os.ReadFile(b.keyFile))
			b.rekey(onlyPublic)
			for _, height := range []uint64{1, b.height + 2} {
				answers := b.startFrom(height)
				b.grow(2)
				b.note(&b.failures[0], errors.Join(b.shipLog(t.Context()), b.shipTheRest(t.Context()), b.Finish(t.Context())))
				if len(*answers) > 0 || !slices.Equal(b.files("*/*"), before) || !strings.Contains(b.Status().Warning, "backup_key") {
					t.Fatalf("from block %d it answers %v, says %+v, and has %v", height, *answers, b.Status(), b.files("*/*"))
				}
			}
			b.check(os.WriteFile(b.keyFile, right, 0o600))
			if answers := b.startFrom(1); b.survey(t.Context()) != nil || len(*answers) != 1 || (*answers)[0] == nil {
				t.Error("with the right key it answers", *answers)
			}
		})
	}
}

func TestAShipperReadsWhatItWroteUnderAKeyThatHasBeenReplaced(t *testing.T) {
	b := newBench(t)
	b.rekey(false)
	b.restart()
	b.loseHistory(func() { b.rekey(false) })
	answers := b.startFrom(b.saved)
	if b.check(b.outgrow()); len(*answers) == 0 || string((*answers)[0].GetHeader()) != "header 12" {
		t.Error("it answers", *answers)
	}
}

func TestADamagedLogLeavesEarlierObjectsToAnswer(t *testing.T) {
	b := newLightBench(t)
	for _, file := range slices.Backward(b.files("log/*")) {
		b.check(os.WriteFile(file, []byte("rotten"), 0o600))
		if answers := b.startFrom(1); b.survey(t.Context()) != nil || len(*answers) != 1 || (*answers)[0] == nil {
			t.Errorf("with damage from %s on, it answers %v", file, *answers)
		}
	}
}

func TestAReadThatFailsIsNoAnswer(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	answers, before := b.startFrom(1), b.files("*/*")
	ended, end := context.WithCancel(t.Context())
	end()
	if err := b.lookBack(ended, must(b.Shelf.List(t.Context()))); err == nil || len(*answers) > 0 {
		t.Fatalf("it answers %v: %v", *answers, err)
	}
	b.grow(2)
	if err := b.Finish(t.Context()); err == nil || len(*answers) != 1 || !slices.Equal(b.files("*/*"), before) {
		t.Errorf("as it stops it answers %v, and has %v: %v", *answers, b.files("*/*"), err)
	}
}

func TestABackupWhoseEndCannotBeReadHasNotAnswered(t *testing.T) {
	for name, befall := range map[string]func(*bench){
		"its last blocks are damaged": func(b *bench) {
			for _, file := range slices.Concat(b.files("tip/*"), b.files("log/*")[1:], b.files("state/*/*")) {
				b.check(os.WriteFile(file, []byte("rotten"), 0o600))
			}
		},
		"only a tip shows that the epoch has ended": func(b *bench) {
			b.check(b.shipTip(b.Context(), Point{1, b.height + 2}, &wire.Certificate{Header: []byte("after the handover")}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			b := newBench(t)
			b.loseHistory(func() { befall(b) })
			var seen []*wire.Certificate
			b.Saw = func(ends []*wire.Certificate) { seen = ends }
			answers := b.startFrom(b.saved)
			b.note(&b.failures[0], b.survey(t.Context()))
			if len(*answers) > 0 || len(seen) == 0 || !strings.Contains(b.Status().Warning, "cannot read how") {
				t.Errorf("it answers %v, shows %v, and says %+v", *answers, seen, b.Status())
			}
		})
	}
}

func TestAnOlderTipDoesNotAnswerForAHandoverThatANewPublicKeyHides(t *testing.T) {
	b := newLightBench(t)
	b.rekey(true)
	b.restart()
	b.settle()
	handover, past := must(proto.Marshal(&wire.Header{Height: b.height + 1, Next: &wire.ValidatorSet{}})), Point{1, b.height + 2}
	b.check(b.shipTip(t.Context(), past, &wire.Certificate{Header: []byte("after the handover")}))
	b.check(b.shipManifest(t.Context(), past, &nodepb.ShippedCheckpoint{Handovers: []*wire.Certificate{{Header: handover}}}))
	b.loseSecondKey() // The image is from before the change of key.
	answers := b.startFrom(b.saved)
	if b.note(&b.failures[0], b.survey(t.Context())); len(*answers) > 0 || !strings.Contains(b.Status().Warning, "secret key") {
		t.Errorf("it answers %v, and says %+v", *answers, b.Status())
	}
}

func TestADamagedEndAnswersOnceTheArchiveHasIt(t *testing.T) {
	b := newLightBench(t)
	b.spoil("tip/*")
	b.spoil("log/*")
	if answers := b.startFrom(b.saved); b.survey(t.Context()) != nil || len(*answers) != 1 {
		t.Errorf("it answers %v, and says %+v", *answers, b.Status())
	}
}
