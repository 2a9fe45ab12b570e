// Package api is a validator's door for clients.
//
// A request is parsed, matched to a member's key and verified before it costs the ledger anything. Whoever sent it is
// then shown the certified leaves that answer it, and no others: holding the signed request is the right to its answer.
package api

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/archive"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/limits"
	"harbourline.example/calltree/internal/pin"
	"harbourline.example/calltree/internal/pool"
	"harbourline.example/calltree/internal/untrusted"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	handshakeTimeout = 10 * time.Second
	idleTimeout      = time.Minute
	pingAfter        = 15 * time.Second
)

// Backend is the validator behind the door. Its methods are safe for concurrent use.
type Backend interface {
	// Health is asked for every batch, and must be cheap.
	Health() *wire.HealthResponse
	// View returns the ledger as of its last block, and Archive its past blocks. Both are nil until there is a state.
	View() *ledger.View
	Archive() *archive.Archive
	// Submit offers verified requests for a block, and reports which there was room for. It does not block.
	Submit([]pool.Request) (taken []bool)
	Inspect(ctx context.Context) (*wire.Inspection, error)
	Holds(ctx context.Context, key, root string) ([]*wire.HoldDetail, error)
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
}

// Server implements wireconnect.ValidatorServiceHandler.
type Server struct {
	config   Config
	watchers *watchers
	// reading has a place for the one request that is reading the archive.
	reading chan struct{}
}

// New returns a server that has published nothing.
func New(config Config) *Server {
	return &Server{
		config:   config,
		watchers: newWatchers(),
		reading:  make(chan struct{}, 1),
	}
}

// Publish shows a certified block's leaves to those who wait for them. Blocks come in order of height.
func (s *Server) Publish(result *ledger.Result, certificate *wire.Certificate) {
	s.watchers.publish(result, certificate)
}

// Serve answers clients over TLS, under the node key, until the context ends.
func Serve(
	ctx context.Context, listener net.Listener, nodeKey crypto.Signer,
	service wireconnect.ValidatorServiceHandler, interceptors ...connect.Interceptor,
) error {
	certificate, err := pin.Certificate(nodeKey)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.Handle(wireconnect.NewValidatorServiceHandler(service, connect.WithInterceptors(interceptors...),
		connect.WithCodec(untrusted.Codec{}),
		connect.WithReadMaxBytes(limits.APIRequestBytes), connect.WithCompression("gzip", nil, nil)))
	gate := newGate(limits.APIConnections, limits.APIRequests)
	server := &http.Server{
		Handler:     gate.guard(mux),
		ConnContext: gate.connect,
		ConnState:   gate.observe,
		TLSConfig:   &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: limits.APIStreams, SendPingTimeout: pingAfter, WriteByteTimeout: idleTimeout,
		},
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    16 << 10,
		// Anyone can fail a handshake, so that is not worth a line in the log.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

// Health implements the service.
func (s *Server) Health(context.Context, *connect.Request[wire.HealthRequest]) (*connect.Response[wire.HealthResponse], error) {
	return connect.NewResponse(s.config.Backend.Health()), nil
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
	return connect.NewResponse(&wire.HandoversResponse{Handovers: handovers(view, from, from+limits.APIHandovers)}), nil
}

// handovers returns those that lead from one epoch towards another, as far as the view has them.
func handovers(view *ledger.View, from, to uint64) []*wire.Certificate {
	to = min(to, uint64(len(view.Handovers)))
	return view.Handovers[min(from, to):to:to]
}

// ready returns the view if the validator has caught up.
func (s *Server) ready() (*ledger.View, error) {
	view := s.config.Backend.View()
	if view == nil || !s.config.Backend.Health().GetReady() {
		return nil, errNotReady()
	}
	return view, nil
}

func errNotReady() error {
	return connect.NewError(connect.CodeUnavailable, errors.New("this validator is catching up; ask another"))
}

func waitFor(milliseconds uint32) time.Duration {
	return min(time.Duration(milliseconds)*time.Millisecond, limits.APIWait)
}
