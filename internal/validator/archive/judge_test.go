package archive_test

import (
	"bytes"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

func TestNoFalseSignatureIsCopiedWithABlockThatACutStandsInFor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const kept = 3
		n, listed := newNetwork(t), certify.HeaderDigest(chain.Certificates[kept-1].Header)
		n.chain, _ = chain.Cut(kept, &wire.Cut{Uncertified: [][]byte{listed[:]}}, founders.Rotate())
		cut, root := new(wire.Header), merkle.New(nil).Root()
		must(t, proto.Unmarshal(n.chain.Handovers[0].Header, cut))
		cut.LeafRoot = root[:]
		encoded, _ := proto.Marshal(cut)
		n.chain.Handovers[0] = founders.SignCut(encoded, 4)
		want := []*wire.Certificate{
			chain.Certificates[0], chain.Certificates[1], {Header: chain.Certificates[2].Header}, n.chain.Handovers[0],
		}

		liar := filled(t, t.TempDir(), 0, kept-1, 0, nil)
		for _, b := range []*nodepb.Archived{block(kept), {Height: kept + 1, Certificate: &wire.Certificate{Header: encoded}}} {
			b.Certificate.Signers, b.Certificate.Signature = 1<<7-1, bytes.Repeat([]byte{1}, 7*64)
			must(t, liar.Append(b))
		}
		n.add(liar, 1)
		copier := n.add(filled(t, t.TempDir(), kept+1, 0, 0, nil), 0)
		if got := runFor(t, time.Minute, copier); !got.Whole {
			t.Fatalf("it has %+v", got)
		}
		run, _ := (&archive.Lender{Archive: copier.Archive}).Answer(&nodepb.Past{Before: kept + 2})
		if len(run.GetBlocks()) != len(want) {
			t.Fatalf("it lends %d blocks", len(run.GetBlocks()))
		}
		for i, b := range run.Blocks {
			if !proto.Equal(b.Certificate, want[i]) {
				t.Errorf("block %d has the signature %x", b.Height, b.Certificate.Signature)
			}
		}
	})
}
