package api

import (
	"context"
	"crypto"
	"crypto/tls"
	"errors"
	"log/slog"
	"net"
	"net/http"
	"syscall"
	"time"

	"connectrpc.com/connect"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/pin"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/internal/validator/lobby"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	handshakeTimeout = 10 * time.Second
	idleTimeout      = time.Minute
	pingAfter        = 15 * time.Second
	headerBytes      = 16 << 10
	// A connection keeps a buffer for the largest frame that it has ever had, so this is the least that HTTP/2 allows.
	frameBytes = 16 << 10
	// Clients get one in this many of the process's descriptors. The store and the links need the others.
	descriptorShare = 4
)

// Serve answers clients over TLS, under the node key, until the context ends.
func Serve(
	ctx context.Context, listener net.Listener, nodeKey crypto.Signer,
	service wireconnect.ValidatorServiceHandler, interceptors ...connect.Interceptor,
) error {
	return serveUpTo(ctx, listener, nodeKey, limits.APIRequests, service, interceptors...)
}

func serveUpTo(
	ctx context.Context, listener net.Listener, nodeKey crypto.Signer, mostRequests int,
	service wireconnect.ValidatorServiceHandler, interceptors ...connect.Interceptor,
) error {
	certificate, err := pin.Certificate(nodeKey)
	if err != nil {
		return err
	}
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return err
	}
	places := int(min(descriptors.Cur/descriptorShare, limits.APIConnections))
	server := &http.Server{
		Handler:   routes(service, interceptors),
		TLSConfig: &tls.Config{MinVersion: tls.VersionTLS13, Certificates: []tls.Certificate{certificate}},
		HTTP2: &http.HTTP2Config{
			MaxConcurrentStreams: limits.APIStreams, SendPingTimeout: pingAfter, WriteByteTimeout: idleTimeout,
			MaxReadFrameSize: frameBytes,
		},
		ReadHeaderTimeout: handshakeTimeout,
		IdleTimeout:       idleTimeout,
		MaxHeaderBytes:    headerBytes,
		// Anyone can fail a handshake, so that is not worth a line in the log.
		ErrorLog: slog.NewLogLogger(slog.Default().Handler(), slog.LevelDebug),
	}
	newGate(amounts{
		connections: places, requests: mostRequests, unreadBytes: limits.APIUnreadBytes,
	}).install(server)
	defer context.AfterFunc(ctx, func() { _ = server.Close() })()
	listener = lobby.Listen(listener, lobby.Room{Places: limits.StrangerConnections, Bytes: limits.StrangerBytes})
	if err := server.ServeTLS(listener, "", ""); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}

func routes(service wireconnect.ValidatorServiceHandler, interceptors []connect.Interceptor) http.Handler {
	path, handler := wireconnect.NewValidatorServiceHandler(service,
		connect.WithInterceptors(releaseMessages{}),
		connect.WithInterceptors(interceptors...),
		connect.WithCodec(untrusted.Codec{}),
		connect.WithCodec(untrusted.JSONCodec{ContentType: "json", Parts: 2 * limits.APIItems}),
		connect.WithCodec(untrusted.JSONCodec{ContentType: "json; charset=utf-8", Parts: 2 * limits.APIItems}),
		connect.WithReadMaxBytes(limits.APIRequestBytes),
		connect.WithCompression("gzip", nil, nil))
	mux := http.NewServeMux()
	// Connect reads an oversized request to its end before it refuses it.
	mux.Handle(path, promptly(http.MaxBytesHandler(handler, 2*limits.APIRequestBytes)))
	mux.Handle(wireconnect.ValidatorServiceSessionProcedure, handler)
	return mux
}

// promptly gives up on a request whose body does not arrive.
func promptly(handler http.Handler) http.Handler {
	return http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(limits.APIUploadTime)) // Only a closed connection fails.
		handler.ServeHTTP(w, r)
	})
}
