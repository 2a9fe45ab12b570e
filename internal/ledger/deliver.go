package ledger

import (
	"harbourline.example/calltree/internal/certify"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/untrusted"
	"harbourline.example/calltree/wire"
)

// deliver consumes the batches that other ledgers' current validators have certified.
func (l *Ledger) deliver(block *Block) {
	l.followHandovers(block.Deliveries)
	current, claims := block.claims(func(ledger string) *wire.ValidatorSet {
		if from := l.streams[ledger]; from != nil {
			return from.Validators
		}
		return nil
	})
	for i, certified := range l.config.Verifier.Certificates(claims) {
		if certified {
			from := l.streams[current[i].Header.Ledger]
			for _, batch := range from.Consume(current[i]) {
				l.receive(from, batch)
			}
		}
	}
}

// Claims returns the certificates that executing the block will check, if no peer changes its validators first.
func (b *Block) Claims(view *View) []certify.Claim {
	_, claims := b.claims(func(ledger string) *wire.ValidatorSet {
		if from := view.Peers[ledger]; from != nil {
			return from.Validators
		}
		return nil
	})
	return claims
}

// claims returns the parcels of registered ledgers' current epochs, and the claim that each makes.
func (b *Block) claims(validators func(ledger string) *wire.ValidatorSet) (current []*stream.Parcel, claims []certify.Claim) {
	for _, parcel := range b.parcels {
		if set := validators(parcel.Header.Ledger); set != nil && set.Epoch == parcel.Header.Epoch {
			current, claims = append(current, parcel), append(claims, certify.Claim{Set: set, Certificate: parcel.Certificate})
		}
	}
	return current, claims
}

func (l *Ledger) followHandovers(deliveries []*wire.Delivery) {
	for _, delivery := range deliveries {
		first := &wire.Header{}
		if len(delivery.Handovers) == 0 || untrusted.Unmarshal(delivery.Handovers[0].Header, first) != nil {
			continue
		}
		if from := l.streams[first.Ledger]; from != nil {
			// A bad handover leaves the stream with the last good set, whose epoch the delivery's header then lacks.
			from.Validators, _ = certify.Follow(l.config.Verifier, l.config.Consortium, from.Validators, delivery.Handovers)
		}
	}
}
