package contract

import (
	"iter"
	"math"

	"harbourline.example/calltree/contract/internal/fault"
	"harbourline.example/calltree/internal/protocol/reason"
)

// Records is the records of one type whose keys begin with this prefix, such as "cargo/". They are stored as JSON. A
// stored field that T lacks is ignored, and a field that a stored record lacks is zero.
type Records[T any] string

// Get reads a record under a shared lock, so that neither it nor its absence changes until the tree is decided.
func (r Records[T]) Get(ctx Context, key string) (record T, found bool) {
	return r.get(ctx, key, Shared)
}

// GetForUpdate reads a record that the method will write, taking the exclusive lock at once.
func (r Records[T]) GetForUpdate(ctx Context, key string) (record T, found bool) {
	return r.get(ctx, key, ForUpdate)
}

// Peek reads the committed value without a lock, like a quote. It never waits and holds up no writer, but the record
// may change before the tree commits.
func (r Records[T]) Peek(ctx Context, key string) (record T, found bool) {
	return r.get(ctx, key, Unlocked)
}

// Put writes a record under an exclusive lock. It rejects the call as failed if Get could not read the record again. If the
// method has read the record as a T, the stored fields that T lacks are kept. To drop those, Delete it first.
func (r Records[T]) Put(ctx Context, key string, record T) {
	key = ctx.changing(string(r) + key)
	ctx.host.Put(key, withUnknownFields(ctx, key, record))
}

// Insert writes a new record, and rejects the call as invalid if the key is taken.
func (r Records[T]) Insert(ctx Context, key string, record T) {
	key = ctx.changing(string(r) + key)
	if ctx.host.Get(key, ForUpdate) != nil {
		ctx.fail(Invalid, reason.KeyTaken, key)
	}
	ctx.host.Put(key, readable(ctx, key, record))
}

// Delete removes a record under an exclusive lock.
func (r Records[T]) Delete(ctx Context, key string) { ctx.host.Delete(ctx.changing(string(r) + key)) }

// Scan yields, in key order, the records whose keys begin with prefix and sort after the key after, if that is not empty.
// It takes a shared lock on the whole prefix, so that no other tree adds, changes or deletes one of them. Each record is
// shown as it is when the loop reaches it, so the loop meets what it has itself written further on.
func (r Records[T]) Scan(ctx Context, prefix, after string) iter.Seq2[string, T] {
	return r.scan(ctx, prefix, after, firstScanPiece, math.MaxInt)
}

// ScanUpTo is Scan for no more than limit records. It reads no others.
func (r Records[T]) ScanUpTo(ctx Context, prefix, after string, limit int) iter.Seq2[string, T] {
	return r.scan(ctx, prefix, after, scanPage, limit)
}

func (r Records[T]) scan(ctx Context, prefix, after string, firstPiece, limit int) iter.Seq2[string, T] {
	return func(yield func(string, T) bool) {
		s := newScan(ctx, string(r), prefix, after, firstPiece, limit)
		ctx.run.scans = append(ctx.run.scans, s)
		defer ctx.run.scans.close(s)
		for entry, ok := s.next(); ok; entry, ok = s.next() {
			if !yield(entry.Key[len(r):], stored[T](ctx, entry.Key, entry.Value)) {
				return
			}
		}
	}
}

func (r Records[T]) get(ctx Context, key string, lock Lock) (record T, found bool) {
	key = string(r) + key
	encoded := ctx.host.Get(key, lock)
	if encoded == nil {
		return record, false
	}
	return stored[T](ctx, key, encoded), true
}

func stored[T any](ctx Context, key string, encoded []byte) T {
	var skipped bool
	record, err := decodeNoting[T](ctx.host, encoded, fromStore, &skipped)
	if skipped {
		notePartial[T](ctx, key)
	}
	if err != nil {
		// The details stay out of the reason, since the call's signers may not be allowed to read the record.
		fault.Tell(ctx.host, fault.At(key, err).Error())
		ctx.fail(Failed, reason.MistypedRecord, key)
	}
	return record
}
