package recovery

import (
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/shipment"
)

// A machine that is put back with its mark seems to have its last votes. But a signature leaves a validator only once its log has
// recorded it, so a signature beyond the log shows that the log is a copy. A seat that lags, or that was absent at a cut, has
// made none, and nobody else can make one for it.

// signedBlocks is how many of the last certificates are searched for a key. The last alone names a quorum, and the seats that are
// left are too few to go on, or to sign a cut.
const signedBlocks = 64

// IsPutBack reports whether a node key has signed a later block than the source with its last votes knows of.
func (r *Rebuilt) IsPutBack(votes *Source, key []byte) bool {
	held := votes.reach
	if len(votes.checkpoints) > 0 { // An earlier recovery may have given it history that its log does not reach.
		held = votes.checkpoints[0].Point
	}
	signed, found := r.lastSigned(key)
	switch {
	case !found || signed.Compare(held) <= 0: // After a snapshot, its log need hold nothing below that.
		return false
	case votes.log == "" || r.CutOff(votes):
		return true
	}
	end, err := r.readLog(votes.log, signed.Height-1, r.lineage.votersOf(signed.Epoch), func(order.Block) bool { return false })
	isShort := errors.Is(err, order.ErrUnsound) && !errors.Is(err, order.ErrGap) && !errors.Is(err, order.ErrDamaged)
	return (err == nil || isShort) && end.kept < signed.Height
}

// lastSigned finds the last block since the last cut whose certificate has a key's signature.
func (r *Rebuilt) lastSigned(key []byte) (at shipment.Point, found bool) {
	last := r.Reached().Height
	for height := last; height > 0 && last-height < uint64(len(r.Headers)+signedBlocks); height-- {
		at = shipment.Point{Epoch: r.lineage.epochs.At(height), Height: height}
		if at.Epoch < r.lineage.cutEpoch() {
			break
		}
		set, certificate := r.lineage.sets[at.Epoch], r.looseCertificate(height)
		_ = r.Archived.ReadLocal(height, func(block *nodepb.Archived) bool { // History that is missing shows nothing.
			certificate = proto.CloneOf(block.Certificate)
			return false
		})
		if !slices.Contains(certify.Seats(certificate.GetSigners()), set.Seat(key)) {
			continue
		}
		// Its signatures may not have been checked yet, if it is from a validator's own history.
		if header, err := certify.Open(r.verifier, r.Ledger.Consortium, set, certificate); err == nil && header.Height == height {
			return at, true
		}
	}
	return at, false
}
