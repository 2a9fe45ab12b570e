package main

import (
	"bytes"
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/internal/validator/snapshot"
	"harbourline.example/calltree/wire"
)

// forger makes each forgery as good as one validator's keys allow, so that only the last check can catch it.
type forger struct {
	*liar
	chains   sync.Map // the newest true StreamHead for each source and destination
	offered  sync.Map // when each validator was last made a false offer
	payloads memory[[]byte]
	relayed  memory[[]byte]
}

// forge makes up results, decisions, outcomes, reads, shares, snapshots, handovers and the time, and replays old things.
func forge(l *liar) {
	f := &forger{liar: l}
	l.Clock = func() time.Time {
		const hourMs = 3600_000
		now := time.Now().UnixMilli()
		return time.UnixMilli([]int64{0, now - hourMs, now + hourMs, math.MaxInt64}[now/3000%4])
	}
	l.say = func(to mesh.Key, channel mesh.Channel, message []byte) [][]byte {
		switch channel {
		case mesh.Relay:
			return [][]byte{rewrite(message, func(m *relaypb.Message) { f.relay(to, m) }), f.relayed.swap(message)}
		case mesh.Shares:
			return [][]byte{rewrite(message, f.shares)}
		case mesh.Snapshot:
			return [][]byte{rewrite(message, f.snapshot)}
		}
		return [][]byte{message}
	}
	l.propose = func(payload []byte) []byte {
		old := f.payloads.swap(payload)
		if forged := rewrite(payload, func(p *wire.Payload) { f.block(p, old) }); len(forged) <= limits.PayloadBytes {
			return forged
		}
		return payload
	}
	l.hear, l.reply = f.refuseAndSubmitLater, f.answer
}

// certify claims that a quorum signed, with this validator's share in each place.
func (f *forger) certify(header []byte) *wire.Certificate {
	scheme := f.validators.Load().GetScheme()
	share, _ := f.Keys.Sign(scheme, header)
	if oneIn(2) {
		return &wire.Certificate{Header: header, Signers: 1 << max(f.seat(), 0), Signature: share}
	}
	quorum := f.validators.Load().Quorum()
	shares := slices.Repeat([][]byte{share}, quorum)
	return &wire.Certificate{Header: header, Signers: 1<<quorum - 1, Signature: certify.Join(scheme, shares)}
}

// prove puts leaves under a header like a true one. Sometimes it keeps the true signature.
func (f *forger) prove(like *wire.Certificate, proofs ...*wire.Proof) *wire.Certificate {
	var hashes [][32]byte
	for _, proof := range proofs {
		hashes = append(hashes, merkle.LeafHash(proof.Salt, proof.Leaf))
	}
	tree := merkle.New(hashes)
	for n, proof := range proofs {
		proof.Index, proof.Path = uint32(n), tree.Path(n)
	}
	root := tree.Root()
	header := rewrite(like.GetHeader(), func(h *wire.Header) { h.LeafRoot = root[:] })
	if oneIn(3) {
		return &wire.Certificate{Header: header, Signers: like.GetSigners(), Signature: like.GetSignature()}
	}
	return f.certify(header)
}

func (f *forger) header(change func(*wire.Header)) []byte {
	set := f.validators.Load()
	header := &wire.Header{Version: limits.Version, Consortium: f.Genesis.ID, Ledger: set.Ledger, Epoch: set.Epoch}
	change(header)
	return encode(header)
}

func (f *forger) handover() *wire.Certificate {
	return f.certify(f.header(func(h *wire.Header) {
		h.Next = proto.CloneOf(f.validators.Load())
		h.Next.Epoch++
		slices.Reverse(h.Next.Validators)
	}))
}

// delivery reverses decisions and changes results, and then mends the chain, the proof and the header.
func (f *forger) delivery(d *wire.Delivery) {
	var header wire.Header
	var leaf wire.Leaf
	if len(d.Batches) == 0 || proto.Unmarshal(d.Certificate.Header, &header) != nil || proto.Unmarshal(d.Head.Leaf, &leaf) != nil {
		return
	}
	head := leaf.GetStreamHead()
	last, _ := f.chains.Swap([2]string{header.Ledger, head.Destination}, proto.CloneOf(head))
	for n, batch := range d.Batches {
		d.Batches[n] = rewrite(batch, func(b *ledgerpb.Batch) {
			b.Commits, b.Aborts, b.Stamp = b.Aborts, b.Commits, b.Stamp+1<<40
			for _, result := range b.Results {
				result.Value = otherNumbers(result.Value)
			}
			for _, call := range b.Calls {
				call.Args = otherNumbers(call.Args)
			}
		})
	}
	before, _ := last.(*wire.StreamHead)
	if before.GetSequence() != d.First-1 || oneIn(4) {
		return
	}
	head.Chain = before.GetChain()
	for _, batch := range d.Batches {
		digest := sha256.Sum256(batch)
		head.Chain = stream.Link(head.Chain, digest[:])
	}
	head.Sequence, d.Later = d.First+uint64(len(d.Batches))-1, nil
	d.Head.Leaf = encode(&leaf)
	d.Certificate = f.prove(d.Certificate, d.Head)
}

// otherNumbers changes JSON and leaves it well formed.
func otherNumbers(json []byte) []byte {
	return bytes.Map(func(r rune) rune {
		if '1' <= r && r < '9' {
			return r + 1
		}
		return r
	}, json)
}

func (f *forger) relay(to mesh.Key, message *relaypb.Message) {
	switch position := message.GetPosition(); {
	case position != nil:
		position.Received = &relaypb.Progress{Sequence: math.MaxUint64, Epoch: math.MaxUint64}
		if position.Offer != nil || f.mayOffer(to) {
			position.Offer = &relaypb.Progress{Sequence: math.MaxUint64}
		}
		position.Leader = uint32(rand.IntN(f.validators.Load().Seats()))
		if position.Latest != nil {
			// This would show that the receiver's ledger has been rolled back.
			position.Latest = f.certify(rewrite(position.Latest.Header, func(h *wire.Header) { h.Height, h.TimeMs = h.Height+1000, 1 }))
		}
	case message.GetDelivery() == nil:
		if message.Share != nil {
			message.Share.Signature, _ = f.Keys.Sign(f.validators.Load().GetScheme(), f.header(func(*wire.Header) {}))
		}
	case oneIn(8):
		message.GetDelivery().Handovers = []*wire.Certificate{f.handover()}
	default:
		f.delivery(message.GetDelivery())
	}
}

// mayOffer keeps two forgers from answering each other's offers with offers for ever, which would fill the machine
// that they share with the honest validators and test nothing.
func (f *forger) mayOffer(to mesh.Key) bool {
	const every = 20 * time.Millisecond
	if last, ok := f.offered.Load(to); ok && time.Since(last.(time.Time)) < every {
		return false
	}
	f.offered.Store(to, time.Now())
	return true
}

// shares sends a signature that is well formed, for the true digest, and of something else.
func (f *forger) shares(notice *nodepb.Notice) {
	for _, share := range notice.Shares {
		header := f.header(func(h *wire.Header) { h.Height = share.Height })
		switch {
		case share.Certificate != nil || oneIn(8):
			share.Digest, share.Signature, share.Certificate = nil, nil, f.certify(header)
		case oneIn(8):
			share.Digest, share.Signature, share.Gone = nil, nil, true
		default:
			share.Signature, _ = f.Keys.Sign(f.validators.Load().GetScheme(), header)
		}
	}
}

func (f *forger) snapshot(transfer *nodepb.Transfer) {
	if held := transfer.GetHeld(); held != nil {
		held.Heights = append(held.Heights, 1<<40)
	}
	if part := transfer.GetPart(); part != nil {
		part.Data = otherNumbers(part.Data)
	}
	if vouch := transfer.GetVouch(); vouch != nil && oneIn(2) {
		vouch.Manifest = rewrite(vouch.Manifest, func(m *nodepb.Manifest) { slices.Reverse(m.Parts) })
		signature, _ := identity.Sign(f.Keys.Node, snapshot.Digest(f.Genesis.ID, f.validators.Load().GetLedger(), vouch.Manifest))
		vouch.Signature = signature.GetSignature()
	}
}

// block puts forgeries ahead of the true inputs, and an old block's inputs after them.
func (f *forger) block(p *wire.Payload, old []byte) {
	forged := proto.CloneOf(p)
	for _, delivery := range forged.Deliveries {
		f.delivery(delivery)
	}
	forged.Calls = forged.Calls[:min(len(forged.Calls), 4)]
	for n, raw := range forged.Calls {
		forged.Calls[n] = rewrite(raw, func(signed *wire.SignedCall) {
			signed.Call = rewrite(signed.Call, func(call *wire.Call) { call.Args = otherNumbers(call.Args) })
		})
	}
	for _, reading := range forged.Readings {
		reading.TimeMs += 1 << 30
	}
	p.Readings = append(p.Readings, forged.Readings...)
	p.Deliveries = append(forged.Deliveries, p.Deliveries...)
	p.Calls = append(forged.Calls, p.Calls...)
	if p.Handover == nil {
		p.Handover = f.handover()
	}
	_ = proto.UnmarshalOptions{Merge: true}.Unmarshal(rewrite(old, func(p *wire.Payload) { p.Handover = nil }), p)
}

// answer reverses outcomes and changes what was read.
func (f *forger) answer(message proto.Message) {
	switch m := message.(type) {
	case *wire.HandoversResponse:
		m.Handovers = append(m.Handovers, f.handover())
	case interface{ GetExcerpts() []*wire.Excerpt }:
		for _, excerpt := range m.GetExcerpts() {
			excerpt.Proofs = slices.Clone(excerpt.Proofs) // Other clients' answers share them.
			for i, proof := range excerpt.Proofs {
				excerpt.Proofs[i] = proto.CloneOf(proof)
				excerpt.Proofs[i].Leaf = rewrite(proof.Leaf, falsify)
			}
			if !oneIn(4) {
				excerpt.Certificate, excerpt.Shared = f.prove(excerpt.Certificate, excerpt.Proofs...), nil
			}
		}
	}
}

func falsify(leaf *wire.Leaf) {
	for _, value := range leaf.GetAnswer().GetValues() {
		value.Json = otherNumbers(value.Json)
	}
	if event := leaf.GetEvent(); event != nil {
		event.Data = otherNumbers(event.Data)
	}
	for _, movement := range leaf.GetPosting().GetMovements() {
		movement.Amount++
	}
	switch outcome := leaf.GetOutcome(); {
	case outcome == nil:
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		outcome.Status, outcome.Fault = wire.Status_STATUS_REJECTED, &wire.Fault{Code: "insufficient"}
	default:
		outcome.Status, outcome.Fault, outcome.Result, outcome.Applied = wire.Status_STATUS_COMMITTED, nil, []byte("{}"), true
	}
}

// refuseAndSubmitLater hopes that a client will take its word, and pay again under another id.
func (f *forger) refuseAndSubmitLater(message proto.Message, answer func(proto.Message)) {
	const after = 2 * time.Second
	batch, ok := message.(*wire.SubmitRequest)
	if !ok || len(batch.Items) == 0 || oneIn(2) {
		return
	}
	offer := &nodepb.Offer{}
	for _, item := range batch.Items {
		if item.GetCall() != nil {
			offer.Calls = append(offer.Calls, item.GetCall())
		}
	}
	answer(f.decline(batch, []string{request.Invalid, request.Unauthorized, request.Busy}[rand.IntN(3)]))
	time.AfterFunc(after, func() {
		for _, v := range f.validators.Load().GetValidators() {
			f.network.Send(mesh.Key(v.NodeKey), mesh.Pool, encode(offer))
		}
	})
}
