package shipment

import (
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/storage"
	"harbourline.example/calltree/internal/storage/storagetest"
)

func TestNeitherDeletesNorTheListOfHistoryHoldUpShipping(t *testing.T) {
	t.Parallel()
	config := storagetest.Seaweed(t)
	server := must(url.Parse(config.Location))
	relay := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: server.Scheme, Host: server.Host})
	var hidesHistory atomic.Bool
	front := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		prefix := r.URL.Query().Get("prefix")
		listsHistory := strings.HasSuffix(prefix, "/v0/") || strings.HasSuffix(prefix, "/history/")
		if r.Method == http.MethodDelete || hidesHistory.Load() && listsHistory {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		relay.ServeHTTP(w, r)
	}))
	defer front.Close()
	config.Location = front.URL + server.Path

	b := newBench(t)
	b.Shelf.Storage = must(storage.Open(config))
	for range 5 { // Each kill leaves a gap, which only a checkpoint mends.
		b.grow(1)
		b.Shipper = New(b.Config, Point{Height: b.saved})
		b.grow(1)
		b.ship()
	}
	if b.untidy.err == nil {
		t.Error("it does not say that it cannot delete")
	}
	hidesHistory.Store(true)
	b.Shipper = New(b.Config, Point{Height: b.saved})
	b.grow(1)
	if err := b.Finish(t.Context()); err != nil || b.Status().Height != b.height {
		t.Errorf("of %d blocks it says %+v: %v", b.height, b.Status(), err)
	}
}
