package recovery

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/anchor"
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

// certificateFor returns a true one of a height that may be of a payload, or nil. One of another payload shows two histories,
// which the comparison then finds, and says nothing against the log that has this one.
func (r *Rebuilt) certificateFor(height uint64, payload []byte) (unmarked *wire.Certificate) {
	for _, certificate := range slices.Concat(r.loose[height], r.shown[height]) {
		switch header := r.lineage.own(certificate, height); {
		case header == nil || r.isOfAnother(certificate, payload):
		case traceOf(header).mark != nil:
			return certificate
		default:
			unmarked = cmp.Or(unmarked, certificate)
		}
	}
	return unmarked
}

// isOfAnother reports whether a true certificate is known to be of another payload. The header of an empty block, or of one whose
// checks have not all passed, has no mark of its payload, so that shows only once this one has been executed.
func (r *Rebuilt) isOfAnother(certificate *wire.Certificate, payload []byte) bool {
	header, err := anchor.Decode(certificate.GetHeader())
	if err != nil {
		return false
	}
	if mark := traceOf(header.Header).mark; mark != nil {
		return !bytes.Equal(mark, markOf(payload))
	}
	return r.misfits[misfit{header.Height, sha256.Sum256(payload), string(header.Encoded)}] != nil
}

// isOfOtherPayload reports whether a certificate with no mark differs from a payload's header in a way that no call explains.
func isOfOtherPayload(certificate *wire.Certificate, payload []byte, executed *wire.Header) bool {
	header, _ := anchor.Decode(certificate.Header) // It has been checked.
	return traceOf(header.Header).mark == nil &&
		(len(payload) == 0 || traceOf(executed).mark != nil || header.TimeMs != executed.TimeMs)
}
