package format1

import (
	"crypto/sha256"
	"math"
	"math/rand/v2"
	"slices"

	"harbourline.example/calltree/identity"
	core "harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/migrate/format1/hold"
	"harbourline.example/calltree/internal/migrate/format1/stream"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/merkle"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
)

const saltBytes = 16

// Execute replays the next block. Anything but a payload of format 1 counts as an empty one.
func (l *Ledger) Execute(payload []byte) (*core.Result, error) {
	defer inHostZone()()
	block, hash := &wire.Payload{}, sha256.Sum256(payload)
	if untrusted.Unmarshal(payload, block) != nil || block.Version != version {
		block.Reset()
	}
	parse := parser{l.config.Consortium, l.name, l.config.Verifier}
	block.Readings = parseAll(block.Readings[:min(len(block.Readings), 2*limits.FixedSeats)], parse.reading)
	l.chain.Height++
	seed := identity.Hash("calltree seed", l.chain.Seed, hash[:])
	l.chain.Seed, l.random = seed[:], rand.NewChaCha8(identity.Hash("calltree random", seed[:]))
	rotation := l.charter.Rotation

	sealed := l.sealHandover(block.Handover)
	result := &core.Result{}
	var next *wire.ValidatorSet
	if l.charter.Unsealed == nil {
		l.readClocks(block.Readings)
		if l.clock.TimeMs > 0 {
			l.executeInputs(block, parse)
			next = l.nextValidators(block.Readings)
		}
	}
	if l.broken != nil {
		return nil, l.broken
	}
	l.closeBlock(result, next)
	if next != nil {
		l.beginEpoch(next, result.HeaderBytes)
	}
	result.Checkpoint = l.checkpoint(l.chain.Height == 1 || sealed || l.charter.Rotation != rotation)
	result.View = l.View()
	return result, nil
}

func (l *Ledger) executeInputs(block *wire.Payload, parse parser) {
	l.holds.TimeMs, l.holds.ActiveMs = l.clock.TimeMs, l.clock.ActiveMs
	l.holds.Caps = hold.Quota{Locks: int(l.charter.Limits.LocksPerRoot), Others: int(l.charter.Limits.HoldsPerRoot)}
	l.activateContracts()
	l.deliver(block.Deliveries[:min(len(block.Deliveries), maxDeliveries)])
	l.sweep()
	for _, call := range parseAll(block.Calls, parse.call) {
		l.admit(call)
		l.settle()
	}
	for _, query := range parseAll(block.Queries, parse.query) {
		l.answer(query)
	}
	for _, decree := range parseAll(block.Decrees, parse.decree) {
		l.govern(decree)
	}
	l.listExpiring()
}

func (l *Ledger) closeBlock(result *core.Result, next *wire.ValidatorSet) {
	for _, p := range l.peers {
		result.Batches = p.Seal(result.Batches, l.clock.Logical, l.clock.ActiveMs)
		if p.Used() {
			l.emit(&wire.Leaf{Statement: &wire.Leaf_StreamHead{StreamHead: p.Head()}})
		}
	}
	result.Leaves, l.leaves = l.leaves, make([]core.Leaf, 0, len(l.leaves))
	salts := make([]byte, saltBytes*len(result.Leaves))
	_, _ = l.random.Read(salts) // It cannot fail.
	hashes := make([][32]byte, len(result.Leaves))
	for i := range result.Leaves {
		leaf := &result.Leaves[i]
		leaf.Salt = salts[i*saltBytes:][:saltBytes:saltBytes]
		hashes[i] = merkle.LeafHash(leaf.Salt, leaf.Bytes)
	}
	result.Tree = merkle.New(hashes)
	root := result.Tree.Root()
	digest := identity.Hash("calltree state", l.chain.StateDigest, l.chain.Seed, l.store.writes, root[:])
	l.chain.StateDigest, l.store.writes = digest[:], l.store.writes[:0]
	result.Header = &wire.Header{
		Version: version, Consortium: l.config.Consortium, Ledger: l.name, Epoch: l.charter.Validators.Epoch,
		Height: l.chain.Height, TimeMs: l.clock.TimeMs, StateDigest: digest[:], LeafRoot: root[:], Next: next,
	}
	result.HeaderBytes = encode(result.Header)
}

func (l *Ledger) emit(leaf *wire.Leaf) []byte {
	encoded := encode(leaf)
	l.leaves = append(l.leaves, core.Leaf{Leaf: leaf, Bytes: encoded})
	return encoded
}

func (l *Ledger) checkpoint(wanted bool) bool {
	l.chain.BlocksSinceCheckpoint++
	due := l.clock.TimeMs-l.chain.CheckpointMs >= checkpointEveryMs ||
		l.chain.BlocksSinceCheckpoint >= maxCheckpointBlocks
	if l.charter.Unsealed != nil || !wanted && !due {
		return false
	}
	l.chain.CheckpointMs, l.chain.BlocksSinceCheckpoint = l.clock.TimeMs, 0
	return true
}

const latestTime = math.MaxInt64 / 4

func (l *Ledger) readClocks(readings []*wire.Reading) {
	c := l.clock
	for _, reading := range readings {
		seat := l.charter.Validators.Seat(reading.Signature.GetPublicKey())
		if seat >= 0 && c.Heights[seat] <= reading.Height && reading.Height < l.chain.Height {
			c.Readings[seat], c.Heights[seat] = min(reading.TimeMs, latestTime), reading.Height
		}
	}
	sorted := slices.Sorted(slices.Values(c.Readings))
	now := max(c.TimeMs, sorted[quorum-1])
	c.ActiveMs += min(now-c.TimeMs, stallMs)
	c.TimeMs = now
	c.Logical = max(c.Logical, now+c.Lead)
}

func (l *Ledger) mergeStamp(stamp int64) {
	c := l.clock
	stamp = min(max(stamp, 0), latestTime)
	c.Logical = max(c.Logical, stamp)
	c.Lead = max(c.Lead, stamp-c.TimeMs-leadSlackMs)
}

func (l *Ledger) deliver(deliveries []*wire.Delivery) {
	l.followHandovers(deliveries)
	for _, delivery := range deliveries {
		parcel := stream.Prove(delivery, l.config.Consortium, l.name)
		if parcel == nil {
			continue
		}
		from := l.streams[parcel.Header.Ledger]
		if from == nil || from.Validators.Epoch != parcel.Header.Epoch ||
			!l.config.Verifier.Certificates([]certify.Claim{{Set: from.Validators, Certificate: delivery.Certificate}})[0] {
			continue
		}
		for _, batch := range from.Consume(parcel) {
			l.receive(from, batch)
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
			from.Validators, _ = certify.FollowIn(1, l.config.Verifier, l.config.Consortium, from.Validators, delivery.Handovers)
		}
	}
}
