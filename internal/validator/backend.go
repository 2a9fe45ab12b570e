package validator

import (
	"context"
	"errors"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/store"
	"harbourline.example/calltree/wire"
)

// finalWithin is how long an answer waits for the block that it rests on.
const finalWithin = 2 * time.Second

var (
	errNoReplica = errors.New("this validator is rebuilding its state; ask another")
	errNotFinal  = errors.New("this validator's last block is not final yet; ask another, or restart it if its ledger has stopped")
)

// backend implements api.Backend.
type backend struct{ *node }

func (b backend) Health() *wire.HealthResponse {
	h := b.standing()
	reply := &wire.HealthResponse{
		Ledger: h.Ledger, Validator: h.Name, Version: h.Version, Ready: h.Ready, Stalled: h.Stalled,
		Height: h.Height, Epoch: h.Epoch, Seat: int32(h.Seat), Leader: int32(h.Leader), TimeMs: h.TimeMs,
		Observer: h.Observer, BehindMs: h.BehindMs,
	}
	reply.LeaderCause, reply.LeaderReachMs = uint32(h.lead.Cause), uint32(h.lead.Reach.Round(time.Millisecond).Milliseconds())
	reply.AsideSeconds = h.AsideSeconds
	reply.NewestFormat = limits.Format
	if r := b.current.Load(); r != nil {
		reply.Observers, reply.Sites = r.driver.View().Observers, r.driver.View().Sites
		reply.Format = r.driver.View().Format
		holding := r.backfill.Holding()
		reply.HistoryFrom, reply.HistoryWhole, reply.HistoryCopying = holding.From, holding.Whole, holding.Copying
		reply.HistoryLimit = b.ArchiveBytes
		reply.DiskFull, reply.SavedEpoch = r.space.refusing.Load(), r.savedEpoch.Load()
	}
	return reply
}

func (n *node) diagnose(reply *wire.HealthResponse) {
	h := n.health()
	reply.Vitals = h.Vitals
	reply.Warnings, reply.Unreachable, reply.Unlinked = h.Warnings, h.Unreachable, h.Unlinked
	reply.Links = h.Links
	if why := n.whyHeldBack(); why != "" && !reply.Answers() { // Clients take a validator that fills in Stalled to be answering.
		reply.Warnings = append([]string{reason.HeldBack + why}, reply.Warnings...)
	}
	if r := n.current.Load(); r != nil {
		reply.Unmet, reply.NoBackup = n.unmet(r.driver.View()), n.backups.none.Load()
		reply.UnprovedBackups = n.unprovedBackups()
	}
}

func (b backend) HistoryRead(within time.Duration) bool {
	r := b.current.Load()
	return r != nil && len(r.driver.View().Handovers) > 0 && r.backfill.ReadThrough(within) // Until then nobody has left.
}

func (b backend) View() *ledger.View {
	if r := b.current.Load(); r != nil {
		return r.driver.View()
	}
	return nil
}

func (b backend) Archive() *archive.Archive {
	if r := b.current.Load(); r != nil {
		return r.archive
	}
	return nil
}

func (b backend) Submit(requests []pool.Request) []bool {
	r := b.current.Load()
	if r == nil {
		return make([]bool, len(requests))
	}
	taken := r.driver.Submit(requests, !r.space.refusing.Load())
	for _, took := range taken {
		if !took {
			b.metrics.declined.Inc()
			b.vitals.declined.Store(true)
		}
	}
	return taken
}

func (b backend) Inspect(context.Context) (inspection *wire.Inspection, err error) {
	err = b.peek(func(r *replica) {
		inspection = r.ledger.Inspect()
		inspection.ClockMs = b.Clock().UnixMilli()
	})
	return inspection, err
}

func (b backend) Holds(_ context.Context, asked *wire.HoldsRequest) (holds []*wire.HoldDetail, err error) {
	err = b.peek(func(r *replica) {
		if asked.Id != "" {
			holds = r.ledger.Follow(asked.Id)
		} else {
			holds = r.ledger.Holds(asked.Key, asked.Root)
		}
	})
	return holds, err
}

func (b backend) Export(_ context.Context, yield func(key string, json []byte) bool) error {
	source, snapshot, release, err := readState(b.inspect, (*store.Store).Present)
	if err != nil {
		return err
	}
	defer release()
	state := exported{snapshot: snapshot}
	ledger.Export(&state, func(key string, json []byte) bool { return source.ctx.Err() == nil && yield(key, json) })
	if source.ctx.Err() != nil {
		return errNoReplica
	}
	return state.err
}

// readState takes a snapshot between two blocks. Its replica cannot stop until it is released, so after an error it has been.
func readState(
	between func(func(*replica)) error, take func(*store.Store) *store.Snapshot,
) (source *replica, state *store.Snapshot, release func(), err error) {
	release = func() {}
	err = between(func(r *replica) {
		source, state = r, take(r.store)
		r.readers.Add(1)
		release = func() {
			state.Close()
			r.readers.Done()
		}
	})
	if err != nil {
		release()
	}
	return source, state, release, err
}

// exported is a snapshot as a ledger.Scanner.
type exported struct {
	snapshot *store.Snapshot
	err      error
}

func (e *exported) Scan(prefix, after string, yield func(key string, value []byte) bool) {
	e.err = errors.Join(e.err, e.snapshot.Scan(prefix, after, yield))
}

// inspect calls a function between two blocks. What that has seen is final, unless there is an error.
func (n *node) inspect(look func(*replica)) error {
	var final, stopped <-chan struct{}
	err := n.peek(func(r *replica) {
		look(r)
		final, stopped = r.final, r.ctx.Done()
	})
	if err != nil || final == nil {
		return err
	}
	select {
	case <-final:
		return nil
	case <-stopped:
		return errNoReplica
	case <-time.After(finalWithin):
		return errNotFinal
	}
}

// peek calls a function between two blocks, of which the first may not be final yet. A ledger that has lost its quorum
// can stay like that, and operators must still be able to look at it.
func (n *node) peek(look func(*replica)) (err error) {
	r := n.current.Load()
	if r == nil {
		return errNoReplica
	}
	r.executing.Lock()
	defer r.executing.Unlock()
	if r.ledger == nil || r.ctx.Err() != nil {
		return errNoReplica
	}
	defer r.survive(&err)
	look(r)
	return nil
}
