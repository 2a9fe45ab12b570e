//go:build outside

package evm_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"testing"

	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
)

func TestOutsideOnlyANodeThatIsDownOrBehindIsWaitedFor(t *testing.T) {
	w := newWorld(t)
	failing := func(fail http.HandlerFunc) *chain.Node {
		server := httptest.NewServer(fail)
		t.Cleanup(server.Close)
		return must(chain.NewNode(server.URL))
	}
	lacking := func(syncing string) *chain.Node {
		return w.chain.Relay(w, func(method string, _ []json.RawMessage) string {
			return map[string]string{"eth_call": `{"result": "0x"}`, "eth_syncing": `{"result": ` + syncing + `}`}[method]
		})
	}
	for node, waits := range map[*chain.Node]bool{
		failing(func(http.ResponseWriter, *http.Request) { panic(http.ErrAbortHandler) }):                true,
		failing(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusBadGateway) }):   true,
		failing(func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(http.StatusUnauthorized) }): false,
		lacking(`{"currentBlock": "0x1"}`): true,
		lacking("false"):                   false,
	} {
		_, err := evm.Open(t.Context(), evm.Config{Node: node, Place: w.place})
		if err == nil || errors.Is(err, connector.ErrUnreachable) != waits {
			t.Errorf("got %v, and waiting should be %v", err, waits)
		}
	}
}
