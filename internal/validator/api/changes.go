package api

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sort"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

const (
	// A reader this close to the newest block is a follower, whose blocks others will want too.
	followerBlocks = 64
	// changedBlockBytes is about what a block takes in a page when it shows nothing.
	changedBlockBytes = 32
	// A step of a rule counts as so many bytes read, and a block as so many more than it has.
	ruleStepBytes, blockOverhead = 4, 1 << 10
)

// Changes implements the service.
func (s *Server) Changes(
	ctx context.Context, req *connect.Request[wire.ChangesRequest],
) (*connect.Response[wire.ChangesResponse], error) {
	who, err := s.authorize(ctx, req.Msg.Permit, "Changes", false)
	if err != nil {
		return nil, err
	}
	reply, err := s.changesFor(ctx, who, req.Msg)
	if err = cmp.Or(err, s.recheck(who, false)); err != nil {
		return nil, err
	}
	health := s.config.Backend.Health()
	reply.Leads = health.GetSeat() >= 0 && health.GetSeat() == health.GetLeader()
	return connect.NewResponse(reply), nil
}

func (s *Server) changesFor(ctx context.Context, who viewer, asked *wire.ChangesRequest) (*wire.ChangesResponse, error) {
	past, from := s.config.Backend.Archive(), asked.From.GetHeight()
	if past == nil {
		return nil, errNotReady()
	}
	needed := max(from, asked.DigestUntil.GetHeight())
	if asked.From.GetIndex() >= request.EndOfBlock {
		needed = max(needed, from+1)
	}
	s.awaitBlock(ctx, past, needed, waitFor(asked.WaitMs))
	oldest, next := past.Span()
	switch view := s.config.Backend.View(); {
	case view == nil:
		return nil, errNotReady()
	case from > max(view.Height+1, next):
		return nil, connect.NewError(connect.CodeOutOfRange, fmt.Errorf("height %d is ahead of this validator's %d", from, view.Height))
	case from < oldest:
		return &wire.ChangesResponse{Oldest: oldest}, s.checkPruned(past, oldest)
	case from >= next:
		return new(wire.ChangesResponse), nil
	}
	stored, err := s.storedValue(asked.Key)
	if err != nil {
		return nil, unavailable(err)
	}
	line := s.turnsFrom(past, from)
	if line == s.reading && from+followerBlocks >= next {
		line = s.changing
	}
	var reply *wire.ChangesResponse
	err = line.take(ctx, who.key, func() (err error) {
		reply, err = s.readChanges(who, past, asked, stored)
		return err
	})
	return reply, err
}

// readChanges judges by the newest view, since the request may have waited for long.
func (s *Server) readChanges(
	who viewer, past *archive.Archive, asked *wire.ChangesRequest, stored hold.Value,
) (*wire.ChangesResponse, error) {
	view := s.config.Backend.View()
	if view == nil {
		return nil, errNotReady()
	}
	if err := who.judgeBy(view); err != nil {
		return nil, connect.NewError(connect.CodeUnauthenticated, err)
	}
	reader, current := view.Reader(who.name)
	if !current {
		return nil, errNotReady()
	}
	p := &changePage{sight: newSight(view, who, reader, asked.Key), asked: asked, mark: asked.Mark, newest: view.Height}
	if p.key != "" {
		p.chooseSearch(stored)
	}
	switch err := errors.Join(s.fillChanges(p, past, view), p.err); {
	case errors.Is(err, errUnlogged):
		first, err := firstLogged(past, asked.From.GetHeight())
		return &wire.ChangesResponse{Oldest: first}, err
	case errors.Is(err, errForeign):
		return nil, connect.NewError(connect.CodeFailedPrecondition, err)
	case errors.Is(err, archive.ErrMissing) && p.page.Next != nil && asked.DigestUntil == nil: // Only the next page fails.
	case err != nil:
		return nil, unavailable(err)
	}
	return p.reply()
}

func (s *Server) fillChanges(p *changePage, past *archive.Archive, view *ledger.View) error {
	from, local, more := p.asked.From.GetHeight(), past.LocalFrom(), true
	_, next := past.Span()
	last := min(next-1, view.Height, cmp.Or(p.asked.DigestUntil.GetHeight(), next))
	if p.key != "" {
		last = min(last, from+mostSkipped)
	}
	add := func(block *changedBlock, extraBytes int) (consecutive bool) {
		more, from, p.named = p.add(block, extraBytes), from+1, false
		if more && from < last && p.page.Next != nil {
			from, p.named = s.skip(p, view, from, last)
		}
		return more && from == block.header.Height+1
	}
	for more && from <= last && p.err == nil {
		if block := s.changed.find(view.CutDigest, from); block != nil {
			add(block, 0)
			continue
		}
		more = false
		err := past.Read(from, func(archived *nodepb.Archived) bool {
			var block *changedBlock
			block, p.err = readChanged(archived, p.key)
			if p.err != nil {
				return false
			}
			extraBytes := 0
			if archived.Height < local {
				extraBytes = coldBlockBytes
			}
			consecutive := add(block, extraBytes)
			if block.whole && (archived.Height+followerBlocks >= next || p.page.Next.GetIndex() < request.EndOfBlock) {
				s.changed.keep(view.CutDigest, block)
			}
			return consecutive && from <= last && s.changed.find(view.CutDigest, from) == nil
		})
		if err != nil {
			return err
		}
	}
	return nil
}

var errUnlogged = errors.New("the block is from before the ledger logged its changes")

// firstLogged returns the height at which a ledger switched to a format with change logs, given one from before that.
func firstLogged(past *archive.Archive, unlogged uint64) (_ uint64, failure error) {
	_, next := past.Span()
	n := sort.Search(int(next-unlogged), func(n int) bool {
		encoded, err := past.Header(unlogged + uint64(n))
		if err != nil {
			failure = unavailable(err)
		}
		header, _ := anchor.Decode(encoded) // The archive has checked it.
		return rule.ChangeLogs.In(header.Format())
	})
	return unlogged + uint64(n), failure
}

// changePage gathers one reply.
type changePage struct {
	*sight
	asked *wire.ChangesRequest
	// mark is what the first block must have.
	mark []byte
	// newest is the height of the view. A later block may be under rules that the view lacks.
	newest uint64

	page wire.ChangePage
	// quiet is the last block, if that has nothing to show.
	quiet          *wire.ChangedBlock
	shown, scanned int
	// stepsBefore are the steps of rules that have been charged.
	stepsBefore int
	err         error

	// These are for one record's versions (versions.go). named says that the index has named the present block, and noVerdict
	// that the rule has none for the key, whatever its value.
	search           search
	named, noVerdict bool
	inVain           int
}

// full lets a digest go further than a page, so that it covers any that an honest validator has given.
func (p *changePage) full() bool {
	scanned := max(p.scanned, p.inVain)
	if p.key == "" {
		scanned += (p.reader.Steps() - p.stepsBefore) * ruleStepBytes
	}
	if p.asked.DigestUntil != nil {
		return p.shown >= 2*pageBytes || scanned >= 2*scannedBytes
	}
	return p.shown >= pageLimit(p.asked.PageBytes) || scanned >= scannedBytes
}

func (p *changePage) add(block *changedBlock, extraBytes int) (more bool) {
	header, until := block.header, p.asked.DigestUntil
	first, end := uint32(0), uint32(request.EndOfBlock)
	if header.Height == p.asked.From.GetHeight() {
		first = p.asked.From.GetIndex()
	}
	if until != nil && header.Height == until.Height {
		end = until.Index
	}
	switch {
	case !request.HasMark(header, p.mark):
		p.err = errForeign
		return false
	case first >= request.EndOfBlock:
		p.mark = nil
		return true
	case !rule.ChangeLogs.In(header.Format()) && header.Cut == nil:
		p.err = errUnlogged
		return false
	case header.Height > p.newest || until != nil && header.Height > until.Height:
		return false
	}
	p.mark = nil
	shown := p.shown
	p.show(block, first, end)
	p.charge(block.bytes+extraBytes, p.shown > shown)
	return p.page.Next.Index == request.EndOfBlock && header.Height != until.GetHeight() && !p.full()
}

// show takes some of a block's pieces, and at least one.
func (p *changePage) show(block *changedBlock, first, end uint32) {
	header := block.header
	shown := &wire.ChangedBlock{
		Height: header.Height, TimeMs: header.TimeMs, Mark: request.Mark(header), Cuts: max(header.Cuts, header.Cut.GetNumber()),
	}
	n, pieces := first, block.Pieces
	if p.search == noBlock {
		pieces = nil
	}
	for ; n < end && int(n) < len(pieces) && (n == first || !p.full()); n++ {
		p.shown += p.see(pieces[n], shown)
	}
	if int(n) >= len(pieces) || p.key != "" && len(shown.Deals) == 0 { // Only a block that has the key has been read in pieces.
		n = request.EndOfBlock
	}
	streams := p.asked.Streams && p.key == ""
	if streams {
		shown.Streams, shown.LogsInTurn = block.Streams, rule.RootsTakeTurnsAtLogs.In(header.Format())
	}
	p.page.Next, p.quiet = &wire.Position{Height: header.Height, Index: n}, shown
	if streams || shown.Unjudged || shown.RulesChanged || len(shown.Deals)+len(shown.Balances) > 0 {
		p.page.Blocks, p.quiet = append(p.page.Blocks, shown), nil
		p.shown += changedBlockBytes + (&wire.ChangedBlock{Streams: shown.Streams}).SizeVT()
	}
}

func (p *changePage) reply() (*wire.ChangesResponse, error) {
	if p.page.Next == nil {
		return new(wire.ChangesResponse), nil
	}
	if p.quiet != nil {
		p.quiet.Unjudged = p.noVerdict
		p.page.Blocks = append(p.page.Blocks, p.quiet)
	}
	p.page.Rules = p.fingerprint
	encoded, err := p.page.MarshalVT()
	if p.asked.DigestUntil != nil {
		digest := sha256.Sum256(encoded)
		return &wire.ChangesResponse{Digest: digest[:]}, err
	}
	return &wire.ChangesResponse{Page: encoded, Next: p.page.Next}, err
}
