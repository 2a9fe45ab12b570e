package recovery

import (
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/wire"
)

func TestARivalsReceiptCondemnsNoCheckpointAndNoBlock(t *testing.T) {
	consortium, founders := make([]byte, 32), certifytest.New("a", wire.Scheme_SCHEME_ED25519)
	first := certifytest.NewChain(consortium, founders)
	first.NamesCuts = true
	first.Append(&wire.Header{TimeMs: 1})
	own, _ := first.Cut(1, &wire.Cut{}, founders.Rotate())
	rival, _ := first.Cut(1, &wire.Cut{Whole: true}, founders.Rotate())
	sound, receipt := own.Append(&wire.Header{TimeMs: 2}), rival.Append(&wire.Header{TimeMs: 3})
	r := &Rebuilt{loose: map[uint64][]*wire.Certificate{}}
	r.lineage = lineage{consortium: consortium, verifier: certify.NewVerifier(), sets: []*wire.ValidatorSet{founders.Set}}
	r.lineage.extend(own.Handovers[0])
	view := &ledger.View{Height: 3, TimeMs: 2}

	r.addLoose(receipt)
	if err := r.matchCertificate(view, nil); err != nil || r.looseCertificate(3) != nil {
		t.Errorf("with the receipt alone, the block has %v, and of its checkpoint: %v", r.looseCertificate(3), err)
	}
	r.addLoose(sound)
	if err := r.matchCertificate(view, sound); err != nil || r.looseCertificate(3).String() != sound.String() {
		t.Errorf("with both, the block has %v, and of its checkpoint: %v", r.looseCertificate(3), err)
	}
	if view.TimeMs = 3; r.matchCertificate(view, nil) == nil {
		t.Error("a checkpoint of another block is taken")
	}
}
