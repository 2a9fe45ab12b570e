package bench

import (
	"context"
	"sync"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
)

// faults applies a run's faults without holding up its load. Those of one ledger's validators take effect in order, and
// so do those of the network; a slow one, such as a rotation, does not delay the other ledgers'.
type faults struct {
	ctx      context.Context
	driver   *driver
	lanes    map[string]chan *workload.Line
	applying sync.WaitGroup
}

func newFaults(ctx context.Context, d *driver) *faults {
	return &faults{ctx: ctx, driver: d, lanes: map[string]chan *workload.Line{}}
}

func (f *faults) queue(line *workload.Line) {
	if f.driver.network.devnet == nil { // Connect has let only the first layout pass.
		return
	}
	name := line.Ledger
	if fault.Kinds[line.Kind].Network {
		name = ""
	}
	if f.lanes[name] == nil {
		lane := make(chan *workload.Line, len(f.driver.workload.Faults))
		f.lanes[name] = lane
		f.applying.Go(func() {
			for line := range lane {
				f.apply(line)
			}
		})
	}
	f.lanes[name] <- line
}

func (f *faults) apply(line *workload.Line) {
	ctx, cancel := within(f.ctx, recoveryTime, line.String())
	defer cancel()
	d, record := f.driver, &history.Line{AtMs: line.AtMs, Fault: line.Fault}
	if err := d.network.devnet.Apply(ctx, line.Fault); err != nil {
		d.trouble(err)
	} else {
		record.DoneMs = d.nowMs()
	}
	d.recorder.record(record)
}

// finish waits for the faults that are queued, and then undoes them all.
func (f *faults) finish() {
	for _, lane := range f.lanes {
		close(lane)
	}
	f.applying.Wait()
	if len(f.lanes) > 0 && f.ctx.Err() == nil {
		f.driver.trouble(f.driver.network.devnet.Undo())
	}
}
