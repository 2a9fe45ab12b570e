package judge

import (
	"crypto/sha256"
	"testing"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

func TestBeforeFormatSixOnlyAWholeCutStandsForACertificate(t *testing.T) {
	set := &wire.ValidatorSet{Ledger: "a", Validators: make([]*wire.Validator, 4)}
	kept, err := proto.Marshal(&wire.Header{Version: format, Consortium: make([]byte, sha256.Size), Ledger: "a", Height: 9})
	if err != nil {
		t.Fatal(err)
	}
	for _, c := range []struct {
		format       byte
		whole, taken bool
	}{{5, true, true}, {5, false, false}, {6, false, true}} {
		v := verifier{cuts: []*wire.Header{{
			Ledger: "a", Height: 10, StateDigest: append(make([]byte, sha256.Size), c.format),
			Cut: &wire.Cut{Number: 1, Whole: c.whole, Uncertified: [][]byte{hash("calltree/v1/header", kept)}},
		}}}
		if _, err := v.certified(set, &wire.Certificate{Header: kept}); (err == nil) != c.taken {
			t.Errorf("%+v: %v", c, err)
		}
	}
}
