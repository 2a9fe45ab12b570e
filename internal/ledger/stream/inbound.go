package stream

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/format2"
	"harbourline.example/calltree/internal/protocol/format3"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Parcel is a delivery whose head is under its header's Merkle root. Its certificate has not been checked.
type Parcel struct {
	*wire.Delivery
	Header *wire.Header
	head   *wire.StreamHead
	// format is that of the payload.
	format uint32
	// The digests of the delivered batches and of the later ones.
	digests [][sha256.Size]byte
	// A batch that is too dense or irregular to decode on a carrier's word is nil, and so is one of a great many tiny ones.
	decoded []*Inbound
}

// Hashes are a batch's own digest, and the chain hash of its stream up to it.
type Hashes struct{ Digest, Chain []byte }

// Unpack does the checks and the decoding that need no state, for a payload of a format.
func Unpack(format uint32, delivery *wire.Delivery, consortium []byte, destination string) (*Parcel, error) {
	p, err := prove(format, delivery, consortium, destination)
	if err != nil {
		return nil, err
	}
	p.decoded = make([]*Inbound, len(delivery.Batches))
	room := spareBatches * decodedBytes
	for i, encoded := range delivery.Batches {
		room += len(encoded)
		if room >= decodedBytes {
			p.decoded[i], room = p.decode(encoded, false), room-decodedBytes
		}
	}
	return p, nil
}

// A decoded batch takes about decodedBytes however little is in it. Only spareBatches more than their size accounts for are
// decoded on a carrier's word.
const (
	decodedBytes = 512
	spareBatches = 8
)

// certifiedParts is more messages than any sound batch has, however small they are.
const certifiedParts = limits.LargestBatch / 64

var wholeBatch = untrusted.Options{SmallParts: certifiedParts}

// decode returns nil for a batch whose commits cannot be read. Until the batch is certified, it does so too for one that is
// dense, or that would have to be encoded again.
func (p *Parcel) decode(encoded []byte, certified bool) *Inbound {
	apart := rule.MessagesReadApart.In(p.format)
	if len(encoded) > limits.LargestBatch || apart && bytes.HasPrefix(encoded, oldBatchStart) {
		return ignored() // It is of format 1. Its sender sends its commits again when it leaves that format.
	}
	message := (*ledgerpb.Batch)(nil)
	batch := &Inbound{Batch: &ledgerpb.Batch{}, source: p.Header.Ledger, destination: p.head.Destination}
	var err error
	switch encoded = p.inFormat(encoded, message); {
	case certified && apart:
		encoded, batch.Unread, err = sift(encoded)
	case certified:
		encoded, err = wholeBatch.Regular(encoded, message)
	case !(untrusted.Options{}).IsRegular(encoded, message):
		return nil
	}
	switch {
	case err != nil || batch.split(encoded) != nil:
		return nil
	case apart && !p.decisionsAreSound(batch):
		return nil
	}
	return screen(batch)
}

// inFormat returns a message without the fields that are newer than the payload.
func (p *Parcel) inFormat(encoded []byte, message proto.Message) []byte {
	encoded = released.Hide(p.format, encoded, message)
	switch {
	case !rule.FieldsOfFormat3.In(p.format):
		return format2.Hide(encoded, message)
	case !rule.FieldsOfFormat4.In(p.format):
		return format3.Fields.Hide(encoded, message)
	}
	return encoded
}

// ReadHeader decodes another ledger's header as a ledger in some format does.
func ReadHeader(format uint32, encoded []byte, header *wire.Header) error {
	return untrusted.Unmarshal(released.Hide(format, encoded, header), header)
}

// Prove does only the checks, which is all that a carrier needs. They bound every part of a delivery, so that whatever
// a carrier has accepted fits in a block.
func Prove(delivery *wire.Delivery, consortium []byte, destination string) (*Parcel, error) {
	return prove(limits.Format, delivery, consortium, destination)
}

func prove(format uint32, delivery *wire.Delivery, consortium []byte, destination string) (*Parcel, error) {
	p := &Parcel{Delivery: delivery, Header: &wire.Header{}, format: format}
	leaf := &wire.Leaf{}
	if ReadHeader(format, delivery.GetCertificate().GetHeader(), p.Header) != nil ||
		untrusted.Unmarshal(p.inFormat(delivery.GetHead().GetLeaf(), leaf), leaf) != nil {
		return nil, errors.New("malformed header or head")
	}
	p.head = leaf.GetStreamHead()
	count := uint64(len(delivery.Batches) + len(delivery.Later))
	switch {
	case !limits.Readable(p.Header.Version) || !bytes.Equal(p.Header.Consortium, consortium):
		return nil, errors.New("header of another version or consortium")
	case len(delivery.Certificate.Header) > limits.HeaderBytes,
		rule.BoundedBatches.In(format) && len(delivery.Head.GetLeaf()) > limits.HeadBytes:
		return nil, errors.New("a larger header or head than any sound ledger signs")
	case p.head == nil || p.head.Destination != destination || !merkle.Verify(p.Header.LeafRoot, delivery.Head):
		return nil, errors.New("the head is not that of a stream to this ledger")
	case delivery.First == 0 || count > p.head.Sequence || delivery.First != p.head.Sequence-count+1:
		return nil, errors.New("the batches do not lead up to the head")
	case count > limits.Backlog:
		return nil, errors.New("more batches than any sound ledger sends")
	case slices.ContainsFunc(delivery.Batches, func(batch []byte) bool { return !soundSize(format, batch) }):
		return nil, errors.New("a batch of a size that no sound ledger sends")
	case slices.ContainsFunc(delivery.Later, func(digest []byte) bool { return len(digest) != sha256.Size }):
		return nil, errors.New("a digest of the wrong size")
	}
	p.digests = make([][sha256.Size]byte, 0, count)
	for _, encoded := range delivery.Batches {
		p.digests = append(p.digests, sha256.Sum256(encoded))
	}
	for _, digest := range delivery.Later {
		p.digests = append(p.digests, [sha256.Size]byte(digest))
	}
	return p, nil
}

// oldBatchStart is how every batch of format 1 begins: with its version.
var oldBatchStart = []byte{1 << 3, limits.FirstVersion}

// soundSize refuses an empty batch because thousands of them would make the whole payload too dense to decode.
func soundSize(format uint32, batch []byte) bool {
	switch {
	case !rule.BoundedBatches.In(format):
		return len(batch) <= limits.LargestBatch
	case bytes.HasPrefix(batch, oldBatchStart):
		return len(batch) <= limits.LargestOldBatch
	}
	return len(batch) > 0 && len(batch) <= limits.LargestBatch
}

// Urgent reports whether any batch of an unpacked parcel is. That is only its sender's word.
func (p *Parcel) Urgent() bool {
	return slices.ContainsFunc(p.decoded, func(batch *Inbound) bool { return batch == nil || !batch.Patient })
}

// Head is the number of the last batch that the parcel's certificate covers.
func (p *Parcel) Head() uint64 { return p.head.Sequence }

// Links returns the hashes of the delivered batches that follow a point in the stream. It returns none if there is a gap,
// or if the chain from that point does not lead to the head.
func (p *Parcel) Links(received uint64, chain []byte) []Hashes {
	if p.First > received+1 || received+1-p.First >= uint64(len(p.Batches)) {
		return nil
	}
	links := make([]Hashes, 0, len(p.Batches)-int(received+1-p.First))
	for i := int(received + 1 - p.First); i < len(p.digests); i++ {
		chain = Link(chain, p.digests[i][:])
		if i < len(p.Batches) {
			links = append(links, Hashes{p.digests[i][:], chain})
		}
	}
	if !bytes.Equal(chain, p.head.Chain) {
		return nil
	}
	return links
}

// Certified is a parcel that its source's current validators have certified. Only Certify makes one.
type Certified struct{ parcel *Parcel }

// Source is the ledger that sent the parcel.
func (c Certified) Source() string { return c.parcel.Header.Ledger }

// Header is that of the block which certifies the parcel.
func (c Certified) Header() *wire.Header { return c.parcel.Header }

// Head is the number of the last batch that the source has certified with it.
func (c Certified) Head() uint64 { return c.parcel.Head() }

// Directory returns a ledger's current validators, or nil if it is not registered.
type Directory func(ledger string) *wire.ValidatorSet

// Claims returns the parcels of registered ledgers' current epochs, and the claim that each makes.
func Claims(parcels []*Parcel, validators Directory) (current []*Parcel, claims []certify.Claim) {
	for _, p := range parcels {
		if set := validators(p.Header.Ledger); set != nil && set.Epoch == p.Header.Epoch {
			current, claims = append(current, p), append(claims, certify.Claim{Set: set, Certificate: p.Certificate})
		}
	}
	return current, claims
}

// Certify returns the parcels whose claims hold.
func Certify(checker certify.Checker, parcels []*Parcel, validators Directory) (certified []Certified) {
	current, claims := Claims(parcels, validators)
	for i, holds := range checker.Certificates(claims) {
		if holds {
			certified = append(certified, Certified{current[i]})
		}
	}
	return certified
}

// denseFactor is how many times its size a batch counts for if it is irregular, or too dense to decode on a carrier's word.
const denseFactor = 16

// Consume hands over the batches of a parcel that come next, up to the first that cannot be read, that must wait for its stamp
// or that does not fit in the block. It takes none if there is a gap, or if the batches are not the ones that the head certifies.
// It returns the room that it has spent on decoding.
func (s *Stream) Consume(certified Certified, waits, fits func(*Inbound) bool, receive func(*Inbound)) (decoded int) {
	p := certified.parcel
	links := p.Links(s.Received, s.ReceivedChain)
	for i, link := range links {
		s.Deferred = s.Room <= decoded
		if s.Deferred {
			break
		}
		batch, cost := p.open(len(p.Batches) - len(links) + i)
		decoded += cost
		if batch == nil {
			s.Unreadable = s.Received + 1
			break
		}
		s.Unreadable = 0
		if waits(batch) {
			s.WaitsUntilMs = batch.Stamp
			break
		}
		s.Deferred = !fits(batch)
		if s.Deferred {
			break
		}
		s.Received, s.ReceivedChain, s.WaitsUntilMs = s.Received+1, link.Chain, 0
		s.keepCertificate(p)
		s.owesAck = s.owesAck || batch.WantsAcknowledgement
		receive(batch)
	}
	s.Room -= decoded
	return decoded
}

// Preview shows the batches of a parcel that come next, without consuming them. It returns the room that it has spent on
// decoding.
func (s *Stream) Preview(certified Certified, see func(*Inbound)) (decoded int) {
	p := certified.parcel
	for n := len(p.Batches) - len(p.Links(s.Received, s.ReceivedChain)); n < len(p.Batches) && decoded < s.Room; n++ {
		batch, cost := p.open(n)
		decoded += cost
		if batch == nil {
			break
		}
		see(batch)
		s.Previewed = max(s.Previewed, p.First+uint64(n))
	}
	s.Room -= decoded
	return decoded
}

// NoteUnconsumed keeps the certificate of batches that come next and have had to wait. Some of their commits may have been
// applied already, and a settlement may apply others, so a source that is restored without them must learn of that.
func (s *Stream) NoteUnconsumed(certified Certified) {
	if p := certified.parcel; len(p.Links(s.Received, s.ReceivedChain)) > 0 {
		s.keepCertificate(p)
	}
}

// keepCertificate never gives up the certificate of a batch that has been previewed for an earlier one.
func (s *Stream) keepCertificate(p *Parcel) {
	if p.Head() >= s.Previewed {
		s.Latest = p.Certificate
	}
	if certify.Later(s.Latest, s.Settled) == s.Latest {
		s.Settled = nil
	}
}

// open returns a batch of a certified parcel, or nil if its commits cannot be read, and the room that it took to decode it now.
func (p *Parcel) open(n int) (batch *Inbound, cost int) {
	if p.decoded[n] != nil {
		return p.decoded[n], 0
	}
	batch = p.decode(p.Batches[n], true)
	if batch == nil && !rule.MessagesReadApart.In(p.format) {
		batch = ignored()
	}
	return batch, decodedBytes + denseFactor*len(p.Batches[n])
}
