//go:build outside

package evm_test

import (
	"encoding/json"
	"sync/atomic"
	"testing"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
)

func TestOutsideAPageIsDividedToFitANodesFeeCap(t *testing.T) {
	w := newWorld(t)
	const tries, mostGas = 100, 3_000_000
	var rehearsed atomic.Uint64
	node := w.chain.Relay(w, func(method string, params []json.RawMessage) string {
		var call struct{ Gas chain.Quantity }
		if method == "eth_call" && json.Unmarshal(params[0], &call) == nil && call.Gas > 0 {
			rehearsed.Store(uint64(call.Gas))
		}
		const refusal = `{"error": {"code": -32000, "message": "tx fee (1.20 ether) exceeds the configured cap (1.00 ether)"}}`
		return map[bool]string{true: refusal}[method == "eth_sendRawTransaction" && rehearsed.Load() > mostGas]
	})
	carrier := chain.NewAccount(node, must(chain.ParseKey(anvil.Key("carrier"))), 0)
	var orders []port.Order
	for range tries {
		orders = append(orders, w.pay(w.coin, 1))
	}
	must(must(evm.Open(t.Context(), evm.Config{Node: node, Place: w.place, Carrier: carrier})).Carry(t.Context(), w.page(orders...)))
	w.has(w.coin, opening-tries, 0, tries)
}
