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
	Reaching     = "reaching the outside system"
	AskingLedger = "asking the ledger"
	Auditing     = "comparing the books"
)

// Monitor is told how a witness fares, on several goroutines.
type Monitor interface {
	// Tried takes the result of each try at one of those activities.
	Tried(activity string, err error)
	// Reported counts answers that the ledger has taken.
	Reported(answers int)
}

// repeatTroubleEvery is how often the log hears of one kind of trouble, however often that happens.
const repeatTroubleEvery = 10 * time.Second

// troubles keeps a witness's log short.
type troubles struct {
	log     *slog.Logger
	monitor Monitor
	mu      sync.Mutex
	said    map[string]time.Time
	failing map[string]bool
}

func newTroubles(log *slog.Logger, monitor Monitor) *troubles {
	return &troubles{log: cmp.Or(log, slog.Default()), monitor: monitor, said: map[string]time.Time{}, failing: map[string]bool{}}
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
	if t.monitor != nil && ctx.Err() == nil {
		t.monitor.Tried(activity, err)
	}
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
