package shipment

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestTheBackupOfARivalCutIsNeitherCountedNorTouched(t *testing.T) {
	b := newLightBench(t)
	// The epochs end beyond the bench's blocks, so rivals differ in nothing that a name shows.
	enter := func(nonces ...int64) {
		var handovers []*wire.Certificate
		for _, nonce := range nonces {
			handovers = append(handovers, &wire.Certificate{Header: must(proto.Marshal(&wire.Header{Height: 1000, TimeMs: nonce}))})
		}
		b.Handovers = func() []*wire.Certificate { return handovers }
		b.restart()
	}
	for _, sound := range [][]int64{{1}, {1, 2}} {
		enter(sound...)
		b.settle()
	}
	enter(1)
	if err := b.shipLog(t.Context()); !errors.Is(err, errLaterEpoch) {
		t.Fatal("a validator that is an epoch behind says", err)
	}
	enter(1, 2)
	b.settle()
	before := b.files("*/*")
	for _, rival := range [][]int64{{}, {3}, {1, 3}, {1, 3, 4}} {
		enter(rival...)
		b.grow(1)
		err := errors.Join(b.shipLog(t.Context()), b.shipTheRest(t.Context()))
		b.note(&b.failures[0], err)
		if len(rival) < 2 { // It may only be behind, so it waits before it warns.
			b.failures[0].since = time.Now().Add(-lateAfter)
		}
		status := b.Status()
		if status.Height > 0 || !strings.Contains(status.Warning, "rival") || b.Covers(1, 2) || !slices.Equal(b.files("*/*"), before) {
			t.Fatalf("after the handovers %v, it says %+v: %v", rival, status, err)
		}
	}
	b.check(os.Rename(b.files("")[0], filepath.Join(t.TempDir(), "rival")))
	b.note(&b.failures[0], b.shipLog(t.Context()))
	b.settle()
}

func TestALedgerThatIsPutBackAnEpochIsShownItsBackup(t *testing.T) {
	b := newLightBench(t)
	first, handover := b.Handovers, &wire.Certificate{Header: must(proto.Marshal(&wire.Header{Height: 1000}))}
	b.Handovers = func() []*wire.Certificate { return []*wire.Certificate{handover} }
	b.settle()
	var shown *wire.Certificate
	b.Handovers, b.Found = first, func(last *wire.Certificate) { shown = last }
	b.restart()
	if err := b.shipLog(t.Context()); !errors.Is(err, errLaterEpoch) || shown == nil {
		t.Errorf("it was shown %v: %v", shown, err)
	}
}

func TestAShelfIsOfOneFoundingOnceItHasABlock(t *testing.T) {
	b := newBench(t)
	b.payloadBytes, b.Founding = 10, []byte("mistaken")
	b.check(b.survey(t.Context()))
	b.Founding = []byte("trial")
	b.restart()
	b.settle()
	b.Founding = []byte("real")
	if err := b.survey(t.Context()); !errors.Is(err, errRival) || b.Status().Height > 0 {
		t.Errorf("it says %+v: %v", b.Status(), err)
	}
}

// shelveAsEarlierRelease ships a checkpoint after the first cut with no label, and has the ledger enter the cut with some nonce.
func (b *bench) shelveAsEarlierRelease(nonce int64) {
	cut := func(nonce int64) []*wire.Certificate {
		return []*wire.Certificate{{Header: must(proto.Marshal(&wire.Header{Height: 10, TimeMs: nonce}))}}
	}
	manifest := &nodepb.ShippedCheckpoint{Handovers: cut(1), Shipper: must(identity.PublicKey(b.Key))}
	b.check(b.shipManifest(b.Context(), Point{1, 10}, manifest))
	b.Handovers = func() []*wire.Certificate { return cut(nonce) }
}

func TestAShelfWithoutALabelIsKnownByItsCheckpoint(t *testing.T) {
	for nonce, want := range map[int64]error{1: nil, 2: errRival} {
		b := newBench(t)
		b.shelveAsEarlierRelease(nonce)
		if err := b.survey(t.Context()); !errors.Is(err, want) || want != nil && len(b.files("label/*")) > 0 {
			t.Errorf("after cut %d it says %v, and has the labels %v", nonce, err, b.files("label/*"))
		}
	}
}
