package ledger

import (
	"bytes"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// deliver consumes the batches that other ledgers' current validators have certified.
func (l *Ledger) deliver(block *Block) {
	l.followHandovers(block.Deliveries)
	for _, parcel := range stream.Certify(deliveryChecker{l.config.Verifier, block, &l.passed}, block.parcels, l.validatorsOf) {
		from := l.streams[parcel.Source()]
		if l.isOfRival(from, parcel.Header()) {
			continue
		}
		fits := func(batch *stream.Inbound) bool {
			from.consuming = from.Received + 1
			from.takenLog.turnTo(from.consuming)
			if l.levellingWith(from).waits(batch) || !l.mayNameStrays(from, batch) {
				return false
			}
			l.noteCommits(from, batch)
			return l.roomFor(from, batch)
		}
		before, chain, stopped := from.Received, from.ReceivedChain, from.Unreadable != 0
		waits := func(batch *stream.Inbound) bool { return l.waitsForStamp(from, batch) }
		decoded := from.Consume(parcel, waits, fits, func(batch *stream.Inbound) { l.receive(from, parcel, batch) })
		from.consuming = 0
		if from.Unreadable != 0 {
			l.stopAtUnreadable(from, stopped)
		}
		if from.trees.fences > 0 {
			decoded += l.readBehindFence(from, parcel)
		}
		from.keepParcel(parcel, before, chain)
		if l.has(rule.WorkIsMetered) {
			l.meter.spent += decoded / bytesPerStep
			from.NoteBacklog(l.format(), parcel, before, l.clock.ActiveMs, l.clock.TimeMs)
		}
		if l.has(rule.LagsMeasured) {
			from.NoteTime(parcel, l.clock.TimeMs)
			from.NoteUnconsumed(parcel)
		}
		if l.has(rule.EnactedFormats) {
			from.noteFormat(parcel.Header())
		}
	}
	l.recoverFromJams()
}

func (l *peering) validatorsOf(ledger string) *wire.ValidatorSet {
	if from := l.streams[ledger]; from != nil {
		return from.Validators
	}
	return nil
}

// Claims returns the certificates that executing the block will check, if no peer changes its validators first.
func (b *Block) Claims(view *View) []certify.Claim {
	_, claims := stream.Claims(b.parcels, func(ledger string) *wire.ValidatorSet {
		if from := view.Peers[ledger]; from != nil {
			return from.Validators
		}
		return nil
	})
	return claims
}

// keptHandoverBytes bounds what is kept of a peer's handovers. It is enough for every seat to change hands twice. Each handover
// names every seat, so that takes the square of their number.
func keptHandoverBytes(seats int) int { return max(keptOfSeven, keptOfSeven*seats*seats/(7*7)) }

// keptOfSeven is also more than any one sound handover has.
const keptOfSeven = 48 << 10

func (p *peer) keepHandover(handover *wire.Certificate, format uint32) {
	kept, room := append(slices.Clip(p.Handovers), proto.CloneOf(handover)), keptHandoverBytes(p.Validators.Seats())
	first, largest := len(kept), room
	if rule.HandoversBounded.In(format) {
		largest = keptOfSeven
	}
	for ; first > 0 && kept[first-1].SizeVT() <= min(room, largest); first-- {
		room -= kept[first-1].SizeVT()
	}
	p.Handovers = slices.Clone(kept[first:])
}

// asReleased makes a handover malformed if it has a field that this ledger's format lacks, as it is to that format's release.
func (l *peering) asReleased(handovers []*wire.Certificate) []*wire.Certificate {
	handovers = slices.Clone(handovers)
	for i, handover := range handovers {
		if hidden := released.Hide(l.format(), handover.Header, &wire.Header{}); !bytes.Equal(hidden, handover.Header) {
			handovers[i] = &wire.Certificate{Header: hidden}
		}
	}
	return handovers
}

// reads reports whether the release of this ledger's format can read a certificate's header.
func (l *peering) reads(certificate *wire.Certificate) bool {
	return len(released.Later(l.format(), certificate.GetHeader(), &wire.Header{})) == 0
}

func (l *peering) followHandovers(deliveries []*wire.Delivery) {
	followed := map[*peer]int{}
	for _, delivery := range deliveries {
		first := &wire.Header{}
		if len(delivery.Handovers) == 0 || stream.ReadHeader(l.format(), delivery.Handovers[0].Header, first) != nil {
			continue
		}
		if from := l.streams[first.Ledger]; from != nil {
			// A bad handover leaves the stream with the last good set, whose epoch the delivery's header then lacks.
			for _, handover := range l.asReleased(delivery.Handovers) {
				if followed[from] == limits.Handovers || l.certifiesRival(from, handover) {
					break
				}
				next, err := certify.FollowIn(l.format(), l.config.Verifier, l.config.Consortium, from.Validators,
					[]*wire.Certificate{handover})
				if err != nil || next != from.Validators {
					followed[from]++
				}
				if next != from.Validators && l.has(rule.HandoversKept) {
					from.keepHandover(handover, l.format())
				}
				from.Validators = next
			}
		}
	}
}
