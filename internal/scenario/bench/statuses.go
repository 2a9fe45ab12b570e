package bench

import (
	"context"
	"fmt"
	"io"
	"sync"
	"time"

	"harbourline.example/calltree/internal/scenario/workload"
)

// statusWait is how long the answer to a status query is waited for.
const statusWait = time.Second

// Statuses counts the status queries that a run sent beside its deals.
type Statuses struct {
	mu       sync.Mutex
	Asked    int `json:"asked"`
	Answered int `json:"answered"`
}

func (s *Statuses) print(out io.Writer) {
	fmt.Fprintf(out, "Statuses    %d of %d queries were answered within %v\n", s.Answered, s.Asked, statusWait)
}

// askStatuses has a deal's submitter ask what has become of it, as a program does that polls too eagerly.
func (d *driver) askStatuses(ctx context.Context, line *workload.Line) {
	if _, method := workload.SplitRegion(line.Call); d.options.Statuses <= 0 || !workload.IsDeal(method) {
		return
	}
	submitter := d.network.Signer(line.Signers[0])
	for range d.options.Statuses {
		d.pending.Go(func() {
			ctx, cancel := context.WithTimeout(ctx, statusWait)
			defer cancel()
			_, err := d.clients.of(line).Status(ctx, submitter, workload.LedgerOf(line.Call), submitter.Name, line.ID)
			d.statuses.mu.Lock()
			defer d.statuses.mu.Unlock()
			d.statuses.Asked++
			if err == nil {
				d.statuses.Answered++
			}
		})
	}
}
