package connector

import (
	"context"
	"sync"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/port"
)

// reportsAtOnce leaves room for listings, and for a second copy of the witness, within what a block takes from one witness.
const reportsAtOnce = 4

// outbox has the answers that have not been sent. It cannot outgrow the open orders by much, since a ledger that takes no
// reports lists nothing either.
type outbox struct {
	mu      sync.Mutex
	answers []port.Answer
	filled  signal
}

func newOutbox() *outbox { return &outbox{filled: newSignal()} }

func (o *outbox) add(answers []port.Answer) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.answers = append(o.answers, answers...)
	o.filled.raise()
}

// await takes all the answers, once there are any. It returns none if the context ends first.
func (o *outbox) await(ctx context.Context) (answers []port.Answer) {
	for len(answers) == 0 {
		select {
		case <-o.filled:
		case <-ctx.Done():
			return nil
		}
		o.mu.Lock()
		answers, o.answers = o.answers, nil
		o.mu.Unlock()
	}
	return answers
}

// report sends answers as soon as they come, without waiting for the ledger to take the ones before.
func (r *run) report(ctx context.Context) {
	for reporters := make(slots, reportsAtOnce); reporters.take(ctx); {
		answers := r.outbox.await(ctx)
		r.tasks.Go(func() {
			defer reporters.free()
			r.exchange(ctx, client.PortReport{Answers: answers})
		})
	}
}
