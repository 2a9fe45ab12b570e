// Package numbered says how a numbered log lies among a contract's keys. Its entries are plain records, so they are read, listed,
// exported and hidden as any others are.
//
//	NAME/@log                    {"length":2}
//	NAME/@log/000000000000001    the first entry
//	NAME/@log/000000000000002    the second
package numbered

import (
	"fmt"
	"strconv"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	mark = "/@log"
	// EntryBytes is how much longer an entry's key is than its head's.
	EntryBytes = len("/") + digits
	digits     = 15

	// CutStep is the size of the range of numbers to which every log goes on at each cut of its ledger. No log has half as many
	// entries between two cuts.
	CutStep = 1_000_000_000_000
	// Longest leaves room in an entry's key for all the cuts that a ledger can have.
	Longest = 1e15 - (limits.Cuts+1)*CutStep

	// Event names the event, of no contract, that tells a call's signers the number of an entry.
	Event = "appended"
)

// Head returns the key that has a log's length.
func Head(name string) string { return name + mark }

// IsHead reports whether a key is one that Head returns.
func IsHead(key string) bool { return strings.HasSuffix(key, mark) }

// Entry returns the key of an entry.
func Entry(head string, number int64) string { return fmt.Sprintf("%s/%0*d", head, digits, number) }

// HeadOf returns the head of the log to which a key belongs.
func HeadOf(key string) (head string, found bool) {
	if strings.IndexByte(key, '@') < 0 {
		return "", false
	}
	name, _, found := strings.Cut(key+"/", mark+"/")
	return name + mark, found
}

const headBefore, headAfter = `{"length":`, `}`

// HeadValue returns the record at a head.
func HeadValue(length int64) []byte {
	return append(strconv.AppendInt([]byte(headBefore), length, 10), headAfter...)
}

// Length reads that record, which an empty log lacks.
func Length(head []byte) (length int64, ok bool) {
	compact := strings.Join(strings.Fields(string(head)), "") // A first state may have been written by hand.
	length, _ = strconv.ParseInt(strings.TrimSuffix(strings.TrimPrefix(compact, headBefore), headAfter), 10, 64)
	return length, head == nil || length >= 0 && string(HeadValue(length)) == compact
}
