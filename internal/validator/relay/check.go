package relay

import (
	"fmt"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

// standing is how far a stream has been checked.
type standing struct {
	sequence uint64
	chain    []byte
}

// findings are what is new in a delivery, all of it checked.
type findings struct {
	handovers  []*wire.Certificate
	validators *wire.ValidatorSet
	after      uint64
	batches    []batch
	// gap says that there are batches which cannot be checked yet, for want of earlier batches or handovers.
	gap bool
}

// check applies the rules by which the ledger will judge a delivery, the cheapest first. An error means a forgery:
// being late, early or repeated is none.
func (r *Relay) check(d *wire.Delivery, own string, validators *wire.ValidatorSet, executed, held standing) (findings, error) {
	found := findings{validators: validators}
	for _, handover := range d.GetHandovers()[:min(len(d.GetHandovers()), deliveryHandovers)] {
		header, err := certify.ParseHeader(r.config.Consortium, validators.GetLedger(), handover.GetHeader())
		if err != nil {
			return found, err
		}
		if header.GetEpoch() != found.validators.GetEpoch() {
			continue
		}
		next, err := certify.Follow(r.config.Verifier, r.config.Consortium, found.validators, []*wire.Certificate{handover})
		if err != nil {
			return found, err
		}
		found.handovers, found.validators, held = append(found.handovers, handover), next, executed
	}

	if len(d.GetBatches()) == 0 || d.GetFirst()+uint64(len(d.GetBatches())) <= held.sequence+1 {
		return found, nil
	}
	if found.gap = d.GetFirst() > held.sequence+1; found.gap {
		return found, nil
	}
	parcel, err := stream.Prove(d, r.config.Consortium, own)
	if err != nil {
		return found, err
	}
	if epoch := found.validators.GetEpoch(); parcel.Header.GetEpoch() != epoch {
		found.gap = parcel.Header.GetEpoch() > epoch
		return found, nil
	}
	if parcel.Head() > executed.sequence+limits.Backlog {
		return found, nil // This validator is far behind, or the source is faulty.
	}
	links := parcel.Links(held.sequence, held.chain)
	if links == nil {
		return found, fmt.Errorf("its batches are not those that follow number %d", held.sequence)
	}
	if _, err := certify.Open(r.config.Verifier, r.config.Consortium, found.validators, d.GetCertificate()); err != nil {
		return found, err
	}
	found.after = held.sequence
	for n, bytes := range d.GetBatches()[len(d.GetBatches())-len(links):] {
		found.batches = append(found.batches, batch{bytes, links[n]})
	}
	return found, nil
}
