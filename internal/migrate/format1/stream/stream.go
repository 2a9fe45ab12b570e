// Package stream is the streams of format 1. It is frozen.
package stream

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	core "harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate/format1/format1pb"
	"harbourline.example/calltree/internal/protocol/format2"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

const (
	version          = 1
	maxBatchBytes    = 1 << 20
	tickMs           = 200
	stallMs          = 500
	suspectAfterMs   = 1400
	suspectCapMs     = 6000
	slowestRoundTrip = 5000
)

type Stream struct {
	*format1pb.Stream
	Interest int

	open               []*format1pb.Batch
	openBytes          int
	backlog, estimated int
	owesAck            bool
}

func New(validators *wire.ValidatorSet) *Stream {
	start := make([]byte, sha256.Size)
	return Restore(&format1pb.Stream{Validators: validators, SentChain: start, ReceivedChain: start})
}

func Restore(saved *format1pb.Stream) *Stream {
	s := &Stream{Stream: saved}
	for _, sent := range saved.Unacknowledged {
		s.backlog += len(sent.Batch)
	}
	return s
}

func (s *Stream) Peer() string { return s.Validators.Ledger }

func (s *Stream) Backlog() int { return s.backlog }

func (s *Stream) Acknowledged() uint64 { return s.Sent - uint64(len(s.Unacknowledged)) }

func (s *Stream) Used() bool { return s.Sent > 0 }

func (s *Stream) Open(size int) *format1pb.Batch {
	if len(s.open) == 0 || s.openBytes > maxBatchBytes {
		s.open, s.openBytes = append(s.open, &format1pb.Batch{WantsAcknowledgement: true}), 0
	}
	s.openBytes += size
	s.backlog += size
	s.estimated += size
	return s.open[len(s.open)-1]
}

func (s *Stream) Filling() uint64 { return s.Sent + uint64(len(s.open)) }

func (s *Stream) Seal(sealed []core.Batch, stamp, activeMs int64) []core.Batch {
	if len(s.open) == 0 && s.owesAck {
		s.open = append(s.open, &format1pb.Batch{})
	}
	for i, batch := range s.open {
		batch.Version, batch.Stamp = version, stamp
		if i == len(s.open)-1 {
			batch.Acknowledged = s.Received
		}
		encoded, err := proto.Marshal(batch)
		if err != nil {
			panic(err)
		}
		digest := sha256.Sum256(encoded)
		s.Sent++
		s.SentChain = Link(s.SentChain, digest[:])
		s.Unacknowledged = append(s.Unacknowledged,
			&format1pb.SentBatch{Batch: encoded, SentMs: activeMs, WantsAcknowledgement: batch.WantsAcknowledgement})
		s.backlog += len(encoded)
		sealed = append(sealed, core.Batch{Destination: s.Peer(), Sequence: s.Sent, Bytes: encoded, Digest: digest})
	}
	s.backlog -= s.estimated
	s.open, s.estimated, s.owesAck = nil, 0, false
	return sealed
}

func (s *Stream) Head() *wire.StreamHead {
	return &wire.StreamHead{Destination: s.Peer(), Sequence: s.Sent, Chain: s.SentChain}
}

func (s *Stream) Outbox() []core.Batch {
	batches := make([]core.Batch, len(s.Unacknowledged))
	for i, sent := range s.Unacknowledged {
		batches[i] = core.Batch{
			Destination: s.Peer(), Sequence: s.Acknowledged() + 1 + uint64(i), Bytes: sent.Batch, Digest: sha256.Sum256(sent.Batch),
		}
	}
	return batches
}

func (s *Stream) Acknowledge(sequence uint64, activeMs int64) bool {
	if sequence <= s.Acknowledged() || sequence > s.Sent {
		return false
	}
	done := s.Unacknowledged[:sequence-s.Acknowledged()]
	s.Unacknowledged = s.Unacknowledged[len(done):]
	s.heard(done, activeMs)
	for _, sent := range done {
		s.backlog -= len(sent.Batch)
	}
	clear(done)
	return true
}

func Link(chain, digest []byte) []byte {
	var both [2 * sha256.Size]byte
	copy(both[:], chain)
	copy(both[sha256.Size:], digest)
	linked := sha256.Sum256(both[:])
	return linked[:]
}

func (s *Stream) heard(batches []*format1pb.SentBatch, activeMs int64) {
	s.HeardMs, s.Suspected = activeMs, false
	newest := batches[len(batches)-1]
	sample := activeMs - newest.SentMs
	switch {
	case !newest.WantsAcknowledgement || sample > slowestRoundTrip:
	case sample > s.RoundTripMs:
		s.RoundTripMs += (sample - s.RoundTripMs + 1) / 2
	default:
		s.RoundTripMs -= (s.RoundTripMs - sample) / 4
	}
}

func (s *Stream) Silence(activeMs int64) int64 {
	for _, sent := range s.Unacknowledged {
		if sent.WantsAcknowledgement {
			return activeMs - max(sent.SentMs, s.HeardMs)
		}
	}
	return -1
}

func (s *Stream) Late(activeMs int64) bool {
	return s.Silence(activeMs) > stallMs+2*s.RoundTripMs
}

func (s *Stream) Watch(activeMs int64) bool {
	if s.Suspected || s.Silence(activeMs) <= min(suspectAfterMs+2*s.RoundTripMs, suspectCapMs) {
		return false
	}
	s.Suspected = true
	return true
}

func (s *Stream) Probe(activeMs int64) {
	if s.Silence(activeMs) < 0 && activeMs-s.HeardMs >= tickMs {
		s.Open(0)
	}
}

type Parcel struct {
	*wire.Delivery
	Header *wire.Header
	head   *wire.StreamHead
}

// Prove returns nil unless the delivery's batches lead up to a head under its header.
func Prove(delivery *wire.Delivery, consortium []byte, destination string) *Parcel {
	header, leaf := &wire.Header{}, &wire.Leaf{}
	if untrusted.Unmarshal(delivery.GetCertificate().GetHeader(), header) != nil ||
		untrusted.Unmarshal(format2.Hide(delivery.GetHead().GetLeaf(), leaf), leaf) != nil {
		return nil
	}
	head, count := leaf.GetStreamHead(), uint64(len(delivery.Batches)+len(delivery.Later))
	if header.Version != version || !bytes.Equal(header.Consortium, consortium) ||
		head.GetDestination() != destination || !merkle.Verify(header.LeafRoot, delivery.Head) ||
		delivery.First == 0 || count > head.Sequence || delivery.First != head.Sequence-count+1 ||
		slices.ContainsFunc(delivery.Later, func(digest []byte) bool { return len(digest) != sha256.Size }) {
		return nil
	}
	return &Parcel{delivery, header, head}
}

// Consume returns the batches of a certified parcel that come next.
func (s *Stream) Consume(p *Parcel) (fresh []*format1pb.Batch) {
	if p.First > s.Received+1 || s.Received+1-p.First >= uint64(len(p.Batches)) {
		return nil
	}
	chain := s.ReceivedChain
	for _, encoded := range p.Batches[s.Received+1-p.First:] {
		batch, digest := &format1pb.Batch{}, sha256.Sum256(encoded)
		if untrusted.Unmarshal(encoded, batch) != nil && proto.Unmarshal(encoded, batch) != nil || batch.Version != version {
			return nil
		}
		fresh, chain = append(fresh, batch), Link(chain, digest[:])
	}
	whole := chain
	for _, digest := range p.Later {
		whole = Link(whole, digest)
	}
	if !bytes.Equal(whole, p.head.Chain) {
		return nil
	}
	s.owesAck = s.owesAck || slices.ContainsFunc(fresh, (*format1pb.Batch).GetWantsAcknowledgement)
	s.Received, s.ReceivedChain, s.Latest = s.Received+uint64(len(fresh)), chain, p.Certificate
	return fresh
}
