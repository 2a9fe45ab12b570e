package shipment

import (
	"errors"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

func TestACutAnswersAShipperWithAPublicKeyThatIsPutBackToJustBeforeIt(t *testing.T) {
	t.Parallel()
	b := newBench(t)
	b.payloadBytes = 10
	b.rekey(true)
	b.restart()
	b.settle()
	cut := cutAt(b.height+1, 1)
	shipPastCut := func(savedEpoch uint64) {
		b.Handovers = func() []*wire.Certificate { return cut }
		b.Saved(Point{savedEpoch, b.height})
		b.check(b.shipTip(t.Context(), Point{1, b.height + 2}, &wire.Certificate{Header: []byte("after the cut")}))
	}
	answer := func() (*wire.Certificate, error) {
		listed := must(b.Shelf.listWritten(t.Context(), labelDir, stateDir, logDir, tipDir))
		last, err := b.Shelf.lastCertificate(t.Context(), listed, 0)
		return last.certificate, err
	}
	lastTip := must(answer())
	if shipPastCut(0); lastTip == nil || !proto.Equal(must(answer()), lastTip) {
		t.Error("before the cut is on its disk, it answers", must(answer()))
	}
	if shipPastCut(1); !proto.Equal(must(answer()), cut[0]) {
		t.Fatal("it answers", must(answer()))
	}

	// The machine that is put back has only the new key. Until the cut is under that, its name alone is no answer.
	b.rekey(true)
	b.check(b.survey(t.Context()))
	running := b.Shipper
	b.loseSecondKey()
	b.restart()
	must(b.readKeys())
	if last, err := answer(); !errors.Is(err, errUnread) {
		t.Errorf("with the cut under another key, it answers %v: %v", last, err)
	}
	if running.renewHistory(t.Context(), running.label()); !proto.Equal(must(answer()), cut[0]) {
		t.Error("under a new key, it answers", must(answer()))
	}
	b.spoil(cutName(0))
	if last, err := answer(); !errors.Is(err, errUnread) {
		t.Errorf("with the cut damaged, it answers %v: %v", last, err)
	}
}
