package ledger

import (
	"crypto/sha256"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/request"
	"harbourline.example/calltree/internal/untrusted"
	"harbourline.example/calltree/wire"
)

// Block is the part of an ordered payload that is well formed and well signed. Whose keys signed it, and whether its
// certificates hold, depends on state, and is judged when it is executed.
type Block struct {
	Hash       [32]byte
	Readings   []*wire.Reading
	Handover   *wire.Certificate
	Deliveries []*wire.Delivery
	Calls      []*request.Call
	Queries    []*request.Query
	Decrees    []*request.Decree
	// Forged says that the payload held something that no honest validator would have proposed.
	Forged bool

	// parcels are the deliveries whose batches lead up to their heads.
	parcels []*stream.Parcel
}

// Decode does all the work on a payload that needs no state, so it may run ahead of execution, on any goroutine.
func Decode(consortium []byte, ledger string, payload []byte, verifier Verifier) *Block {
	block := &Block{Hash: sha256.Sum256(payload)}
	in := &wire.Payload{}
	if untrusted.Unmarshal(payload, in) != nil || in.Version != limits.Version {
		block.Forged = len(payload) > 0
		return block
	}
	block.Handover = in.Handover
	block.Deliveries = in.Deliveries[:min(len(in.Deliveries), limits.Deliveries)]
	block.parcels = unpack(block.Deliveries, consortium, ledger)

	readings := in.Readings[:min(len(in.Readings), 2*limits.Seats)]
	readings = slices.DeleteFunc(readings, func(r *wire.Reading) bool { return r.Signature == nil })
	calls := parseAll(consortium, in.Calls, request.ParseCall, func(c *request.Call) bool { return c.Ledger == ledger })
	queries := parseAll(consortium, in.Queries, request.ParseQuery, func(q *request.Query) bool { return q.Ledger == ledger })
	decrees := parseAll(consortium, in.Decrees, request.ParseDecree, func(d *request.Decree) bool { return d.Ledger == ledger })

	var claims []identity.Claim
	for _, reading := range readings {
		digest := request.ReadingDigest(consortium, ledger, reading.Height, reading.TimeMs)
		claims = append(claims, identity.Claim{Digest: digest, Signature: reading.Signature})
	}
	for _, call := range calls {
		claims = append(claims, call.Claims...)
	}
	for _, query := range queries {
		claims = append(claims, query.Claim)
	}
	for _, decree := range decrees {
		claims = append(claims, decree.Claims...)
	}
	verdicts := verifier.Signatures(claims)
	forged := func(count int) bool {
		own := verdicts[:count]
		verdicts = verdicts[count:]
		return slices.Contains(own, false)
	}
	block.Readings = keep(readings, func(*wire.Reading) bool { return !forged(1) })
	block.Calls = keep(calls, func(c *request.Call) bool { return !forged(len(c.Claims)) })
	block.Queries = keep(queries, func(*request.Query) bool { return !forged(1) })
	block.Decrees = keep(decrees, func(d *request.Decree) bool { return !forged(len(d.Claims)) })

	offered := len(in.Readings) + len(in.Calls) + len(in.Queries) + len(in.Decrees)
	for _, delivery := range in.Deliveries {
		if len(delivery.Batches) > 0 {
			offered++
		}
	}
	block.Forged = len(block.Readings)+len(block.Calls)+len(block.Queries)+len(block.Decrees)+len(block.parcels) < offered
	return block
}

func parseAll[T any](consortium []byte, raws [][]byte, parse func(consortium, raw []byte) (T, error), ours func(T) bool) []T {
	var all []T
	for _, raw := range raws {
		if parsed, err := parse(consortium, raw); err == nil && ours(parsed) {
			all = append(all, parsed)
		}
	}
	return all
}

// keep filters in place, asking about each element once and in order.
func keep[T any](all []T, wanted func(T) bool) []T {
	kept := all[:0]
	for _, each := range all {
		if wanted(each) {
			kept = append(kept, each)
		}
	}
	return kept
}

func unpack(deliveries []*wire.Delivery, consortium []byte, ledger string) []*stream.Parcel {
	parcels := make([]*stream.Parcel, 0, len(deliveries))
	for _, delivery := range deliveries {
		if parcel, err := stream.Unpack(delivery, consortium, ledger); err == nil {
			parcels = append(parcels, parcel)
		}
	}
	return parcels
}
