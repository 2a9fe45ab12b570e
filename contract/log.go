package contract

import (
	"iter"
	"strconv"

	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Log is the numbered log with this name, such as "declarations" or "invoices/NL". Any number of one root's undecided trees
// can append to it, and different roots take turns. The ledger numbers each entry when it applies that tree, from 1 and with no
// gap, and never changes it. After a cut of the ledger the numbers jump far ahead, so that none is given twice. Use Scan to go
// through the entries.
//
// A tree never sees its own entries or their numbers. Its signers are told each number in an event named "appended".
type Log[T any] string

// Appender is a Host that has numbered logs. Every ledger's Host is one.
type Appender interface {
	// Append adds an entry to a log if the tree commits.
	Append(log string, entry []byte)
}

// Append adds an entry if the tree commits.
func (l Log[T]) Append(ctx Context, entry T) {
	ctx.host.(Appender).Append(string(l), readable(ctx, string(l), entry))
}

// Len returns the number of the last entry. It waits for other trees' appends to be decided, and holds up new ones.
func (l Log[T]) Len(ctx Context) int64 {
	length, ok := numbered.Length(ctx.host.Get(numbered.Head(string(l)), Shared))
	if !ok {
		ctx.fail(Failed, reason.NotALog, string(l))
	}
	return length
}

// Get returns an entry. One that exists needs no lock. Otherwise it waits, and holds up others, as Len does.
func (l Log[T]) Get(ctx Context, number int64) (entry T, found bool) {
	return l.Entries().Get(ctx, entryKey(number))
}

// Scan yields the entries after a number, in order. It waits, and holds up others, as Len does.
func (l Log[T]) Scan(ctx Context, after int64) iter.Seq2[int64, T] {
	return func(yield func(int64, T) bool) {
		for key, entry := range l.Entries().Scan(ctx, "", entryKey(max(after, 0))) {
			if number, _ := strconv.ParseInt(key, 10, 64); !yield(number, entry) {
				return
			}
		}
	}
}

// Entries is the log's entries as records, for a rule such as [Records.ReadableBy]. Each key is a number of 15 digits.
func (l Log[T]) Entries() Records[T] { return Records[T](numbered.Head(string(l)) + "/") }

func entryKey(number int64) string { return numbered.Entry("", number)[len("/"):] }
