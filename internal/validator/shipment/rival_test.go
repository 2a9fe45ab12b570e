package shipment

import (
	"errors"
	"fmt"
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

func TestNoThreadWarnsOfARivalOnceAnotherHasShippedAgain(t *testing.T) {
	b := newLightBench(t)
	b.Handovers = func() []*wire.Certificate { return cutAt(1000, 1) }
	b.settle()
	b.Handovers = func() []*wire.Certificate { return cutAt(1000, 2) }
	b.restart()
	b.note(&b.failures[2], b.survey(t.Context()))
	if warning := b.Status().Warning; !strings.Contains(warning, "rival") {
		t.Fatalf("it warns %q", warning)
	}
	b.check(os.Rename(b.files("")[0], filepath.Join(t.TempDir(), "rival")))
	b.check(b.shipLog(t.Context()))
	if warning := b.Status().Warning; strings.Contains(warning, "rival") {
		t.Errorf("it warns %q", warning)
	}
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

func cutAt(height uint64, nonce int64) []*wire.Certificate {
	return []*wire.Certificate{{Header: must(proto.Marshal(&wire.Header{Height: height, TimeMs: nonce, Cut: &wire.Cut{}}))}}
}

// shelveAsEarlierRelease ships a checkpoint after the first cut with no label, and has the ledger enter the cut with some nonce.
func (b *bench) shelveAsEarlierRelease(nonce int64) {
	manifest := &nodepb.ShippedCheckpoint{Handovers: cutAt(10, 1), Shipper: must(identity.PublicKey(b.Key))}
	b.check(b.shipManifest(b.Context(), Point{1, 10}, manifest))
	b.Handovers = func() []*wire.Certificate { return cutAt(10, nonce) }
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

func TestAShipperWithAPublicKeyLeavesAloneWhatMayFollowARivalCut(t *testing.T) {
	b := newBench(t)
	b.rekey(true)
	b.restart()
	b.shelveAsEarlierRelease(2)
	b.check(b.survey(t.Context()))
	if labels := must(filepath.Glob(filepath.Join(b.root, "cash/*/v0/label"))); len(labels) > 0 || b.Shelf.Name() != "v0.2" {
		t.Errorf("it ships to %s, and has written %v", b.Shelf.Dir, labels)
	}
}

func TestARivalIsFoundUnderWhatAnEarlierReleaseHasShippedSince(t *testing.T) {
	// The cut is block 10, and the ledger has come to block 20.
	shipCheckpointOf := func(b *bench, handovers []*wire.Certificate, height uint64) {
		manifest := &nodepb.ShippedCheckpoint{Handovers: handovers, Shipper: must(identity.PublicKey(b.Key))}
		b.check(b.shipManifest(b.Context(), Point{1, height}, manifest))
	}
	for name, leave := range map[string]func(b, from *bench){
		"a checkpoint": func(b, from *bench) { shipCheckpointOf(b, from.Handovers(), 15) },
		"log": func(b, from *bench) {
			block := &nodepb.CertifiedBlock{Certificate: &wire.Certificate{Header: must(from.Archive.Header(11))}}
			encoded := must(proto.Marshal(&nodepb.Shipment{Blocks: []*nodepb.CertifiedBlock{block}}))
			b.check(b.Shelf.putCompressed(b.Context(), Span{1, 11, 12}.name(logDir), encoded))
		},
		"history": func(b, from *bench) {
			contents, end := from.Archive.CopyOf(from.Archive.Segments()[0])
			b.check(b.Shelf.put(b.Context(), Span{1, 1, end}.name(historyDir), contents))
		},
	} {
		for nonce, want := range map[int64]error{1: nil, 2: errRival} {
			b, from := newBench(t), newBench(t)
			for each, nonce := range map[*bench]int64{b: 1, from: nonce} {
				each.payloadBytes, each.fork = 10, fmt.Sprint(nonce)
				each.Handovers = func() []*wire.Certificate { return cutAt(10, nonce) }
				each.grow(20)
			}
			leave(b, from)
			shipCheckpointOf(b, b.Handovers(), 20)
			if err := b.survey(t.Context()); !errors.Is(err, want) || want != nil && len(b.files("label/*")) > 0 {
				t.Errorf("with %s of cut %d it says %v, and has the labels %v", name, nonce, err, b.files("label/*"))
			}
		}
	}
}
