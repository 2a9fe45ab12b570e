package blockpath

import (
	"errors"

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

// Voucher returns what peers have sent for a block that is about to be executed at a height, under a set, or nil.
// Nothing in it has been verified.
func (m *Machine) Voucher(block *ledger.Block, height uint64, set *wire.ValidatorSet) *Voucher {
	w, header := m.certificateAhead(height, set)
	if w == nil || !block.PassedIn(header) {
		return nil
	}
	voucher := &Voucher{from: mesh.Peer{Key: w.from, Ledger: m.name, Name: set.GetValidators()[set.Seat(w.from[:])].GetName()}}
	for ; w != nil; w, _ = m.certificateAhead(height, set) {
		voucher.Claims = append(voucher.Claims, certify.Claim{Set: set, Certificate: w.certificate})
		if height++; height%vouchedTogether == 0 {
			break
		}
	}
	return voucher
}

// Refute is called if a voucher's certificate is false.
func (m *Machine) Refute(voucher *Voucher) {
	m.shun(voucher.from, errors.New("it has sent a false certificate"))
}

func (m *Machine) certificateAhead(height uint64, set *wire.ValidatorSet) (*word, *wire.Header) {
	r := m.certifier.rounds[height]
	if r == nil {
		return nil, nil
	}
	for _, w := range r.words {
		if w.certificate == nil || set.Seat(w.from[:]) < 0 || m.Budget.Owes(w.from) {
			continue
		}
		header, err := certify.ParseHeader(m.Consortium, m.name, w.certificate.GetHeader())
		if err == nil && header.GetHeight() == height && header.GetEpoch() == set.GetEpoch() {
			return w, header
		}
	}
	return nil, nil
}
