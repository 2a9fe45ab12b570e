package shipment

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/testing/knownbug"
)

func TestARetiredKeyOpensNothingOfALeaver(t *testing.T) {
	b := newLightBench(t)
	leaver := b.Shelf
	retired := b.takeOverAndRekey()
	leaver.Storage = must(storage.Open(storage.Config{Location: b.root, KeyFile: retired}))
	var verdict error
	for _, span := range must(leaver.List(t.Context())).History {
		if _, err := leaver.Segment(t.Context(), span); err == nil {
			verdict = fmt.Errorf("the retired key opens %v", span)
		}
	}
	knownbug.Expect(t, verdict, "the retired key opens")
}

// The machines are put back just as they are upgraded from a release that ships no tips.
func TestAShipperWithAPublicKeyKnowsALostHistoryWithoutATip(t *testing.T) {
	b := newBench(t)
	b.rekey(true)
	b.restart()
	b.loseHistory(b.asEarlierRelease)
	knownbug.Expect(t, b.outgrow(), "has changed")
}

func TestAShipperKnowsALostHistoryAtAHeightThatItHasPruned(t *testing.T) {
	b := newBench(t)
	b.loseHistory(func() {})
	b.prunePastTheShelf()
	knownbug.Expect(t, b.outgrow(), "has changed")
}
