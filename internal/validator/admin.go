package validator

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/pprof"
	"time"

	"github.com/prometheus/client_golang/prometheus/promhttp"
)

const adminHeaderTimeout = 10 * time.Second

// Health is what the admin listener says at /health.
type Health struct {
	Ledger string `json:"ledger"`
	Name   string `json:"name"`
	// Ready means that the validator has a seat, has caught up, and takes requests.
	Ready bool `json:"ready"`
	// Signing means that a header that it signed has been certified since it started.
	Signing bool   `json:"signing"`
	Height  uint64 `json:"height"`
	Epoch   uint64 `json:"epoch"`
	// Seat and Leader are -1 if there is none.
	Seat   int `json:"seat"`
	Leader int `json:"leader"`
}

func (n *node) health() Health {
	health := Health{Ledger: n.ledgerName, Name: n.Name, Seat: -1, Leader: -1}
	if r := n.current.Load(); r != nil {
		view := r.view.Load()
		health.Height, health.Epoch, health.Seat = view.Height, view.Validators.GetEpoch(), view.Validators.Seat(n.self[:])
		health.Leader = r.engine.Leader()
		health.Ready, health.Signing = r.ready(), r.signing.Load()
	}
	return health
}

func (r *replica) ready() bool {
	return r.view.Load().Validators.Seat(r.self[:]) >= 0 && r.engine.CaughtUp()
}

func (n *node) serveAdmin(ctx context.Context) error {
	listener, err := listen(ctx, "health and metrics", n.AdminListen)
	if err != nil {
		return err
	}
	mux := http.NewServeMux()
	mux.HandleFunc("GET /health", func(w http.ResponseWriter, _ *http.Request) {
		health := n.health()
		w.Header().Set("Content-Type", "application/json")
		if !health.Ready {
			w.WriteHeader(http.StatusServiceUnavailable)
		}
		_ = json.NewEncoder(w).Encode(health) // Only the asker can make this fail.
	})
	mux.HandleFunc("GET /live", func(http.ResponseWriter, *http.Request) {})
	mux.Handle("GET /metrics", promhttp.HandlerFor(n.metrics.registry, promhttp.HandlerOpts{}))
	mux.HandleFunc("GET /debug/pprof/", pprof.Index)
	mux.HandleFunc("GET /debug/pprof/profile", pprof.Profile)
	mux.HandleFunc("GET /debug/pprof/trace", pprof.Trace)

	server := &http.Server{Handler: mux, ReadHeaderTimeout: adminHeaderTimeout}
	context.AfterFunc(ctx, func() { _ = server.Close() })
	if err := server.Serve(listener); !errors.Is(err, http.ErrServerClosed) {
		return err
	}
	return nil
}
