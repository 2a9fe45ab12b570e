package testbed

import (
	"crypto"
	"crypto/sha256"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// Quorum is QuorumOf a set of the default size.
const Quorum = 0b11111

// QuorumOf returns the seats of a set that certify every block.
func QuorumOf(set *wire.ValidatorSet) uint32 { return 1<<set.Quorum() - 1 }

// Ledger is a ledger with what its validators would keep beside it.
type Ledger struct {
	*ledger.Ledger
	Name   string
	Store  Store
	Config ledger.Config
	// Format is that of the validators' program. It is the newest unless it is set. If it is set before any
	// ledger's first block, that program has made the ledger's genesis too.
	Format uint32
	// Decoding and Executing are how long the latest block took, for benchmarks.
	Decoding, Executing time.Duration

	consortium []*Ledger
	// The latest block, and the validators that certify it.
	latest  *ledger.Result
	signers *wire.ValidatorSet
	sent    map[string]*sent
}

// sent is the whole of one outgoing stream, since it last started. Batches are counted from there, throughout this package.
type sent struct {
	start   uint64
	batches []ledger.Batch
	// chains[n] is the chain hash after n batches.
	chains [][]byte
}

// Execute orders, executes and certifies one block. It adds the handover's certificate if that is due.
func (l *Ledger) Execute(payload *wire.Payload) (*ledger.Result, error) {
	if err := l.Refound(); err != nil {
		return nil, err
	}
	view := l.View()
	payload.Version = l.written()
	if view.Unsealed != nil && payload.Handover == nil {
		payload.Handover = Certify(view.Previous, QuorumOf(view.Previous), view.Unsealed)
	}
	result, err := l.Replay(payload)
	if err != nil {
		return nil, err
	}
	if !result.Skipped {
		l.latest, l.signers = result, view.Validators
	}
	for _, batch := range result.Batches {
		s := l.stream(batch.Destination)
		if start := stream.StartOf(batch.Sequence); start != s.start {
			s.start, s.batches, s.chains = start, nil, s.chains[:1:1]
		}
		s.chains = append(s.chains, stream.Link(s.chains[len(s.batches)], batch.Digest[:]))
		s.batches = append(s.batches, batch)
	}
	return result, nil
}

// Replay executes a block that was ordered before a restart.
func (l *Ledger) Replay(payload *wire.Payload) (*ledger.Result, error) {
	encoded := Encode(payload)
	began := time.Now()
	block := ledger.Decode(Consortium, l.Name, encoded, l.Config.Verifier)
	l.Decoding = time.Since(began)
	result, err := l.Ledger.Execute(block)
	l.Executing = time.Since(began) - l.Decoding
	clear(encoded) // A ledger may keep nothing that points into a payload.
	return result, err
}

func (l *Ledger) stream(destination string) *sent {
	if l.sent[destination] == nil {
		l.sent[destination] = &sent{chains: [][]byte{make([]byte, sha256.Size)}}
	}
	return l.sent[destination]
}

// Sent returns every batch that the ledger has ever sent to a destination.
func (l *Ledger) Sent(destination string) []ledger.Batch { return l.stream(destination).batches }

// Chain returns a stream's chain hash up to a sequence number.
func (l *Ledger) Chain(destination string, sequence uint64) []byte {
	return l.stream(destination).chains[sequence]
}

// Received is how many batches the ledger has consumed from a source.
func (l *Ledger) Received(source string) uint64 {
	if peer := l.View().Peers[source]; peer != nil {
		return peer.Received - stream.StartOf(peer.Received)
	}
	return 0
}

// Undelivered returns all that other ledgers have sent to this one and it has not received.
func (l *Ledger) Undelivered(sources []*Ledger) (deliveries []*wire.Delivery) {
	for _, source := range sources {
		if peer := l.View().Peers[source.Name]; peer != nil && stream.StartOf(peer.Received) != source.stream(l.Name).start {
			continue
		}
		if first, last := l.Received(source.Name)+1, uint64(len(source.Sent(l.Name))); first <= last {
			deliveries = append(deliveries, source.Delivery(l, first, last))
		}
	}
	return deliveries
}

// Delivery returns the batches from first to last under the latest certificate, with the handovers that the
// destination has not seen.
func (l *Ledger) Delivery(destination *Ledger, first, last uint64) *wire.Delivery {
	var known uint64
	if peer := destination.View().Peers[l.Name]; peer != nil {
		known = min(peer.Validators.Epoch, l.signers.Epoch)
	}
	head := slices.IndexFunc(l.latest.Leaves, func(leaf ledger.Leaf) bool {
		return leaf.GetStreamHead().GetDestination() == destination.Name
	})
	start := l.stream(destination.Name).start
	delivery := &wire.Delivery{
		Handovers:   l.View().Handovers[known:l.signers.Epoch],
		Certificate: Certify(l.signers, QuorumOf(l.signers), l.latest.HeaderBytes),
		Head:        l.latest.Proof(head),
		First:       start + first,
	}
	for _, batch := range l.Sent(destination.Name)[first-1:] {
		if batch.Sequence <= start+last {
			delivery.Batches = append(delivery.Batches, batch.Bytes)
		} else {
			delivery.Later = append(delivery.Later, batch.Digest[:])
		}
	}
	return delivery
}

// Reading returns a validator's signed clock.
func (l *Ledger) Reading(validator *wire.Validator, timeMs int64) *wire.Reading {
	return l.SignReading(validator, &wire.Reading{TimeMs: timeMs, Height: l.View().Height})
}

// SignReading adds a validator's signature to a reading, and returns it.
func (l *Ledger) SignReading(validator *wire.Validator, reading *wire.Reading) *wire.Reading {
	digest := request.DigestOfReading(l.format(), Consortium, l.Name, reading)
	reading.Signature = &wire.Signature{PublicKey: validator.NodeKey, Signature: Key(validator.NodeKey).sign(digest[:])}
	return reading
}

// Readings returns just enough clocks to bring the ledger to a time.
func (l *Ledger) Readings(timeMs int64) []*wire.Reading {
	var readings []*wire.Reading
	set := l.View().Validators
	for _, validator := range set.Validators[:set.Witnesses()] {
		readings = append(readings, l.Reading(validator, timeMs))
	}
	return readings
}

// Decree fills in all of a proposal but its change, and has a quorum approve it.
func (l *Ledger) Decree(proposal *wire.Proposal) []byte {
	proposal.Version, proposal.Consortium, proposal.Ledger = limits.Version, Consortium, l.Name
	now := l.Inspect()
	proposal.Number, proposal.Era = now.NextProposal, now.Era
	var keys []crypto.Signer
	set := l.View().Validators
	for _, validator := range set.Validators[:set.Quorum()] {
		keys = append(keys, Key(validator.NodeKey))
	}
	return must(request.SignDecree(proposal, keys...))
}

// Checkpoint is what a validator would have on disk between two blocks.
type Checkpoint struct {
	Store Store
	Saved []byte
}

// Checkpoint copies the ledger's state.
func (l *Ledger) Checkpoint() Checkpoint { return Checkpoint{maps.Clone(l.Store), l.Save()} }

// Restart puts the ledger back to a checkpoint. The blocks since then must be replayed.
func (l *Ledger) Restart(from Checkpoint) (err error) {
	l.Store = maps.Clone(from.Store)
	l.Config.Store = l.Store
	l.Ledger, err = ledger.Restore(l.Config, from.Saved)
	return err
}

// State returns every committed key, as contract/rest, with its JSON.
func (l *Ledger) State() map[string]string {
	state := map[string]string{}
	ledger.Export(l.Store, func(key string, json []byte) bool {
		state[key] = string(json)
		return true
	})
	return state
}
