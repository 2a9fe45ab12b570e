package api

import (
	"bytes"
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

const (
	// updateBytes is the size past which an update is closed and another begun.
	updateBytes     = 1 << 20
	declineOverhead = 64
	// strangerLife is how long a session lasts without a request that a member has signed.
	strangerLife = 10 * time.Second
	// beatsPerSecond is shared among the sessions, so a crowd of them has slower heartbeats.
	beatsPerSecond = 4000
)

var errEnded = errors.New("the session has ended")

// session is one client's items and their answers.
type session struct {
	visitor *visitor
	wake    chan struct{}
	trusted atomic.Bool
	// drained is set once the client has closed its side, and all that it sent has been admitted.
	drained      atomic.Bool
	untilApplied bool
	// heeds is set if the client keeps to its allowances.
	heeds atomic.Bool
	// taken is the last request that was admitted, until the client has been told of it.
	taken atomic.Pointer[taken]

	// The watchers' lock guards the rest. The epoch is the newest that the client knows, or will once it has read everything.
	epoch                         uint64
	sharedPaths, acknowledgements bool
	watches                       map[*watch]struct{}
	parts                         map[string]*part
	unread                        []unread
	// charged is how many unread bytes the gate knows of, and queued how many there are.
	charged, queued int
	err             error
	// beat is how long the client has been told that it may hear nothing. It grows only if the client takes slowBeats.
	beat      time.Duration
	slowBeats bool
}

type taken struct {
	tag uint64
	at  time.Time
}

type unread struct {
	*wire.Update
	size int
}

func (sn *session) owes() bool { return len(sn.watches) > 0 || len(sn.unread) > 0 }

// charge tells the gate what the session has unread.
func (sn *session) charge() {
	if sn.queued != sn.charged {
		sn.visitor.hold(unreadBytes, sn.queued-sn.charged)
		sn.charged = sn.queued
	}
}

func (sn *session) signal() {
	sn.charge()
	sn.rouse()
}

func (sn *session) rouse() {
	select {
	case sn.wake <- struct{}{}:
	default:
	}
}

// room returns the update to which something of a size is to be added.
func (sn *session) room(size int) *wire.Update {
	if n := len(sn.unread); n == 0 || sn.unread[n-1].size >= updateBytes {
		sn.unread = append(sn.unread, unread{Update: new(wire.Update)})
	}
	sn.grow(size)
	return sn.unread[len(sn.unread)-1].Update
}

func (sn *session) grow(size int) {
	sn.unread[len(sn.unread)-1].size += size
	sn.queued += size
}

// show adds some leaves of a block, in the block's order. It begins another excerpt whenever it begins another update.
func (sn *session) show(result *ledger.Result, certificate *wire.Certificate, leaves []int) {
	pathBytes := result.Tree.Depth() * sha256.Size
	for len(leaves) > 0 {
		update := sn.room(0)
		var entries []*wire.Proof
		for size := sn.unread[len(sn.unread)-1].size; len(leaves) > 0 && size < updateBytes; leaves = leaves[1:] {
			leaf := result.Leaves[leaves[0]]
			entries = append(entries, &wire.Proof{Leaf: leaf.Bytes, Salt: leaf.Salt, Index: uint32(leaves[0])})
			size += len(leaf.Bytes) + len(leaf.Salt) + pathBytes
		}
		excerpt := &wire.Excerpt{Handovers: handovers(result.View, sn.epoch, result.Header.Epoch), Certificate: certificate}
		prove(excerpt, result.Tree, entries, sn.sharedPaths)
		update.Excerpts = append(update.Excerpts, excerpt)
		sn.epoch += uint64(len(excerpt.Handovers))
		sn.grow(excerpt.SizeVT())
	}
}

// Submit implements the service.
func (s *Server) Submit(ctx context.Context, req *connect.Request[wire.SubmitRequest]) (*connect.Response[wire.Update], error) {
	sn := s.watchers.open(visitorOf(ctx), req.Msg)
	defer s.watchers.close(sn, errEnded)
	if err := s.admit(sn, req.Msg); err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(ctx, cmp.Or(waitFor(req.Msg.WaitMs), limits.APIWait))
	defer cancel()
	reply := new(wire.Update)
	size := 0
	defer func() { sn.visitor.hold(unreadBytes, -size) }()
	for size < limits.APIReplyBytes/2 && ctx.Err() == nil {
		update, owed, err := s.watchers.next(sn)
		if err != nil {
			return nil, err
		}
		reply.Excerpts = append(reply.Excerpts, update.GetExcerpts()...)
		reply.Declines = append(reply.Declines, update.GetDeclines()...)
		added := proto.Size(update)
		sn.visitor.hold(unreadBytes, added)
		size += added
		if !owed {
			break
		}
		if update == nil {
			select {
			case <-sn.wake:
			case <-ctx.Done():
			}
		}
	}
	reply.Leader = s.config.Backend.Health().GetLeader()
	return connect.NewResponse(reply), nil
}

type stream = connect.BidiStream[wire.SubmitRequest, wire.Update]

// Session implements the service. Once the client has closed its side, it ends when it owes nothing more.
func (s *Server) Session(ctx context.Context, stream *stream) error {
	sn := s.watchers.open(visitorOf(ctx), &wire.SubmitRequest{UntilApplied: true})
	defer s.watchers.close(sn, errEnded)
	stranger := time.AfterFunc(strangerLife, func() {
		if !sn.trusted.Load() {
			s.watchers.close(sn, connect.NewError(connect.CodeUnauthenticated, errors.New("no member has used this session")))
		}
	})
	defer stranger.Stop()
	// Returning from the handler closes the request's body, which ends the reader.
	go func() {
		if err := s.read(sn, stream); errors.Is(err, io.EOF) {
			s.drain(ctx, sn)
		} else {
			s.watchers.close(sn, err)
		}
	}()
	return s.write(ctx, sn, stream)
}

// drain gives a session whose client can send nothing again as long to be answered as Submit has.
func (s *Server) drain(ctx context.Context, sn *session) {
	sn.drained.Store(true)
	sn.rouse()
	select {
	case <-ctx.Done():
	case <-time.After(limits.APIWait):
		late := errors.New("some items have no answer yet, and may still run: send them again to find out")
		s.watchers.close(sn, connect.NewError(connect.CodeDeadlineExceeded, late))
	}
}

func (s *Server) read(sn *session, stream *stream) error {
	for first := true; ; first = false {
		batch, err := stream.Receive()
		if err != nil {
			return err
		}
		if first || len(batch.Items) == 0 {
			if _, err := s.readyFor(batch); err != nil {
				return err
			}
			s.watchers.greet(sn, batch, first)
		}
		if err := s.admit(sn, batch); err != nil {
			return err
		}
		s.report(sn, batch.Backlogs)
		if n := len(batch.Items); n > 0 {
			sn.taken.Store(&taken{batch.Items[n-1].GetTag(), time.Now()})
		}
	}
}

func (s *Server) write(ctx context.Context, sn *session, stream *stream) error {
	gap := limits.Heartbeat
	heartbeat := time.NewTimer(gap)
	defer heartbeat.Stop()
	for beat, beating := false, false; ; {
		drained := sn.drained.Load()
		update, owed, err := s.watchers.next(sn)
		if err != nil || drained && update == nil && !owed {
			return err
		}
		if update != nil || beat && owed {
			update = cmp.Or(update, new(wire.Update))
			gap = s.watchers.tellBeat(sn, update)
			if err := s.send(sn, stream, update); err != nil {
				return err
			}
			beat, beating = false, false
			continue
		}
		beat = false
		if !owed {
			heartbeat.Stop()
		} else if !beating {
			heartbeat.Reset(gap)
		}
		beating = owed
		select {
		case <-sn.wake:
		case <-heartbeat.C:
			beat = true
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// tellBeat returns how long a session may be quiet after an update, and says so in it.
func (ws *watchers) tellBeat(sn *session, update *wire.Update) time.Duration {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	sn.beat = limits.Heartbeat
	if beat := time.Duration(len(ws.sessions)) * time.Second / beatsPerSecond; sn.slowBeats && beat > limits.Heartbeat {
		sn.beat = min(beat, limits.SlowHeartbeat)
		update.HeartbeatMs = uint32(sn.beat.Milliseconds())
	}
	return sn.beat
}

// send stops a validator that has fallen behind from keeping a client with heartbeats alone.
func (s *Server) send(sn *session, stream *stream, update *wire.Update) error {
	health := s.config.Backend.Health()
	if !health.Answers() && len(update.Excerpts) == 0 {
		return errNotReady()
	}
	update.Leader = health.GetLeader()
	update.BlockAgeMs = uint32(min(time.Since(*s.publishedAt.Load()), time.Hour).Milliseconds())
	if s.config.NextBlock != nil {
		at, gap := s.config.NextBlock()
		sn.tellTimes(update, at, gap)
	}
	s.tellAllowances(sn, update)
	return stream.Send(update)
}

func (sn *session) tellTimes(update *wire.Update, nextBlock time.Time, gap time.Duration) {
	if gap == 0 {
		return
	}
	update.NextBlockUs, update.BlockGapUs = int32(max(time.Until(nextBlock), -gap).Microseconds()), uint32(gap.Microseconds())
	if last := sn.taken.Swap(nil); last != nil {
		update.TakenTag, update.TakenUsAgo = last.tag, uint32(time.Since(last.at).Microseconds())
	}
}

// readyFor is ready for a client that has accepted the ledger's cuts. Another could not check what became of its calls, and may
// be making them in the belief that lost ones stand.
func (s *Server) readyFor(asked *wire.SubmitRequest) (*ledger.View, error) {
	view, err := s.ready()
	if err == nil && asked.Cuts < view.Cuts {
		err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"ledger %s has been recovered by its cut number %d, which this client has not accepted: see `calltree accept`",
			s.config.Ledger, view.Cuts))
	} else if err == nil && (asked.Cuts > view.Cuts || isRival(view, asked.Cuts, asked.Cut)) {
		err = connect.NewError(connect.CodeFailedPrecondition, fmt.Errorf(
			"this validator of %s has not entered the cut that this client has accepted", s.config.Ledger))
	}
	return view, err
}

// isRival reports whether a client's cut has the number of the ledger's latest, and is another.
func isRival(view *ledger.View, number uint32, digest []byte) bool {
	return number > 0 && number == view.Cuts && len(digest) > 0 && !bytes.Equal(digest, view.CutDigest)
}
