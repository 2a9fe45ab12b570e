package mirror

import (
	"context"
	"errors"
	"fmt"
	"time"

	"harbourline.example/calltree/internal/pgsetup"
)

// errSilent ends a connection. The next goes to whichever server has taken over.
var errSilent = errors.New("the database has not answered")

// silenceLasts is how long a silence counts towards the limit.
const silenceLasts = 24 * time.Hour

// patience limits the wait for each statement. Some take long on large tables, so every recent silence doubles the limit.
type patience struct {
	silences int
	latest   time.Time
}

func (p patience) limit(now time.Time) time.Duration {
	if now.Sub(p.latest) > silenceLasts {
		return pgsetup.QueryTimeout
	}
	return pgsetup.QueryTimeout << p.silences
}

// after returns the patience that follows a silence.
func (p patience) after(now time.Time) patience {
	if now.Sub(p.latest) > silenceLasts+p.limit(p.latest) {
		return patience{1, now}
	}
	return patience{p.silences + 1, now}
}

// within asks the database something, and gives up at a limit.
func within(ctx context.Context, limit time.Duration, ask func(context.Context) error) error {
	limited, cancel := context.WithTimeout(ctx, limit)
	defer cancel()
	err := ask(limited)
	if err != nil && limited.Err() != nil && ctx.Err() == nil {
		return fmt.Errorf("%w for %v", errSilent, limit)
	}
	return err
}
