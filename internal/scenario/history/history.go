// Package history is the record of what a workload's client saw, and pairs that record with the workload again.
package history

import (
	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/testing/fault"
)

// The outcomes of a call or a read.
const (
	Committed = "committed"
	Rejected  = "rejected"
	Refused   = "refused"
	Unknown   = "unknown"
	Read      = "read"
)

// RoundingMs is how far two times that stand for one moment may differ, since a ledger's times are whole milliseconds.
const RoundingMs = 2

// Line is one line of a history: the answer to a call or a read, a fault, or a sample of holds. Times are
// milliseconds from the start of the run.
type Line struct {
	ID     string  `json:"id,omitzero"`
	AtMs   float64 `json:"at_ms"`
	SentMs float64 `json:"sent_ms,omitzero"`
	// LastSentMs is when the SDK last sent a call, if that is known to be later.
	LastSentMs float64 `json:"last_sent_ms,omitzero"`
	*Commit
	SavedMs  float64        `json:"saved_ms,omitzero"`
	DoneMs   float64        `json:"done_ms,omitzero"`
	Attempts int            `json:"attempts,omitzero"`
	Outcome  string         `json:"outcome,omitzero"`
	Value    jsontext.Value `json:"value,omitzero"`
	Code     string         `json:"code,omitzero"`
	Reason   string         `json:"reason,omitzero"`
	// Fault.Ledger is also the ledger that caused a rejection or a refusal.
	fault.Fault
	External bool            `json:"external,omitzero"`
	Holds    map[string]Held `json:"holds,omitzero"`
}

// Commit is what only the answer to a committed call has.
type Commit struct {
	StartedMs float64        `json:"started_ms"`
	DecidedMs float64        `json:"decided_ms"`
	AppliedMs float64        `json:"applied_ms"`
	Result    jsontext.Value `json:"result"`
}

// Held is what one ledger has not yet released.
type Held struct {
	Counts
	// Old counts those that are over two seconds old, by their tree's root ledger.
	Old map[string]Counts `json:"old"`
}

// Counts counts holds, one for each tree and key.
type Counts struct {
	Locks        int `json:"locks"`
	Inserts      int `json:"inserts"`
	Reservations int `json:"reservations"`
}

// Plus adds two counts.
func (c Counts) Plus(other Counts) Counts {
	return Counts{c.Locks + other.Locks, c.Inserts + other.Inserts, c.Reservations + other.Reservations}
}

// Released reports whether a sample has all of this many ledgers, and none of them holds anything.
func Released(sample map[string]Held, ledgers int) bool {
	for _, held := range sample {
		if held.Counts != (Counts{}) {
			return false
		}
	}
	return len(sample) >= ledgers
}
