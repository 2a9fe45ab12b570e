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
	parcels := block.parcels
	if parcels == nil {
		parcels = unpack(block.Deliveries, l.config.Consortium, l.name)
	}
	var current []*stream.Parcel
	var claims []certify.Claim
	for _, parcel := range parcels {
		if from := l.streams[parcel.Header.Ledger]; from != nil && parcel.Header.Epoch == from.Validators.Epoch {
			current = append(current, parcel)
			claims = append(claims, certify.Claim{Set: from.Validators, Certificate: parcel.Certificate})
		}
	}
	for i, certified := range l.config.Verifier.Certificates(claims) {
		if certified {
			from := l.streams[current[i].Header.Ledger]
			for _, batch := range from.Consume(current[i]) {
				l.receive(from, batch)
			}
		}
	}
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
