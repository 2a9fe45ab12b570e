// Package service keeps what a gateway, a connector or a mirror shows to the platform that runs it.
package service

import (
	"cmp"
	"context"
	"maps"
	"net/http"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"

	"harbourline.example/calltree/internal/validator/admin"
)

// Service is ready once each of the activities that it needs has worked at its latest try, and until it is told to stop.
// It is safe for concurrent use.
type Service struct {
	name     string
	running  context.Context
	registry *prometheus.Registry
	failures *prometheus.CounterVec

	mu sync.Mutex
	// stalled says, for each needed activity, why that keeps the service from being ready. It is empty for one that works.
	stalled map[string]string
}

// Health is what a service says at /health.
type Health struct {
	Service string `json:"service"`
	Ready   bool   `json:"ready"`
	Stalled string `json:"stalled,omitempty"`
}

// New returns a service that begins to stop when the context ends.
func New(running context.Context, name string, needs ...string) *Service {
	s := &Service{name: name, running: running, registry: admin.Metrics(), stalled: map[string]string{}}
	s.failures = s.Metrics().NewCounterVec(prometheus.CounterOpts{
		Name: "calltree_service_failures_total", Help: "The tries of an activity that have failed.",
	}, []string{"activity"})
	for _, activity := range needs {
		s.stalled[activity] = "it is not yet " + activity
		s.failures.WithLabelValues(activity)
	}
	ready := prometheus.GaugeOpts{Name: "calltree_service_ready", Help: "1 while /health gives 200."}
	s.Metrics().NewGaugeFunc(ready, func() float64 {
		if s.Health().Ready {
			return 1
		}
		return 0
	})
	return s
}

// Metrics makes further metrics.
func (s *Service) Metrics() promauto.Factory {
	return promauto.With(prometheus.WrapRegistererWith(prometheus.Labels{"service": s.name}, s.registry))
}

// Tried takes the result of an activity. The error is not shown, since it may name a member's business.
func (s *Service) Tried(activity string, err error) {
	why := ""
	if err != nil {
		why = activity + " fails, and the log says why"
		s.failures.WithLabelValues(activity).Inc()
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if _, needed := s.stalled[activity]; needed {
		s.stalled[activity] = why
	}
}

// Health says whether the service is ready, and otherwise gives one reason.
func (s *Service) Health() Health {
	s.mu.Lock()
	defer s.mu.Unlock()
	why := cmp.Or(slices.Sorted(maps.Values(s.stalled))...)
	if s.running.Err() != nil {
		why = "it is stopping"
	}
	return Health{Service: s.name, Ready: why == "", Stalled: why}
}

// Handler serves the probes and the metrics.
func (s *Service) Handler() http.Handler {
	return admin.Handler(func() (any, bool) {
		health := s.Health()
		return health, health.Ready
	}, s.registry)
}
