package recovery

import (
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/wire"
)

// An engine's log has blocks without their certificates. Those may be in any source's history, in a farewell, or in a receipt.

func (r *Rebuilt) addLoose(certificates ...*wire.Certificate) {
	for _, certificate := range certificates {
		height := pointOf(certificate).Height
		if !slices.ContainsFunc(r.loose[height], func(known *wire.Certificate) bool { return proto.Equal(known, certificate) }) {
			r.loose[height] = append(r.loose[height], proto.CloneOf(certificate)) // It may be a part of a whole segment.
		}
	}
}

// searchHistory takes the certificates from each segment that has any of the heights from first to just below end.
func (r *Rebuilt) searchHistory(ctx context.Context, first, end uint64) {
	for _, source := range r.sources {
		for i := range source.history {
			s := &source.history[i]
			if s.End <= first || end <= s.First || r.searched[s] {
				continue
			}
			r.searched[s] = true
			contents, _ := s.read(ctx) // Another source may have what cannot be read.
			for _, block := range archive.Unpack(contents, s.First) {
				r.addLoose(block.Certificate)
			}
		}
	}
}

// looseCertificate returns a true one of a height, or nil. It prefers a source's to one from elsewhere, which may be of a history
// that no source has.
func (r *Rebuilt) looseCertificate(height uint64) *wire.Certificate {
	for _, certificate := range slices.Concat(r.loose[height], r.shown[height]) {
		if r.lineage.own(certificate, height) != nil {
			return certificate
		}
	}
	return nil
}
