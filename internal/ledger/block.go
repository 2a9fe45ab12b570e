package ledger

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/released"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

// Block is the part of an ordered payload that is well formed and well signed. Whose keys signed it, and whether its
// certificates hold, depends on state, and is judged when it is executed.
type Block struct {
	Hash [32]byte
	// Format is the one in which the payload was written and has been read, or 0 if it could not be read.
	Format     uint32
	Readings   []*wire.Reading
	Handover   *wire.Certificate
	Deliveries []*wire.Delivery
	Calls      []*request.Call
	Queries    []*request.Query
	Decrees    []*request.Decree
	// Forged says that the payload held something that no honest validator would have proposed.
	Forged bool
	// Unchecked says that it was decoded with the Credulous verifier.
	Unchecked bool

	// passed says that Decode found nothing forged. Unlike Forged, it is the same on every validator.
	passed bool
	// parcels are the deliveries whose batches lead up to their heads.
	parcels []*stream.Parcel
}

// Decode does all the work on a payload that needs no state, so it may run ahead of execution, on any goroutine.
// Where formats differ it goes by the payload's own, and the ledger executes only payloads of the format that it is in.
// The block points into the payload, which must not change.
func Decode(consortium []byte, ledger string, payload []byte, verifier Verifier) *Block {
	block, d := new(Block), newDecoder(consortium, ledger, len(payload), verifier)
	_, block.Unchecked = verifier.(Credulous)
	in, err := readPayload(payload)
	if err != nil || in.Version < oldestFormat || in.Version > limits.Format ||
		len(in.Calls)+len(in.Queries)+len(in.Decrees) > limits.Requests {
		block.Hash, block.Forged = sha256.Sum256(payload), len(payload) > 0
		return block
	}
	ownLasting(in)
	block.Format, block.Handover = in.Version, in.Handover
	var genuine []any
	d.all(
		func() { genuine = d.genuineItems(in) },
		func() { d.unpack(block, in.Deliveries) },
		func() { block.Hash = sha256.Sum256(payload) },
	)
	for _, item := range genuine {
		block.add(item)
	}
	block.Forged = block.Forged || len(genuine) < len(in.Readings)+len(in.Calls)+len(in.Queries)+len(in.Decrees)
	block.passed = !block.Forged && !slices.ContainsFunc(block.Decrees, isUpgrade)
	return block
}

// genuineItems returns the readings and requests that are well formed and well signed. All their signatures are one batch.
func (d *decoder) genuineItems(in *wire.Payload) []any {
	readings := in.Readings[:min(len(in.Readings), mostReadings(in.Version))]
	items := make([]any, 0, len(readings)+len(in.Calls)+len(in.Queries)+len(in.Decrees))
	for _, reading := range readings {
		if reading.Signature != nil {
			digest := request.DigestOfReading(in.Version, d.consortium, d.ledger, reading)
			items = append(items, claimedReading{reading, identity.Claim{Digest: digest, Signature: reading.Signature}})
		}
	}
	parse := parsersOf(in.Version)
	items = parseAll(d, items, in.Calls, parse.Call, func(c *request.Call) bool { return c.Ledger == d.ledger })
	items = parseAll(d, items, in.Queries, parse.Query, func(q *request.Query) bool { return q.Ledger == d.ledger })
	items = parseAll(d, items, in.Decrees, parse.Decree, func(decree *request.Decree) bool {
		return decree.Ledger == d.ledger && decree.FitsFormat(in.Version)
	})
	genuine, _ := identity.Sift(d.Signatures, items, claimsOf)
	return genuine
}

// mostReadings is how many of a block's readings are looked at.
func mostReadings(format uint32) int {
	if rule.AnySize.In(format) {
		return 2 * limits.MostSeats // A seat may have one for the time, and one for a change of size.
	}
	return 2 * limits.FixedSeats
}

// readPayload decodes a payload with the fields of its own format.
func readPayload(payload []byte) (*wire.Payload, error) {
	in, options := &wire.Payload{}, untrusted.Options{DiscardUnknown: true, Borrow: true}
	shared := released.Hide(limits.SharedFormat, payload, in)
	err := options.Unmarshal(shared, in)
	if err == nil && rule.FieldsOfFormat5.In(in.Version) && &shared[0] != &payload[0] {
		err = options.Unmarshal(released.Hide(in.Version, payload, in), in)
	}
	return in, err
}

// ownLasting copies the parts of a payload that may be kept for longer than their block, so that they do not keep all of it.
func ownLasting(in *wire.Payload) {
	in.Handover = proto.CloneOf(in.Handover)
	for _, delivery := range in.Deliveries[:min(len(in.Deliveries), limits.Deliveries)] {
		delivery.Certificate = proto.CloneOf(delivery.Certificate)
	}
	for _, requests := range [...][][]byte{in.Queries, in.Decrees} {
		for i, raw := range requests {
			requests[i] = bytes.Clone(raw)
		}
	}
}

func (b *Block) hasInputs() bool {
	return len(b.Deliveries)+len(b.Calls)+len(b.Queries) > 0 ||
		slices.ContainsFunc(b.Decrees, func(decree *request.Decree) bool { return !isUpgrade(decree) })
}

// unpack takes the deliveries. One with no batches need prove nothing, since it may bring only handovers.
func (d *decoder) unpack(b *Block, deliveries []*wire.Delivery) {
	b.Deliveries, b.Forged = deliveries[:min(len(deliveries), limits.Deliveries)], len(deliveries) > limits.Deliveries
	parcels := make([]*stream.Parcel, len(b.Deliveries))
	d.Spread(len(parcels), func(i int) {
		parcels[i], _ = stream.Unpack(b.Format, b.Deliveries[i], d.consortium, d.ledger) // It is nil on an error.
	})
	for i, parcel := range parcels {
		if parcel != nil {
			b.parcels = append(b.parcels, parcel)
		} else if len(b.Deliveries[i].Batches) > 0 {
			b.Forged = true
		}
	}
	d.Unpacked(b)
}

// requestsTogether is how many one thread parses at a time.
const requestsTogether = 96

func parseAll[T any](d *decoder, to []any, raws [][]byte, parse func(_, _ []byte) (T, error), ours func(T) bool) []any {
	before := len(to)
	to = append(to, make([]any, len(raws))...)
	d.Spread((len(raws)+requestsTogether-1)/requestsTogether, func(job int) {
		for i := job * requestsTogether; i < min((job+1)*requestsTogether, len(raws)); i++ {
			if len(raws[i]) < len(d.consortium) { // It cannot name the consortium, and wording the error would cost many times its size.
				continue
			}
			if parsed, err := parse(d.consortium, raws[i]); err == nil && ours(parsed) {
				to[before+i] = parsed
			}
		}
	})
	return slices.DeleteFunc(to, func(item any) bool { return item == nil })
}

type claimedReading struct {
	*wire.Reading
	claim identity.Claim
}

func claimsOf(item any) []identity.Claim {
	switch item := item.(type) {
	case *request.Call:
		return item.Claims
	case *request.Query:
		return []identity.Claim{item.Claim}
	case *request.Decree:
		return item.Claims
	}
	return []identity.Claim{item.(claimedReading).claim}
}

func (b *Block) add(item any) {
	switch item := item.(type) {
	case *request.Call:
		b.Calls = append(b.Calls, item)
	case *request.Query:
		b.Queries = append(b.Queries, item)
	case *request.Decree:
		b.Decrees = append(b.Decrees, item)
	case claimedReading:
		b.Readings = append(b.Readings, item.Reading)
	}
}
