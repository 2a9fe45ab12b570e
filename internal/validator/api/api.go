// Package api is a validator's door for clients.
//
// A request is parsed, matched to a member's key and verified before it costs the ledger anything. Whoever sent it is
// then shown the certified leaves that answer it, and no others: holding the signed request is the right to its answer.
package api

import (
	"bytes"
	"context"
	"errors"
	"sync/atomic"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/protocol/anchor"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/keyindex"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/throttle"
	"harbourline.example/calltree/wire"
)

// Backend is the validator behind the door. Its methods are safe for concurrent use.
type Backend interface {
	// Health is asked for every batch, and must be cheap. It has no warnings.
	Health() *wire.HealthResponse
	// HistoryRead reports whether the archive has been read through lately, and has that done if not. It does not block.
	HistoryRead(within time.Duration) bool
	// View returns the ledger as of its last block, and Archive its past blocks. Both are nil until there is a state.
	View() *ledger.View
	Archive() *archive.Archive
	// Submit offers verified requests for a block, and reports which there was room for. It does not block.
	Submit([]pool.Request) (taken []bool)
	Inspect(ctx context.Context) (*wire.Inspection, error)
	Holds(ctx context.Context, asked *wire.HoldsRequest) ([]*wire.HoldDetail, error)
	// Export yields the committed state as of one height, as ledger.Export does.
	Export(ctx context.Context, yield func(key string, json []byte) bool) error
}

// Verifier checks signatures, and should remember them for when the block comes.
type Verifier interface {
	Signatures([]identity.Claim) []bool
}

// Config describes a server.
type Config struct {
	Consortium []byte
	Ledger     string
	Verifier   Verifier
	Backend    Backend
	// NextBlock, if set, says when this validator will next close a block, and the time between its blocks. The gap is
	// zero unless it leads. It is asked for every update, and must be cheap.
	NextBlock func() (at time.Time, gap time.Duration)
	// Allowance, if set, says how many undecided calls a submitter may have, or zero if that is not known. It must be cheap.
	Allowance func(submitter string) int
	// Report, if set, is told of the calls that clients keep back.
	Report func([]throttle.Backlog)
	// Keys, if set, finds the versions of a record quickly.
	Keys *keyindex.Index
	// Stored, if set, returns the committed value of contract/rest, or nil.
	Stored func(key string) (hold.Value, error)
	// Fate says what became of a tree on this ledger.
	Fate func(*wire.FateRequest) (*wire.FateResponse, error)
	// Survey gathers what depends on a contract.
	Survey func(ctx context.Context, contract string, forValidator bool) (*wire.SurveyResponse, error)
	// Stranded, if set, reports whether the validator has replayed its own blocks, and has had no other for some time.
	Stranded func() bool
	// Lags, if set, reports whether the validator has failed to keep up with its ledger for some seconds. It must be cheap.
	Lags func() bool
	// OwnDiskFull, if set, reports whether the validator refuses calls for its own disk alone, so that others may take them.
	OwnDiskFull func() bool
	// Diagnose, if set, adds to the health what only those who ask for it need, and what is too costly to find for every batch.
	Diagnose func(*wire.HealthResponse)
	// Show, if set, compares the first of some certificates with the validator's blocks. The others matter only after a cut. It
	// returns how they contradict those blocks, if they do. Its error is ErrForged if they are not genuine.
	Show func([]*wire.Certificate) (contradiction string, _ error)
	// Lacks, if set, reports whether the validator has passed a certificate's height, and cannot find that block.
	Lacks func(*wire.Certificate) bool
	// Speaks returns the newest format that a validator of this ledger knows, or 0 if there is no link to it.
	Speaks func(nodeKey []byte) uint32
}

// Server implements wireconnect.ValidatorServiceHandler.
type Server struct {
	config    Config
	watchers  *watchers
	recent    recent
	begun     begun
	changed   changed
	published atomic.Pointer[published]
	// publishedAt is when the last block was published, or else when the server was made.
	publishedAt atomic.Pointer[time.Time]
	// Old history and new each take at most one core from the ledger, and a block waits for at most one inspection.
	reading, following, inspecting *turns
	// thawing is for history that is in storage, so that those who wait for that hold up nobody else.
	thawing *turns
	// showing is taken for each certificate that a client shows.
	showing place
	// changing is for the newest changes, whose rules may be slow.
	changing *turns
	// surveying keeps surveys to one core.
	surveying *turns
	// A key has one list of holds, or one export, at a time, since each pins a copy of the past.
	listing places
	// listingLong is taken while a long list of holds is sent.
	listingLong place
}

// New returns a server that has published nothing.
func New(config Config) *Server {
	s := &Server{
		config: config, watchers: newWatchers(), reading: newTurns(), following: newTurns(), inspecting: newTurns(),
		thawing: newTurns(), changing: newTurns(), surveying: newTurns(), showing: make(place, 1), listingLong: make(place, 1),
	}
	s.publishedAt.Store(new(time.Now()))
	return s
}

// turnsFrom returns the line in which to wait for the archive, for a request that may read from a height on.
func (s *Server) turnsFrom(past *archive.Archive, height uint64) *turns {
	if oldest, _ := past.Span(); max(height, oldest) < past.LocalFrom() {
		return s.thawing
	}
	return s.reading
}

// Publish shows a certified block's leaves to those who wait for them. Blocks come in order of height.
func (s *Server) Publish(result *ledger.Result, certificate *wire.Certificate) {
	s.published.Store(&published{result.Header.Height, certificate})
	s.publishedAt.Store(new(time.Now()))
	s.recent.add(time.Now(), result, certificate)
	s.watchers.publish(result, certificate)
}

// Health implements the service.
func (s *Server) Health(
	_ context.Context, req *connect.Request[wire.HealthRequest],
) (*connect.Response[wire.HealthResponse], error) {
	within := time.Duration(req.Msg.GetHistoryReadWithinMs()) * time.Millisecond
	read := within > 0 && s.config.Backend.HistoryRead(within) // This comes first, so that the health allows for what was found.
	health := s.config.Backend.Health()
	health.HistoryRead = read
	if s.config.Diagnose != nil {
		s.config.Diagnose(health)
	}
	if view := s.config.Backend.View(); view != nil {
		health.Closed, health.Cut = view.Cut.GetClosed(), view.CutDigest
		health.Judged = view.HasJudged(req.Msg.GetProposal())
	}
	return connect.NewResponse(health), nil
}

// Handovers implements the service.
func (s *Server) Handovers(
	_ context.Context, req *connect.Request[wire.HandoversRequest],
) (*connect.Response[wire.HandoversResponse], error) {
	view := s.config.Backend.View()
	if view == nil {
		return nil, errNotReady()
	}
	from := req.Msg.Epoch
	if known := req.Msg.Cuts; known != nil && (*known < view.Cuts || isRival(view, *known, req.Msg.Cut)) {
		for _, handover := range view.Handovers { // The client's epoch may have begun in a lost block.
			header, _ := anchor.Decode(handover.Header)
			number, digest := header.GetCut().GetNumber(), certify.CutDigest(handover.Header)
			if number > *known || number > 0 && number == *known && len(req.Msg.Cut) > 0 && !bytes.Equal(req.Msg.Cut, digest[:]) {
				from = min(from, header.Cut.KeptEpoch)
			}
		}
	}
	page := certify.Fitting(handovers(view, from, from+limits.APIHandovers), limits.APIReplyBytes/2)
	return connect.NewResponse(&wire.HandoversResponse{Handovers: page}), nil
}

// handovers returns those that lead from one epoch towards another, as far as the view has them.
func handovers(view *ledger.View, from, to uint64) []*wire.Certificate {
	to = min(to, uint64(len(view.Handovers)))
	return view.Handovers[min(from, to):to:to]
}

// ready returns the view if the validator has caught up.
func (s *Server) ready() (*ledger.View, error) {
	view := s.config.Backend.View()
	if view == nil || !s.config.Backend.Health().Answers() {
		return nil, errNotReady()
	}
	return view, nil
}

// lastKnown is ready for the questions of operators, who must be able to look at a ledger that has no quorum. It also returns
// the view of a validator that has replayed its own blocks after a restart, and can get no more. That is as far on as it
// was before it stopped, when it would have answered as a stalled one.
func (s *Server) lastKnown() (*ledger.View, error) {
	if view := s.config.Backend.View(); view != nil && view.Height > 0 && s.config.Stranded != nil && s.config.Stranded() {
		return view, nil
	}
	return s.ready()
}

func errNotReady() error {
	return unavailable(errors.New("this validator is catching up; ask another"))
}

func waitFor(milliseconds uint32) time.Duration {
	return min(time.Duration(milliseconds)*time.Millisecond, limits.APIWait)
}

func unavailable(err error) error { return connect.NewError(connect.CodeUnavailable, err) }
