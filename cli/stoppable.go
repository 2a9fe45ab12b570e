package cli

import (
	"context"
	"io"
	"time"
)

// stopGrace is how long work may take to clear up, once its command has been told to stop.
const stopGrace = 2 * time.Second

// untilStopped waits for some work, but only a moment longer than a context lasts. Nothing can interrupt a write to a stalled
// pipe, device or mount, so that is left to end with the process, which also frees its locks.
func untilStopped[T any](ctx context.Context, work func() (T, error)) (none T, err error) {
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = work()
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
	}
	select {
	case err := <-done:
		return result, err
	case <-time.After(stopGrace):
		return none, context.Cause(ctx)
	}
}

// stoppableWriter fails once a context has ended.
type stoppableWriter struct {
	ctx context.Context
	to  io.Writer
}

func (w stoppableWriter) Write(data []byte) (int, error) {
	if err := context.Cause(w.ctx); err != nil {
		return 0, err
	}
	return w.to.Write(data)
}
