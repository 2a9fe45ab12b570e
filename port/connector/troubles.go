package connector

import (
	"cmp"
	"context"
	"log/slog"
	"sync"
	"time"
)

// What a witness does all the time, and may fail at for a while.
const (
	reaching     = "reaching the outside system"
	askingLedger = "asking the ledger"
	auditing     = "comparing the books"
)

// repeatTroubleEvery is how often the log hears of one kind of trouble, however often that happens.
const repeatTroubleEvery = 10 * time.Second

// troubles keeps a witness's log short.
type troubles struct {
	log     *slog.Logger
	mu      sync.Mutex
	said    map[string]time.Time
	failing map[string]bool
}

func newTroubles(log *slog.Logger) *troubles {
	return &troubles{log: cmp.Or(log, slog.Default()), said: map[string]time.Time{}, failing: map[string]bool{}}
}

// mention logs one case of a kind of trouble.
func (t *troubles) mention(ctx context.Context, kind string, cause error) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if ctx.Err() == nil && time.Since(t.said[kind]) >= repeatTroubleEvery {
		t.said[kind] = time.Now()
		t.log.Warn(kind, "cause", cause)
	}
}

// note takes the result of an activity, and reports whether that has just begun to work again.
func (t *troubles) note(ctx context.Context, activity string, err error) (recovered bool) {
	if err != nil {
		t.mention(ctx, activity+" fails", err)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	recovered = t.failing[activity] && err == nil
	t.failing[activity] = err != nil
	if recovered {
		t.log.Info(activity + " works again")
	}
	return recovered
}
