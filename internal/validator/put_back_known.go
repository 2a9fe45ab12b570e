package validator

import (
	"cmp"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// A validator or an observer that outlives a put-back is a witness itself, and a backup moves on after it has been read.
// So each answer to a validator that starts has the sender's latest certificate, after the handovers that the asker needs to
// check that, or that show where the two have parted.

// recallLatest comes before the first block is published.
func (r *replica) recallLatest() {
	if _, next := r.archive.Span(); next > 1 {
		if last, _ := r.archivedCertificates(next-1, 1); len(last) > 0 {
			r.latest.Store(proto.CloneOf(last[0]))
		}
	}
}

func marksOf(view *ledger.View) *wire.HandoverMarks {
	epoch := uint64(len(view.Handovers))
	return cmp.Or(certify.MarkHandovers(view.Handovers[min(view.CutEpoch, epoch):], epoch), &wire.HandoverMarks{FirstEpoch: epoch})
}

// knownTo returns the answer for a validator that has some handovers.
func (r *replica) knownTo(marks *wire.HandoverMarks) *nodepb.Known {
	latest, handovers := r.latest.Load(), r.driver.View().Handovers
	first, parted := certify.Parting(marks, func(epoch uint64) *wire.Certificate {
		if epoch >= uint64(len(handovers)) {
			return nil
		}
		return handovers[epoch]
	})
	if !parted {
		first = marks.GetFirstEpoch() + uint64(len(marks.GetMarks()))
	}
	lacked := handovers[min(first, uint64(len(handovers))):]
	known := &nodepb.Known{Certificates: slices.Clone(lacked[:min(len(lacked), limits.ShownCertificates-1)])}
	if latest != nil {
		known.Certificates = append(known.Certificates, latest)
	}
	return known
}

func knownIn(known *nodepb.Known) []*wire.Certificate {
	return known.GetCertificates()[:min(len(known.GetCertificates()), limits.ShownCertificates)]
}

// showsOwnBlocks is also true of a validator's report to itself, and of that of a release which never shows them.
func showsOwnBlocks(report *nodepb.BackupReport) bool {
	return report.Handovers == nil || report.Known != nil
}

// knowsOfCut reports whether another validator has gone on from a cut that has ended this one's epoch.
func (r *replica) knowsOfCut(known *nodepb.Known) bool {
	certificates := knownIn(known)
	n := slices.IndexFunc(certificates, r.claimsToEndEpoch)
	if n < 0 {
		return false
	}
	proof, _ := r.enteredCut(certificates[n:]) // A forgery shows nothing.
	return proof != nil
}
