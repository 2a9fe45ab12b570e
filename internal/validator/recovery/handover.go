package recovery

import (
	"errors"

	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/validator/shipment"
	"harbourline.example/calltree/wire"
)

// Nobody can follow a handover that has no certificate, and a cut's signers are too few to make one. But lost seats may have had
// it, and have confirmed the calls in that block. So the cut keeps what the block did, under the header of an ordinary one.

// BareHandover returns the place of the next block, if that is final and ends the epoch, and no source has its certificate.
func (r *Rebuilt) BareHandover() (at shipment.Point, found bool) {
	at = r.next()
	for block, why := range r.misfits {
		found = found || block.height == at.Height && errors.Is(why, errBareHandover)
	}
	return at, found
}

func (r *Rebuilt) next() shipment.Point {
	at := r.Reached()
	at.Height++
	return at
}

func isHandover(certificate *wire.Certificate) bool {
	header, _ := anchor.Decode(certificate.GetHeader()) // It has been checked.
	return header.GetNext() != nil
}
