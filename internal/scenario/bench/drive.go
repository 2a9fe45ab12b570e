package bench

import (
	"context"
	"errors"
	"hash/crc32"
	"io"
	"os"
	"runtime/debug"
	"sync"
	"time"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

const (
	linesAhead    = 1 << 14               // read from the workload before they are due
	tick          = time.Millisecond      // lines that are due this close together are sent together
	followerStart = 10 * time.Millisecond // for each follower to connect, before the clock starts
	// gcPercent trades memory for processor time while the load runs, as any busy client may.
	gcPercent = 400
	// How long the network may take, once the faults are undone, beyond the longest patience and deadline.
	recoveryTime = 2 * time.Minute
)

// driver sends one run's lines when they are due, however the network is doing, and records what comes back.
type driver struct {
	network  *Network
	workload *workload.Workload
	options  Options
	start    time.Time
	recorder *recorder
	counts   counts
	pending  sync.WaitGroup // calls and reads that have no answer yet
	longest  time.Duration  // that any call may be retried and run
	usage    *Usage
	unrest   error // why the network did not come to rest

	clients   clients
	followers *followers
	following *Following
	statuses  Statuses
	steps     []Step
	terms     []Term
	hops      []Hop

	mu       sync.Mutex
	troubles []string
}

func (d *driver) trouble(err error) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if err != nil {
		d.troubles = append(d.troubles, err.Error())
	}
}

// ms is a moment as the history gives it, to the microsecond.
func (d *driver) ms(moment time.Time) float64 {
	return float64(moment.Sub(d.start).Microseconds()) / 1000
}

// nowMs is never zero, which in a history line means that there is no such time.
func (d *driver) nowMs() float64 { return max(d.ms(time.Now()), 0.001) }

func (d *driver) run(ctx context.Context, to io.Writer) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	if os.Getenv("GOGC") == "" {
		defer debug.SetGCPercent(debug.SetGCPercent(gcPercent))
	}
	lines := d.readAhead(ctx, cancel)
	d.clients = newClients(d.network, d.options.Clients)
	defer d.clients.close()
	if err := d.clients.connect(ctx, d.network); err != nil {
		return err
	}
	d.followers = d.startFollowers(ctx)
	if err := d.awaitStart(ctx); err != nil {
		return err
	}
	d.recorder = newRecorder(to)

	watching, stopWatching := context.WithCancel(ctx)
	var watchers sync.WaitGroup
	watchers.Go(func() { d.usage = d.network.measure(watching) })
	watchers.Go(func() { d.steps = d.watchClock(watching) })
	watchers.Go(func() { d.terms = d.watchLeaders(watching) })
	watchers.Go(func() { d.hops = d.measureHops(watching) })
	watchers.Go(func() { d.reportProgress(watching) })
	watchers.Go(func() { d.sampleHolds(watching) })
	watchers.Go(func() { d.profileMiddle(ctx) })

	faults := newFaults(ctx, d)
	latestMs := d.dispatch(ctx, lines, faults)
	faults.finish()
	d.unrest = d.awaitOutcomes(ctx)
	stopWatching()
	watchers.Wait()
	d.usage.LatestSendMs = latestMs
	d.usage.chargeLeaders(d.start, d.terms)
	following, err := d.followers.finish(ctx)
	d.following = following
	d.trouble(err)
	if d.unrest == nil {
		d.unrest = d.settle(ctx)
	}
	d.trouble(d.unrest)
	return errors.Join(context.Cause(ctx), d.recorder.close())
}

// readAhead keeps parsing and generating out of the way of the timing.
func (d *driver) readAhead(ctx context.Context, fail func(error)) <-chan *workload.Line {
	lines := make(chan *workload.Line, linesAhead)
	primed := make(chan struct{}) // A generator takes a moment before its first line.
	go func() {
		prime := sync.OnceFunc(func() { close(primed) })
		defer close(lines)
		defer prime()
		for line, err := range d.workload.Lines {
			if err != nil {
				fail(err)
				return
			}
			if !d.options.Share.has(line) {
				continue
			}
			select {
			case lines <- line:
				prime()
			case <-ctx.Done():
				return
			}
		}
	}()
	<-primed
	return lines
}

// has keeps all the lines of one id with one driver.
func (s Share) has(line *workload.Line) bool {
	return s.Of <= 1 || int(crc32.ChecksumIEEE([]byte(line.ID)))%s.Of == s.Index
}

func (d *driver) awaitStart(ctx context.Context) error {
	wait := time.Duration(len(d.followers.all)) * followerStart
	if !d.options.Start.IsZero() {
		wait = time.Until(d.options.Start)
		if wait < 0 {
			return errors.New("the start time passed before the driver was ready")
		}
	}
	d.start = time.Now().Add(wait)
	sleep(ctx, wait)
	return context.Cause(ctx)
}

func (d *driver) dispatch(ctx context.Context, lines <-chan *workload.Line, faults *faults) (latestMs float64) {
	for line := range lines {
		if wait := workload.Milliseconds(line.AtMs) - time.Since(d.start); wait > 0 && !sleep(ctx, max(wait, tick)) {
			break
		}
		if line.Kind != "" {
			faults.queue(line)
			continue
		}
		answer := &history.Line{ID: line.ID, AtMs: line.AtMs, SentMs: d.nowMs()}
		latestMs = max(latestMs, answer.SentMs-line.AtMs)
		d.pending.Add(1)
		d.counts.sent.Add(1)
		if line.Read != "" {
			d.read(line, answer)
		} else {
			d.call(line, answer)
			d.askStatuses(ctx, line)
		}
	}
	return latestMs
}

// awaitOutcomes gives up in the end by closing the clients, which answer what is left as unknown.
func (d *driver) awaitOutcomes(ctx context.Context) error {
	ctx, cancel := within(ctx, d.longest+recoveryTime, "waiting for the last outcomes")
	defer cancel()
	defer context.AfterFunc(ctx, d.network.Client.Close)()
	defer context.AfterFunc(ctx, d.clients.close)()
	d.pending.Wait()
	return context.Cause(ctx)
}

// settle takes the last sample of holds, when the network has come to rest or has failed to.
func (d *driver) settle(ctx context.Context) error {
	ctx, cancel := within(ctx, recoveryTime, "releasing every hold")
	defer cancel()
	for {
		atMs := d.nowMs()
		holds, err := d.network.atRest(ctx)
		d.recorder.record(&history.Line{AtMs: atMs, Holds: holds})
		if err == nil {
			return nil
		}
		if !sleep(ctx, sampleEvery) {
			return errors.Join(context.Cause(ctx), err)
		}
	}
}

func (d *driver) reportProgress(ctx context.Context) {
	for second, running := time.Second, d.options.Progress != nil; running; second += time.Second {
		running = sleep(ctx, second-time.Since(d.start))
		progress := d.counts.progress()
		progress.Elapsed, progress.Last = min(second, time.Since(d.start)), !running
		d.options.Progress(progress)
	}
}

// profileMiddle profiles the middle third of the run.
func (d *driver) profileMiddle(ctx context.Context) {
	third := workload.Milliseconds(d.workload.EndMs / 3)
	if d.options.Profiles != "" && sleep(ctx, third) {
		d.trouble(d.network.profile(ctx, d.options.Profiles, third))
	}
}
