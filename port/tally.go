package port

import (
	"crypto/sha256"
	"encoding/binary"

	"harbourline.example/calltree/wire"
)

// Tally stands for a set of ids, whatever their order. A ledger keeps that of the confirms that have been booked, so that an
// audit can find one that the outside system has lost. It detects accidents, and is no proof against someone who chooses the ids.
type Tally struct {
	Count uint64
	// Sum is that of the ids' weights, modulo 2^64.
	Sum uint64
}

// Weight is the first eight bytes of the id's SHA-256, as a big-endian number.
func (id ID) Weight() uint64 {
	digest := sha256.Sum256(id[:])
	return binary.BigEndian.Uint64(digest[:])
}

// With returns the tally of the set with one more id.
func (t Tally) With(id ID) Tally { return Tally{t.Count + 1, t.Sum + id.Weight()} }

// Without undoes With.
func (t Tally) Without(id ID) Tally { return Tally{t.Count - 1, t.Sum - id.Weight()} }

// TallyOf reads a message, which may be nil.
func TallyOf(message *wire.PortTally) Tally { return Tally{message.GetCount(), message.GetSum()} }

// Message returns the tally as it travels.
func (t Tally) Message() *wire.PortTally { return &wire.PortTally{Count: t.Count, Sum: t.Sum} }
