package gateway

import (
	"context"
	"net/http"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

type pathKey struct{}

// Measure counts and times a gateway's requests. All unknown paths share one label, so that no request can add a series.
func Measure(next http.Handler, metrics promauto.Factory) http.Handler {
	requests := metrics.NewCounterVec(prometheus.CounterOpts{
		Name: "calltree_gateway_requests_total", Help: "The requests that have ended, by their HTTP status.",
	}, []string{"path", "code"})
	seconds := metrics.NewHistogramVec(prometheus.HistogramOpts{
		Name: "calltree_gateway_request_seconds", Help: "How long requests have taken.",
	}, []string{"path"})
	open := metrics.NewGauge(prometheus.GaugeOpts{Name: "calltree_gateway_open_requests", Help: "The requests that are under way."})
	path := promhttp.WithLabelFromCtx("path", func(ctx context.Context) string { return ctx.Value(pathKey{}).(string) })
	next = promhttp.InstrumentHandlerCounter(requests, promhttp.InstrumentHandlerDuration(seconds, next, path), path)
	return promhttp.InstrumentHandlerInFlight(open, http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		name := r.URL.Path
		if _, known := routes[name]; !known {
			name = "other"
		}
		next.ServeHTTP(w, r.WithContext(context.WithValue(r.Context(), pathKey{}, name)))
	}))
}
