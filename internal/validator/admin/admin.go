// Package admin serves probes, metrics and profiles to a process's operators, in plain HTTP.
package admin

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"

	"harbourline.example/calltree/internal/validator/lobby"
)

const (
	headerTimeout = 10 * time.Second
	idleTimeout   = time.Minute
	headerBytes   = 16 << 10
	// Nobody shows a key here, so every connection stays in the lobby.
	connections = 32
	lobbyBytes  = 1 << 20
	scrapes     = 4 // of the metrics at once
)

// Metrics returns a registry that has those of the process and of Go's runtime.
func Metrics() *prometheus.Registry {
	registry := prometheus.NewRegistry()
	registry.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	return registry
}

// Handler serves /live, /health, /metrics and /debug/pprof/. The function check gives the JSON of /health.
func Handler(check func() (health any, ready bool), metrics prometheus.Gatherer) http.Handler {
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) {
		health, ready := check()
		w.Header().Set("Content-Type", "application/json")
		if !ready {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(health) // Only the asker can make this fail.
	})
	mux.HandleFunc("GET /live", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("GET /metrics", promhttp.HandlerFor(metrics, promhttp.HandlerOpts{MaxRequestsInFlight: scrapes}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)
	return mux
}

// Serve serves until the context ends, with bounds on what a stranger can hold.
func Serve(ctx context.Context, listener net.Listener, handler http.Handler) error {
	server := &http.Server{
		Handler: handler, ReadHeaderTimeout: headerTimeout, IdleTimeout: idleTimeout, MaxHeaderBytes: headerBytes,
		ConnState: func(conn net.Conn, state http.ConnState) {
			if state == http.StateIdle {
				conn.(*lobby.Conn).Settle()
			}
		},
	}
	listener = lobby.Listen(listener, lobby.Room{Places: connections, Bytes: lobbyBytes})
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
