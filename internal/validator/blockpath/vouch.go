package blockpath

import (
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// vouchedTogether is how many certificates a validator that is far behind checks in one batch.
const vouchedTogether = 16

// Voucher is a peer's word that a block's header has been certified, and says that the block's checks all passed.
type Voucher struct {
	// Claims begin with that certificate. The rest are of the next heights, and cost much less in the same batch.
	Claims []certify.Claim
	from   mesh.Peer
}

func (c *certifier) vouch(block *ledger.Block, height uint64, set *wire.ValidatorSet) *Voucher {
	w, header := c.certificateAhead(height, set)
	if w == nil || !block.PassedIn(header) {
		return nil
	}
	voucher := &Voucher{from: mesh.Peer{Key: w.from, Ledger: c.name, Name: set.GetValidators()[set.Seat(w.from[:])].GetName()}}
	for ; w != nil; w, _ = c.certificateAhead(height, set) {
		voucher.Claims = append(voucher.Claims, certify.Claim{Set: set, Certificate: w.certificate})
		height++
		if height%vouchedTogether == 0 {
			break
		}
	}
	return voucher
}

func (c *certifier) certificateAhead(height uint64, set *wire.ValidatorSet) (*word, *wire.Header) {
	r := c.rounds[height]
	if r == nil {
		return nil, nil
	}
	for _, w := range r.words {
		if w.certificate == nil || set.Seat(w.from[:]) < 0 || c.Budget.Owes(w.from) {
			continue
		}
		header, err := certify.ParseHeader(c.Consortium, c.name, w.certificate.GetHeader())
		if err == nil && header.GetHeight() == height && header.GetEpoch() == set.GetEpoch() {
			return w, header
		}
	}
	return nil, nil
}
