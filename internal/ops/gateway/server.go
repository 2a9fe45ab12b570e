package gateway

import (
	"context"
	"crypto/tls"
	"log"
	"net"
	"net/http"
	"syscall"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/validator/lobby"
)

const (
	// Connections that have not shown the token get this many places, or half of the process's descriptors, and this much memory.
	strangerPlaces = 4096
	strangerBytes  = 64 << 20
	// strangerTime is how long the body of a request with no token is waited for, so that its answer is not lost to a reset.
	strangerTime = time.Second
)

type connKey struct{}

// Listen opens an address so that connections without the token cannot crowd out those with it.
func Listen(address string) (net.Listener, error) {
	var descriptors syscall.Rlimit
	if err := syscall.Getrlimit(syscall.RLIMIT_NOFILE, &descriptors); err != nil {
		return nil, err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return nil, err
	}
	return lobby.Listen(listener, lobby.Room{Places: int(min(descriptors.Cur/2, strangerPlaces)), Bytes: strangerBytes}), nil
}

// NewServer returns the service, for a listener from Listen, which may be under TLS.
func NewServer(config Config, errorLog *log.Logger) *http.Server {
	return &http.Server{
		Handler: &gateway{Config: config}, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 10 * time.Minute, ErrorLog: errorLog,
		ConnContext: func(ctx context.Context, conn net.Conn) context.Context {
			if secured, ok := conn.(*tls.Conn); ok {
				conn = secured.NetConn()
			}
			return context.WithValue(ctx, connKey{}, conn)
		},
	}
}

// admit reports whether a request has a token. If it has, its connection may stay. Otherwise that ends with the answer.
func (g *gateway) admit(w http.ResponseWriter, r *http.Request) (client.Signer, bool) {
	signer, found := g.signerOf(r)
	if !found {
		w.Header().Set("Connection", "close")
		_ = http.NewResponseController(w).SetReadDeadline(time.Now().Add(strangerTime)) // Only a closed connection fails.
		return signer, false
	}
	if conn, ok := r.Context().Value(connKey{}).(*lobby.Conn); ok {
		conn.Admit()
	}
	return signer, true
}
