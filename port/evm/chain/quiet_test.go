//go:build outside

package chain_test

import (
	"context"
	"encoding/json"
	"errors"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port/evm/chain"
)

// This chain makes a block only for a transaction. Its node loses the first one once, or as often as that is sent.
func TestOutsideALostTransactionDoesNotStopAQuietChain(t *testing.T) {
	for name, always := range map[string]bool{"once": false, "always": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			node := anvil.For(t, anvil.Options{})
			_, unfunded := node.Account(ctx, "carrier")
			key, badKey := chain.ParseKey(anvil.Key("carrier"))
			if err := errors.Join(unfunded, badKey, node.Mine(ctx, 1)); err != nil {
				t.Fatal(err)
			}
			var first atomic.Pointer[string]
			account := chain.NewAccount(node.Relay(t, func(method string, params []json.RawMessage) string {
				if method != "eth_sendRawTransaction" {
					return ""
				}
				if raw := string(params[0]); first.CompareAndSwap(nil, &raw) || always && raw == *first.Load() {
					var signed chain.Data
					_ = json.Unmarshal(params[0], &signed)
					hash := chain.Keccak(signed)
					reply, _ := json.Marshal(map[string]chain.Data{"result": hash[:]})
					return string(reply)
				}
				return ""
			}), key, 0)
			message := chain.Message{To: key.Address(), Gas: 21_000}
			_, err := account.Do(ctx, message)
			if always && errors.Is(err, chain.ErrLost) {
				_, err = account.Do(ctx, message)
			}
			if err != nil {
				t.Error(err)
			}
		})
	}
}
