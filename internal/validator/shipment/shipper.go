package shipment

import (
	"context"
	"crypto"
	"errors"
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
	longestPause = 5 * time.Second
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
	// Contracts names the versions that this binary has. It may be unable to execute the log that a binary with others has shipped.
	Contracts []string
	// Founding is the digest of a later ledger's own genesis, or nil.
	Founding []byte
	// Cold says that the archive reads its old history from the storage, where other shelves may have a part of it.
	Cold bool
	// Crowding is long while the machine is short of CPU.
	Crowding func() time.Duration
	// Found, which may be nil, is told of the last certificate that the validator's shelves had of its epoch before this run,
	// unchecked. That is nil if there was none, or if the archive has it.
	Found func(*wire.Certificate)
	// Saw, which may be nil, is told before that of the last certificate of each later epoch, and of those of other shelves. It is
	// told of what could be read even if the backup cannot answer.
	Saw func([]*wire.Certificate)
	// IsOtherEnd, which may be nil, reports whether a handover proves that the ledger has lost blocks, since it has ended that
	// epoch otherwise. Found is told of such a handover before anything else.
	IsOtherEnd func(*wire.Certificate) bool
	// Failed is told of each request that fails.
	Failed func()
	Log    *slog.Logger
}

// Shipper fills a shelf. Nothing waits for it: it is given each certified block, and reads the rest from the validator's disk.
//
// A backup is what a reader finds, so the shipper believes its own writes only until it next lists the shelf. The backup is whole
// while that has a checkpoint under the present keys, and a log that runs from there to the present without a gap. Whenever it is
// not whole, for whatever reason, the next checkpoint is shipped.
//
// One thread ships the log. The second ships history and checkpoints, which may take minutes, and reads them back.
// The third lists the shelf, and the fourth looks for what an earlier key still opens.
type Shipper struct {
	Config
	began   time.Time
	queue   queue
	covered atomic.Pointer[coverage]
	looked  atomic.Bool
	// own says that the shelf is known to be the ledger's own, and until then end is the block that is awaited (own.go). pressed
	// says that the archive cannot go on copying history without a shelf. Once begun is set, the shelf's Dir changes no more.
	own, pressed, begun atomic.Bool
	end                 atomic.Pointer[tip]

	exposures exposures

	// These belong to the second thread.
	history       history
	renewal       renewal
	renewalLogged rate.Sometimes
	proof         proof
	// tidied is the last survey whose spent objects were deleted, and spoilt is a checkpoint that has lost a part.
	tidied *Contents
	spoilt Point

	// labelling is held for a survey or a change of the label, and is taken before mu.
	labelling sync.Mutex
	// serial is that of the last label that it tried to write. rekeyedAt is where the ledger was when the key's file changed.
	serial    uint64
	rekeyedAt Point
	// proved is the number in the label of the shelf that own is about.
	proved uint64

	mu sync.Mutex
	// contents is the last survey, with the log and the labels since. It has no history, and is nil while the shelf is unknown.
	contents *Contents
	surveyAt time.Time
	surveys  pace
	// lately is the log that was shipped since the last survey began, which may therefore lack it.
	lately []Span
	// saved is the last checkpoint on the validator's own disk. sent is the last block that will not be shipped again, and reach
	// is that of the contents.
	saved, sent, reach Point
	// logged is the weight of the log since the newest checkpoint.
	logged int64
	// brokenAt is when the backup stopped being whole, or zero. wholeTo is the last block that it can bring back.
	brokenAt time.Time
	wholeTo  uint64
	// failures are those of the threads. The other troubles hold up no shipment.
	failures                                   [4]trouble
	unread, unproven, holed, unrenewed, untidy trouble
	exposed                                    exposure
	// keyUnread is a grave warning while the key's file cannot be used.
	keyUnread string
}

// New returns a shipper for a validator whose last checkpoint is at a point.
func New(config Config, saved Point) *Shipper {
	now := time.Now()
	config.Shelf.Storage = config.Shelf.Storage.WithSecondKey(config.Shelf.secondKeyFile())
	return &Shipper{
		Config: config, began: now, saved: saved, sent: saved, brokenAt: now, surveyAt: now.Add(surveyEvery),
		queue: queue{latest: Block{at: now}}, renewalLogged: rate.Sometimes{Interval: time.Minute},
		proof: proof{readAt: now.Add(roundsApart), rotten: map[Span]bool{}},
	}
}

// Add takes the next block, and does not wait. The payload must not change.
func (s *Shipper) Add(block Block) { s.queue.add(block) }

// Saved says that a checkpoint is on the validator's disk.
func (s *Shipper) Saved(at Point) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.saved = at
	s.judge()
}

// Run returns when the context ends. Storage that fails is tried again for ever.
func (s *Shipper) Run(ctx context.Context) error {
	var threads sync.WaitGroup
	threads.Go(func() { s.repeat(ctx, logEvery, &s.failures[0], s.shipLog) })
	threads.Go(func() {
		s.repeat(ctx, checkpointsEvery, &s.failures[1], func(ctx context.Context) error {
			s.proofread(ctx, time.Now())
			return s.shipTheRest(ctx)
		})
	})
	threads.Go(func() { s.repeat(ctx, checkpointsEvery, &s.failures[2], s.surveyIfDue) })
	threads.Go(func() { s.repeat(ctx, checkpointsEvery, &s.failures[3], s.findExposureIfDue) })
	threads.Wait()
	return nil
}

// ErrUnlisted means that every block has been shipped, and that there was no time to see whether storage still has them.
var ErrUnlisted = errors.New("it had no time to list its storage")

// Finish is called after Run, once the last block has been added. It fails unless the backup then reaches that block.
// It lists the shelf once more, if it has the time.
func (s *Shipper) Finish(ctx context.Context) error {
	for more := true; more; more = s.queue.waited() > 0 {
		if err := s.shipLog(ctx); err != nil {
			return err
		}
		if !s.own.Load() {
			return errors.New("it has yet to get the block with which its backup ends, so it has added nothing")
		}
	}
	unlisted := ErrUnlisted
	if deadline, ok := ctx.Deadline(); !ok || time.Until(deadline) > 2*s.surveys.usual() {
		if err := s.survey(ctx); err == nil {
			unlisted = nil
		} else if ctx.Err() == nil {
			return err
		}
	}
	if !s.isWhole() {
		if err := s.shipTheRest(ctx); err != nil {
			return err
		}
	}
	if !s.isWhole() {
		return errors.New("it has no checkpoint from which its log goes on")
	}
	return unlisted
}

func (s *Shipper) repeat(ctx context.Context, every time.Duration, failed *trouble, step func(context.Context) error) {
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
		s.note(failed, err)
	}
}

// shipLog returns when the queue has only blocks that have just come.
func (s *Shipper) shipLog(ctx context.Context) error {
	if err := s.prove(ctx); err != nil {
		return err
	}
	for s.own.Load() {
		span, shipment := s.queue.next()
		if shipment == nil {
			return nil
		}
		if there, ok := s.holderOf(span); ok {
			s.noteShipped(there, 0) // A restart has executed them again.
			continue
		}
		latest := s.queue.last()
		if err := s.shipTip(ctx, latest.point(), latest.Certificate); err != nil {
			return err
		}
		encoded, err := proto.Marshal(shipment)
		if err == nil {
			err = s.Shelf.putCompressed(ctx, span.name(logDir), encoded)
		}
		if err != nil {
			return err
		}
		s.noteShipped(span, max(len(encoded), objectBytes))
		if s.queue.waited() < logEvery {
			return nil
		}
	}
	return nil
}

// holderOf returns an object of the shelf's log that has the first block of a span.
func (s *Shipper) holderOf(span Span) (there Span, ok bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.contents != nil {
		if above, _ := slices.BinarySearchFunc(s.contents.Log, Span{span.Epoch, span.First + 1, 0}, Span.compare); above > 0 {
			there = s.contents.Log[above-1]
		}
	}
	return there, there.Epoch == span.Epoch && span.First < there.End
}

func (s *Shipper) noteShipped(span Span, weight int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.lately, s.sent, s.logged = append(s.lately, span), later(s.sent, span.last()), s.logged+int64(weight)
	if s.contents != nil {
		s.contents.Log = withSpan(s.contents.Log, span)
	}
	if s.reach.Height > 0 {
		s.reach = followed([]Span{span}, s.reach)
	}
	s.judge()
	s.queue.shipped(span)
}
