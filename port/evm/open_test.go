//go:build outside

package evm_test

import (
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/port/connector"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
)

func TestOutsideASearchForAnOldHoldOutlastsTheNodesStates(t *testing.T) {
	w := newWorld(t)
	old := w.want("held", w.pay(w.coin, 1))
	check(w.chain.Mine(t.Context(), 20))
	ended, late := w.want("held", w.pay(w.coin, 1)), w.pay(w.coin, 1)
	var asked atomic.Int64
	witness := w.through(func(method string, _ []json.RawMessage) string {
		if method == "eth_getLogs" && asked.Add(1) == 2 {
			w.force(confirm(ended), late)
			check(w.chain.Mine(t.Context(), 100))
			time.Sleep(2 * chain.Poll)
		}
		return ""
	})
	books, err := witness.Books(t.Context(), connector.Inquiry{Through: late.ID})
	held := books.Held
	if err != nil || len(held) != 2 || held[0].ID != old.ID || held[1].ID != late.ID || books.Confirmed.Count != 1 {
		t.Errorf("the books are %+v, and the error is %v", books, err)
	}
}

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
