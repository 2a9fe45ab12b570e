package chain_test

import (
	"io"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/port/evm/chain"
)

func TestARequestWaitsForANodesRateLimit(t *testing.T) {
	var asked atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		if asked.Add(1) < 3 {
			w.WriteHeader(http.StatusTooManyRequests)
		}
		_, _ = io.WriteString(w, `{"result": "0x7"}`)
	}))
	defer server.Close()
	node, _ := chain.NewNode(server.URL)
	if id, err := node.ID(t.Context()); id != 7 || asked.Load() != 3 {
		t.Errorf("got %d and %v after %d requests", id, err, asked.Load())
	}
}
