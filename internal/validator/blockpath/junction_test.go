package blockpath

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
)

func TestAShareThatOvertakesAChangeOfSizeIsJoinedUnderTheNewSet(t *testing.T) {
	seven := certifytest.New("fx", wire.Scheme_SCHEME_ED25519)
	eight, header := seven.Resize(8), []byte("a header of the new epoch")
	digest := certify.HeaderDigest(header)
	var j junction
	hear := func(known *wire.ValidatorSet, seat int, delivery *wire.Delivery) {
		share := &relaypb.Share{Digest: digest[:], Signature: []byte("a share")}
		j.take(known, share, &arrival{Delivery: delivery, from: mesh.Peer{Key: keyOf(eight.Set, seat)}})
	}
	hear(seven.Set, 0, nil)
	for seat := 1; seat < eight.Set.Quorum(); seat++ {
		if joined, _ := j.open[0].join(); joined != nil {
			t.Fatalf("%d shares of eight were joined", seat)
		}
		hear(eight.Set, seat, &wire.Delivery{Certificate: &wire.Certificate{Header: header}})
	}
	if joined, _ := j.open[0].join(); joined == nil {
		t.Error("the shares of a quorum were not joined")
	}
}
