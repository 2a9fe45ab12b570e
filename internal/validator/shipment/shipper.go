package shipment

import (
	"context"
	"crypto"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

const (
	// A kill loses about logEvery of the backup, if storage keeps up.
	logEvery, checkpointsEvery = 200 * time.Millisecond, time.Second
	// A failure is followed by a pause, which doubles up to this.
	longestPause    = 5 * time.Second
	requestPatience = time.Minute
	// lateAfter is how far behind the backup may be, or how long storage may fail, before that is reported.
	lateAfter = 10 * time.Second
	// objectBytes is what an object of the log counts for at least, since each takes a request to read.
	objectBytes = 32 << 10
)

// Config sets up a Shipper.
type Config struct {
	Shelf   Shelf
	Key     crypto.Signer
	Store   *store.Store
	Archive *archive.Archive
	// Handovers returns those that the ledger has had so far. Entitled reports whether a checkpoint of this validator's would be
	// believed, which one of a newcomer would not.
	Handovers func() []*wire.Certificate
	Entitled  func() bool
	// Crowding is long while the machine is short of CPU.
	Crowding func() time.Duration
	// Failed is told of each request that fails.
	Failed func()
	Log    *slog.Logger
}

// Shipper fills a shelf. Nothing waits for it: it is given each certified block, and reads the rest from the validator's disk.
//
// One thread ships the log. Another ships history and checkpoints, which may take minutes. The backup is whole while the log runs
// without a gap from the newest checkpoint to the present.
type Shipper struct {
	Config
	queue   queue
	covered atomic.Pointer[coverage]

	mu sync.Mutex
	// contents is nil until the shelf has been listed. Its history and its parts belong to the second thread.
	contents *Contents
	// saved is the last checkpoint on the validator's own disk, and began is the one from which it started.
	saved, began Point
	// run is the end of the log, as far back as it has no gap and one epoch. logged is its weight since the newest checkpoint.
	run    Span
	logged int64
	// brokenAt is when the backup stopped being whole, or zero. wholeTo is the last block that it could then bring back.
	brokenAt time.Time
	wholeTo  uint64
	failures [2]failure
}

type failure struct {
	err   error
	since time.Time
}

// New returns a shipper for a validator whose last checkpoint is at a point.
func New(config Config, saved Point) *Shipper {
	return &Shipper{Config: config, saved: saved, began: saved, brokenAt: time.Now()}
}

// Add takes the next block, and does not wait. The payload must not change.
func (s *Shipper) Add(block Block) { s.queue.add(block) }

// Saved says that a checkpoint is on the validator's disk.
func (s *Shipper) Saved(at Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = at
	if s.contents != nil {
		s.judge()
	}
}

// Run returns when the context ends. Storage that fails is tried again for ever.
func (s *Shipper) Run(ctx context.Context) error {
	var threads sync.WaitGroup
	threads.Go(func() { s.repeat(ctx, logEvery, &s.failures[0], s.shipLog) })
	threads.Go(func() { s.repeat(ctx, checkpointsEvery, &s.failures[1], s.shipTheRest) })
	threads.Wait()
	return nil
}

// Finish is called after Run, once the last block has been added. It fails unless the backup then reaches that block.
func (s *Shipper) Finish(ctx context.Context) error {
	for more := true; more; more = s.queue.waited() > 0 {
		if err := s.shipLog(ctx); err != nil {
			return err
		}
	}
	if !s.isWhole() {
		if err := s.shipTheRest(ctx); err != nil {
			return err
		}
	}
	if !s.isWhole() && s.Entitled() {
		return errors.New("it has no checkpoint from which its log goes on")
	}
	return nil
}

func (s *Shipper) repeat(ctx context.Context, every time.Duration, failed *failure, step func(context.Context) error) {
	logged := rate.Sometimes{Interval: time.Minute}
	for pause := every; ; {
		select {
		case <-ctx.Done():
			return
		case <-time.After(pause):
		}
		err := step(ctx)
		if ctx.Err() != nil {
			return
		}
		pause = min(2*pause, longestPause)
		if err == nil {
			pause = every
		} else {
			s.Failed()
			logged.Do(func() { s.Log.Warn("cannot ship its backup", "error", err) })
		}
		s.mu.Lock()
		if failed.err == nil {
			failed.since = time.Now()
		}
		failed.err = err
		s.mu.Unlock()
	}
}

// shipLog returns when the queue has only blocks that have just come.
func (s *Shipper) shipLog(ctx context.Context) error {
	if err := s.survey(ctx); err != nil {
		return err
	}
	for {
		span, shipment := s.queue.next()
		if shipment == nil {
			return nil
		}
		if run := s.run; span.Epoch == run.Epoch && run.First <= span.First && span.First < run.End {
			s.queue.shipped(run) // A restart has executed them again.
			continue
		}
		encoded, err := proto.Marshal(shipment)
		if err == nil {
			err = s.Shelf.putCompressed(ctx, span.name(logDir), encoded)
		}
		if err != nil {
			return err
		}
		s.noteShipped(span, len(encoded))
		s.queue.shipped(span)
		if s.queue.waited() < logEvery {
			return nil
		}
	}
}

// survey lists the shelf, the first time.
func (s *Shipper) survey(ctx context.Context) error {
	if s.contents != nil {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, requestPatience)
	defer cancel()
	contents, err := s.Shelf.List(ctx)
	if err != nil {
		return err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.contents = contents
	for _, span := range contents.Log {
		s.extend(span, 0)
	}
	if s.began.Compare(Point{s.run.Epoch, s.run.End}) >= 0 { // The blocks between will never be added.
		s.run = Span{s.began.Epoch, s.began.Height + 1, s.began.Height + 1}
	}
	s.judge()
	return nil
}

func (s *Shipper) noteShipped(span Span, bytes int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.contents.Log = append(s.contents.Log, span)
	s.extend(span, bytes)
	s.judge()
}

func (s *Shipper) extend(span Span, bytes int) {
	if span.Epoch != s.run.Epoch || span.First > s.run.End || span.End < s.run.First || s.run.End == 0 {
		s.run = span
	}
	s.run.First, s.run.End = min(s.run.First, span.First), max(s.run.End, span.End)
	if span.End > s.newest().Height {
		s.logged += int64(max(bytes, objectBytes))
	}
}

func (s *Shipper) newest() Point {
	if len(s.contents.Checkpoints) == 0 {
		return Point{}
	}
	return slices.MaxFunc(s.contents.Checkpoints, Point.Compare)
}

// leadsOn reports whether the log goes on from a checkpoint without a gap.
func (s *Shipper) leadsOn(from Point) bool {
	return from.Height > 0 && (from.Epoch > s.run.Epoch || from.Epoch == s.run.Epoch && from.Height+1 >= s.run.First)
}

func (s *Shipper) judge() {
	switch newest := s.newest(); {
	case s.leadsOn(newest) && newest.Epoch >= s.saved.Epoch:
		s.brokenAt, s.wholeTo = time.Time{}, newest.Height
		if newest.Epoch == s.run.Epoch {
			s.wholeTo = max(newest.Height+1, s.run.End) - 1
		}
	case s.brokenAt.IsZero():
		s.brokenAt = time.Now()
	}
}

func (s *Shipper) isWhole() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.brokenAt.IsZero()
}

// Status is how a backup stands.
type Status struct {
	// Height is the last block that it can bring back, and Behind is for how long it has lacked a later one.
	Height uint64
	Behind time.Duration
	// Warning is empty while all is well. Anyone may read it, so it does not say where the storage is.
	Warning string
}

// Status does not wait for storage.
func (s *Shipper) Status() Status {
	entitled := s.Entitled()
	s.mu.Lock()
	defer s.mu.Unlock()
	status := Status{Height: s.wholeTo, Behind: s.queue.waited()}
	if !s.brokenAt.IsZero() && entitled {
		status.Behind = max(status.Behind, time.Since(s.brokenAt))
	}
	for _, failed := range s.failures {
		if failed.err != nil && time.Since(failed.since) > lateAfter/2 {
			status.Warning = fmt.Sprintf("its backup fails, and ends at block %d: its log says why", status.Height)
			return status
		}
	}
	if status.Behind > lateAfter {
		status.Warning = fmt.Sprintf("its backup is %v behind, at block %d: its storage is slow, or is being sent a large checkpoint",
			status.Behind.Round(time.Second), status.Height)
	}
	return status
}
