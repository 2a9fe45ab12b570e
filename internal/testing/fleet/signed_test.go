package fleet

import (
	"bytes"
	"testing"
	"time"

	"harbourline.example/calltree/internal/order/simplex/blocklog"
	"harbourline.example/calltree/internal/protocol/certify"
)

// A validator that has forgotten a signature may come back with another binary, and sign another header at that height.
func TestAPowerCutLeavesEverySignerOfACertificateItsDigest(t *testing.T) {
	early := 0
	for seed := range uint64(10) {
		s := newSurvivors(t, seed)
		if seed%2 == 1 { // Distant validators sign before a block is final.
			s.makeQuick()
			s.near = 40 * time.Millisecond
		}
		for height := uint64(1); height <= 16; height++ {
			s.await("a certificate", time.Minute, func() bool {
				return s.tip().View.Height >= height && s.chain[height].certificate != nil
			})
			certificate := s.chain[height].certificate
			digest := certify.HeaderDigest(certificate.Header)
			for _, seat := range certify.Seats(certificate.Signers) {
				log := must(blocklog.Open(blocklog.Config{FS: s.seated()[seat].disk.synced().files, FileBytes: logFileBytes}))
				anticipated, _ := log.Anticipated(height)
				if anticipated != (blocklog.Hash{}) {
					early++
				}
				if !bytes.Equal(log.Signed(height, anticipated), digest[:]) {
					t.Fatalf("seed %d: seat %d would forget that it signed block %d", seed, seat, height)
				}
			}
		}
	}
	if early == 0 {
		t.Error("no certificate rested on the record of an anticipated block")
	}
}
