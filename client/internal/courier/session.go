package courier

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/client/internal/dial"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// unreadUpdates bounds what a validator can pile up ahead of the loop.
const unreadUpdates = 8

// requestBytes is small enough that a validator hears from the client often, even on a slow link.
const requestBytes = 64 << 10

var errRetiredKeys = errors.New("it answers with the keys of an epoch that has ended")

type stream = connect.BidiStreamForClient[wire.SubmitRequest, wire.Update]

// session is a stream to one validator, with a goroutine for each direction.
type session struct {
	seat      int
	validator *wire.Validator
	conn      *dial.Line
	hangUp    context.CancelFunc

	// These belong to the loop.
	pending         []*Errand
	owed            int // errands that it holds
	quiet           int // sweeps since it spoke
	greeted, silent bool
	allows          bool     // it has stated an allowance
	leads           bool     // by its own last word
	scout           *session // the first other to speak since it was doubted
	// neededAt is when it was last given an errand or asked who leads, while it was not the one in use.
	neededAt time.Time
	link

	wake     chan struct{}
	mu       sync.Mutex
	unsent   []*Errand
	backlogs []*wire.Backlog
	asking   bool // who leads, which an empty request does
	stuck    int  // sweeps since the writer last took any
}

// clogged counts a sweep, and reports whether the validator has long read nothing. It may still be sending heartbeats.
func (s *session) clogged() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.unsent) > 0 {
		s.stuck++
	}
	return s.stuck > deadSweeps
}

func (c *Courier) open(seat int) *session {
	ctx, hangUp := context.WithCancel(c.ctx)
	s := &session{seat: seat, validator: c.seats.set.Validators[seat], hangUp: hangUp, wake: make(chan struct{}, 1)}
	first := &wire.SubmitRequest{
		Epoch: c.seats.set.Epoch, Cuts: c.Trust.LatestCut(c.Ledger), Cut: c.Trust.CutDigest(c.Ledger),
		SharedPaths: true, Acknowledgements: true, Allowances: true, SlowHeartbeats: true,
	}
	conn := dial.LineTo(s.validator)
	s.conn, s.received = conn, conn.Received
	go func() {
		defer conn.Close()
		stream := conn.OpenSession(ctx)
		// The certificate is shown while the greeting is on its way, and no errand is sent until that has been read.
		var writer sync.WaitGroup
		_ = stream.Send(first) // The reader gets the better account of an error.
		writer.Go(func() { s.write(ctx, stream, first) })
		var err error
		if conn.Received.Load() > 0 { // Otherwise the validator could not be reached, and its session says why.
			err = c.Show(ctx, conn)
		}
		if err == nil {
			err = c.read(ctx, s, stream)
		}
		hangUp()
		writer.Wait()
		_ = stream.CloseResponse() // The stream has already failed.
		c.Loop.Rush(func(now time.Time) { c.fail(now, s, err) })
	}()
	return s
}

func (s *session) flush() {
	if len(s.pending) == 0 {
		return
	}
	// A validator that has room for only some takes the first, so the oldest go first.
	slices.SortFunc(s.pending, func(a, b *Errand) int { return cmp.Compare(a.item.Tag, b.item.Tag) })
	s.mu.Lock()
	for _, e := range s.pending {
		if e.holder == s {
			s.unsent, e.sent = append(s.unsent, e), e.sent|1<<s.seat
			e.queuedAt.Store(s)
			e.sends++
		}
	}
	s.mu.Unlock()
	clear(s.pending)
	s.pending = s.pending[:0]
	s.rouse()
}

// ask has the validator say who leads.
func (s *session) ask() {
	s.mu.Lock()
	s.asking = true
	s.mu.Unlock()
	s.rouse()
}

func (s *session) rouse() {
	select {
	case s.wake <- struct{}{}:
	default:
	}
}

// write leaves errors to the reader. It fills the request that opened the session again and again.
func (s *session) write(ctx context.Context, stream *stream, next *wire.SubmitRequest) {
	defer func() { _ = stream.CloseRequest() }()
	for sent := true; sent; sent = stream.Send(next) == nil {
		var due bool
		for next.Items, due = s.take(); !due; next.Items, due = s.take() {
			select {
			case <-s.wake:
			case <-ctx.Done():
				return
			}
		}
		s.mu.Lock()
		next.Backlogs, s.backlogs = s.backlogs, nil
		s.mu.Unlock()
	}
}

func (s *session) take() (items []*wire.Item, due bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	n := 0
	for size := 0; n < len(s.unsent) && len(items) < limits.APIItems && size < requestBytes; n++ {
		if e := s.unsent[n]; e.queuedAt.CompareAndSwap(s, nil) {
			items, size = append(items, e.item), size+e.item.SizeVT()
		}
	}
	clear(s.unsent[:n])
	due = len(items) > 0 || s.asking
	s.stuck, s.asking = 0, false
	s.unsent = s.unsent[n:]
	if len(s.unsent) == 0 {
		s.unsent = nil
	}
	return items, due
}

func (c *Courier) read(ctx context.Context, s *session, stream *stream) error {
	unread := make(chan struct{}, unreadUpdates)
	sent := &participants{waits: map[string][]wait{}}
	for {
		update, err := stream.Receive()
		if err != nil {
			return err
		}
		statements, err := c.openExcerpts(update.Excerpts)
		if err != nil {
			return err
		}
		c.seen.noteAll(statements)
		select {
		case unread <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		c.Loop.Rush(func(now time.Time) {
			<-unread
			c.heard(now, s, update, statements)
		})
		c.passOn(sent, update, statements)
	}
}

func (c *Courier) openExcerpts(excerpts []*wire.Excerpt) ([]receipt.Statement, error) {
	oldest := c.Trust.Validators(c.Ledger).Epoch
	statements, err := c.Trust.OpenAll(c.Ledger, excerpts)
	if err != nil || len(statements) == 0 {
		return nil, err
	}
	for _, statement := range statements {
		epoch := statement.Header().Epoch
		if epoch < oldest {
			return nil, errRetiredKeys
		}
		oldest = epoch
	}
	if oldest < c.Trust.Validators(c.Ledger).Epoch {
		return nil, errRetiredKeys
	}
	return statements, nil
}
