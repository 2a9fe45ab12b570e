// Package bench runs a workload through the public SDK, on a devnet of its own or on a network that is running, records
// what it sees, and audits that record.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"time"

	"harbourline.example/calltree/internal/scenario/workload"
)

// Options say what to do with a run.
type Options struct {
	// History and State name files to keep. Without a name, the file is temporary.
	History, State string
	// Profiles names a folder for CPU and heap profiles of the driver and of a devnet's validators.
	Profiles string
	// Share, if set, is this driver's part of the workload, and leaves the audit to Review.
	Share Share
	// Start is the moment from which the workload's times count: as soon as possible, by default.
	Start time.Time
	// SlackMs is how far the validators' clocks may be from the driver's.
	SlackMs float64
	// Clients is how many send the institutions' calls. Zero is one for each institution.
	Clients int
	// Followers is how many programs of each institution follow its history during the run.
	Followers int
	// Statuses is how many status queries are sent for each deal.
	Statuses int
	// Progress, if not nil, is called about once a second while the load runs.
	Progress func(Progress)
}

// Share is the Index-th of Of parts, counted from 0. The zero Share is the whole.
type Share struct{ Index, Of int }

// Progress counts a run's calls and reads so far.
type Progress struct {
	Elapsed                                time.Duration
	Succeeded, Rejected, Refused, InFlight int64
	// Last is set once, when every call and read has been answered.
	Last bool
}

// Run runs a workload on a network that Start or Connect gave for it. The report may show violations; an error
// means that the run could not be made or judged.
func Run(ctx context.Context, network *Network, w *workload.Workload, options Options) (*Report, error) {
	scratch, err := os.MkdirTemp("", "calltree-bench-")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	record := Record{
		Histories: []string{cmp.Or(options.History, filepath.Join(scratch, "history.jsonl"))},
		State:     cmp.Or(options.State, filepath.Join(scratch, "state.jsonl")),
		SlackMs:   options.SlackMs,
	}
	d := &driver{network: network, workload: w, options: options}
	if err := writeFile(record.Histories[0], func(history io.Writer) error { return d.run(ctx, history) }); err != nil {
		return nil, err
	}
	if options.Share.Of > 0 {
		return d.complete(&Report{Seed: w.Seed}), nil
	}
	if d.unrest != nil {
		record.State = ""
	} else if err := network.Export(ctx, record.State); err != nil {
		d.trouble(err)
		record.State = ""
	}
	d.trouble(network.crashes())
	report, err := Review(ctx, w, record)
	if err != nil {
		return nil, err
	}
	return d.complete(report), nil
}

// complete adds to a report what only the driver knows.
func (d *driver) complete(r *Report) *Report {
	r.Usage, r.Following, r.Limits, r.ClockSteps, r.Troubles = d.usage, d.following, d.network.limits, d.steps, d.troubles
	r.Leaders, r.Hops = d.terms, d.hops
	if d.options.Statuses > 0 {
		r.Statuses = &d.statuses
	}
	return r
}

func writeFile(path string, write func(io.Writer) error) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

// sleep reports false if the context ended first.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-ctx.Done():
		return false
	}
}

// within gives a step a time limit, and names the step if it passes.
func within(ctx context.Context, limit time.Duration, what string) (context.Context, context.CancelFunc) {
	return context.WithTimeoutCause(ctx, limit, fmt.Errorf("%s took over %v", what, limit))
}
