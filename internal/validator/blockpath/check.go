package blockpath

import (
	"errors"
	"fmt"
	"slices"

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

// findings are what is new in a delivery.
type findings struct {
	handovers  []*wire.Certificate
	validators *wire.ValidatorSet
	after      uint64
	batches    []batch
	// gap says that there are batches which cannot be checked yet, for want of earlier batches or handovers.
	gap bool
}

// streamCheck is the deliveries that have come from one source, and where its stream stood when their check began.
type streamCheck struct {
	peer           *peer
	arrivals       []*arrival
	validators     *wire.ValidatorSet
	executed, held standing
}

// checkStreams is part of a Task. A stream's batches are chained by their hashes, so its last certificate vouches for all
// of them, and the last ones of all streams are checked in one batch. Only if one fails is each of that stream's checked.
func (m *Machine) checkStreams(streams []*streamCheck) {
	var claims []certify.Claim
	var claimants []*streamCheck
	for _, s := range streams {
		// Batches from before a handover are dropped at it, so no later certificate vouches for them.
		handsOver := slices.ContainsFunc(s.arrivals, func(a *arrival) bool { return len(a.GetHandovers()) > 0 })
		if last := m.checkStream(*s, handsOver); last != nil {
			claims = append(claims, certify.Claim{Set: last.found.validators, Certificate: last.GetCertificate()})
			claimants = append(claimants, s)
		}
	}
	for i, holds := range m.Verifier.Certificates(claims) {
		if !holds {
			m.checkStream(*claimants[i], true)
		}
	}
}

// checkStream finds what each delivery adds to those before it, and returns the last whose batches will be kept.
func (m *Machine) checkStream(s streamCheck, wary bool) (last *arrival) {
	var forgers []*arrival
	for _, a := range s.arrivals {
		if i := slices.IndexFunc(forgers, func(f *arrival) bool { return f.from.Key == a.from.Key }); i >= 0 {
			a.err = forgers[i].err
			continue
		}
		if a.found, a.err = m.checkDelivery(a.Delivery, s); a.err == nil && wary && len(a.found.batches) > 0 {
			_, a.err = certify.Open(m.Verifier, m.Consortium, a.found.validators, a.GetCertificate())
		}
		if a.err != nil {
			forgers = append(forgers, a)
			continue
		}
		if len(a.found.handovers) > 0 {
			s.validators, s.held = a.found.validators, s.executed
		}
		if count := len(a.found.batches); count > 0 {
			last, s.held = a, standing{a.found.after + uint64(count), a.found.batches[count-1].Chain}
		}
	}
	return last
}

// checkDelivery applies the rules by which the ledger will judge a delivery, except to the certificate of its batches. An
// error means a forgery: being late, early or repeated is none.
func (m *Machine) checkDelivery(d *wire.Delivery, s streamCheck) (findings, error) {
	found, validators, executed, held := findings{validators: s.validators}, s.validators, s.executed, s.held
	for _, handover := range d.GetHandovers()[:min(len(d.GetHandovers()), deliveryHandovers)] {
		if len(handover.GetHeader()) > limits.HeaderBytes {
			return found, errors.New("a larger handover than any sound ledger signs")
		}
		header, err := certify.ParseHeader(m.Consortium, validators.GetLedger(), handover.GetHeader())
		if err != nil {
			return found, err
		}
		if header.GetEpoch() != found.validators.GetEpoch() {
			continue
		}
		next, err := certify.Follow(m.Verifier, m.Consortium, found.validators, []*wire.Certificate{handover})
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
	parcel, err := stream.Prove(d, m.Consortium, m.name)
	if err != nil {
		return found, err
	}
	if _, err := certify.ParseHeader(m.Consortium, validators.GetLedger(), d.GetCertificate().GetHeader()); err != nil {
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
	found.after = held.sequence
	for n, bytes := range d.GetBatches()[len(d.GetBatches())-len(links):] {
		found.batches = append(found.batches, batch{bytes, links[n]})
	}
	return found, nil
}
