// Package port has what a ledger and an outside system, such as a database or a chain, say to each other. docs/ports.md
// explains ports, and says what they trust.
//
// For each hold, the ledger lists a [Try] and then either a [Confirm] or a [Cancel]. Orders may reach the outside system again,
// late and in any sequence. So it keeps one [State] for each id, and changes that only as [State.After] says. A hold never times
// out. Witnesses then tell the ledger what they have found, and only what the outside system will never undo.
package port

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
)

// ID names a hold for good. It is a series of eight bytes and then a big-endian count, which rises by one from each id of a port
// to the next. Every cut of the ledger begins a new and higher series, so later ids sort after earlier ones.
type ID [16]byte

// NewID joins a series and a count.
func NewID(series, count uint64) (id ID) {
	binary.BigEndian.PutUint64(id[:8], series)
	binary.BigEndian.PutUint64(id[8:], count)
	return id
}

// ParseID reads what String wrote.
func ParseID(text string) (ID, error) {
	decoded, err := hex.DecodeString(text)
	if err != nil || len(decoded) != len(ID{}) {
		return ID{}, fmt.Errorf("%.80q is not an order's id, which is 32 hexadecimal digits", text)
	}
	return ID(decoded), nil
}

// Series returns the first half.
func (id ID) Series() uint64 { return binary.BigEndian.Uint64(id[:8]) }

// Count returns the second half.
func (id ID) Count() uint64 { return binary.BigEndian.Uint64(id[8:]) }

// Compare sorts ids in the order in which they were drawn.
func (id ID) Compare(other ID) int { return bytes.Compare(id[:], other[:]) }

func (id ID) String() string { return hex.EncodeToString(id[:]) }

// MarshalText implements encoding.TextMarshaler.
func (id ID) MarshalText() ([]byte, error) { return hex.AppendEncode(nil, id[:]), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (id *ID) UnmarshalText(text []byte) (err error) {
	*id, err = ParseID(string(text))
	return err
}

// DrawnBy reports whether a ledger knows that it has drawn an id, given the Drawn of its port's status. An outside system can
// have an earlier id that the ledger does not know only if a cut has lost the block that drew it.
func (id ID) DrawnBy(drawn [][]byte) bool {
	for _, last := range drawn {
		if len(last) == len(id) && ID(last).Series() == id.Series() {
			return id.Count() <= ID(last).Count()
		}
	}
	return false
}

// Verb is what an order asks for.
type Verb uint8

const (
	// Try asks for a hold, which takes all that either ending needs.
	Try Verb = 1 + iota
	// Confirm ends a hold whose deal has committed.
	Confirm
	// Cancel ends a hold whose deal has not. It may come before its try, or without one.
	Cancel
	// Instruct comes from the ledger's governance, and is about the outside end of the port itself, such as its gas. It is done
	// at once or rejected. No other is listed until it has been answered.
	Instruct
)

var verbNames = []string{Try: "try", Confirm: "confirm", Cancel: "cancel", Instruct: "instruct"}

// Valid reports whether this is one of the four verbs.
func (v Verb) Valid() bool { return Try <= v && v <= Instruct }

func (v Verb) String() string {
	if !v.Valid() {
		return fmt.Sprintf("verb %d", uint8(v))
	}
	return verbNames[v]
}

// Order is one thing for an outside system to do.
type Order struct {
	Verb Verb
	ID   ID
	// Terms are the bytes that the port's contract asked with. A confirm or a cancel repeats those of its try. If the port has no
	// contract of its own, they are a [Call] as JSON.
	Terms []byte
}
