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
	for seed := range uint64(10) {
		s := newSurvivors(t, seed)
		for height := uint64(1); height <= 5; height++ {
			s.await("a certificate", time.Minute, func() bool {
				return s.tip().View.Height >= height && s.chain[height].certificate != nil
			})
			certificate := s.chain[height].certificate
			digest := certify.HeaderDigest(certificate.Header)
			for _, seat := range certify.Seats(certificate.Signers) {
				log := must(blocklog.Open(blocklog.Config{FS: s.seated()[seat].disk.synced().files, FileBytes: logFileBytes}))
				if !bytes.Equal(log.Signed(height, blocklog.Hash{}), digest[:]) {
					t.Fatalf("seed %d: seat %d would forget that it signed block %d", seed, seat, height)
				}
			}
		}
	}
}
