package order

import (
	"encoding/hex"
	"log/slog"
	"sync/atomic"
	"time"
)

// Unreadable logs the messages of peers that cannot be decoded, in one line every ten seconds at most. It is safe for
// concurrent use.
type Unreadable struct {
	dropped atomic.Uint64
	// quietUntil is in seconds of Unix time.
	quietUntil atomic.Int64
}

// Note counts a message that has been dropped.
func (u *Unreadable) Note(log *slog.Logger, from NodeKey, cause error) {
	const quietSeconds = 10
	dropped, now, until := u.dropped.Add(1), time.Now().Unix(), u.quietUntil.Load()
	if now >= until && u.quietUntil.CompareAndSwap(until, now+quietSeconds) {
		log.Warn("dropped a message that it cannot read: its sender is faulty, or runs a later release",
			"node_key", hex.EncodeToString(from[:]), "error", cause, "dropped_so_far", dropped)
	}
}
