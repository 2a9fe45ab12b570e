package shipment

import (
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
	answer := func() *wire.Certificate {
		putBack := New(b.Config, Point{Height: b.height})
		return must(putBack.lastCertificate(t.Context(), must(b.listWritten(t.Context(), labelDir, stateDir, logDir, tipDir))))
	}
	lastTip := answer()
	if shipPastCut(0); lastTip == nil || !proto.Equal(answer(), lastTip) {
		t.Error("before the cut is on its disk, it answers", answer())
	}
	if shipPastCut(1); !proto.Equal(answer(), cut[0]) {
		t.Fatal("it answers", answer())
	}
	if b.spoil(cutName(0)); !proto.Equal(answer(), lastTip) {
		t.Error("with the cut damaged, it answers", answer())
	}
}
