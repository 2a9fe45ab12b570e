package bench

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/history"
)

const recordEvery = 50 * time.Millisecond

// recorder writes history lines in the background, so that neither encoding nor the disk holds up the SDK's callbacks.
type recorder struct {
	mu      sync.Mutex
	waiting []*history.Line
	closing chan struct{}
	closed  chan error
}

func newRecorder(to io.Writer) *recorder {
	r := &recorder{closing: make(chan struct{}), closed: make(chan error)}
	go r.write(jsonl.NewWriter(to))
	return r
}

func (r *recorder) record(line *history.Line) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.waiting = append(r.waiting, line)
}

func (r *recorder) write(out *jsonl.Writer) {
	var lines []*history.Line
	for open := true; open; {
		select {
		case <-time.After(recordEvery):
		case <-r.closing:
			open = false
		}
		r.mu.Lock()
		lines, r.waiting = r.waiting, lines[:0]
		r.mu.Unlock()
		for _, line := range lines {
			out.Write(line)
		}
	}
	r.closed <- out.Flush()
}

func (r *recorder) close() error {
	close(r.closing)
	return <-r.closed
}

// counts are the calls and reads so far.
type counts struct{ sent, succeeded, rejected, refused, unknown atomic.Int64 }

func (c *counts) answered(outcome string) {
	switch outcome {
	case history.Committed, history.Read:
		c.succeeded.Add(1)
	case history.Rejected:
		c.rejected.Add(1)
	case history.Refused:
		c.refused.Add(1)
	default:
		c.unknown.Add(1)
	}
}

func (c *counts) progress() Progress {
	p := Progress{Succeeded: c.succeeded.Load(), Rejected: c.rejected.Load(), Refused: c.refused.Load()}
	p.InFlight = -p.Succeeded - p.Rejected - p.Refused - c.unknown.Load() + c.sent.Load()
	return p
}
