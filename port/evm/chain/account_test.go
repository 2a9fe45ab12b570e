//go:build outside

package chain_test

import (
	"encoding/json"
	"errors"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port/evm/chain"
)

func TestOutsideALostTransactionHoldsUpNoOther(t *testing.T) {
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	ctx, node := t.Context(), anvil.For(t, anvil.Options{})
	must(node.Ask(ctx, nil, "evm_setAutomine", false))
	account, err := node.Account(ctx, "carrier")
	must(err)
	message := chain.Message{To: account.Address(), Gas: 21_000}
	mine := func(baseFee chain.Quantity) {
		must(node.Ask(ctx, nil, "anvil_setNextBlockBaseFeePerGas", baseFee))
		must(node.Mine(ctx, 1))
	}
	send := func() chain.Sent {
		sent, err := account.Send(ctx, message)
		must(err)
		return sent
	}

	dropped := send()
	must(node.Ask(ctx, nil, "anvil_dropAllTransactions"))
	mine(chain.Gwei)
	send()
	mine(chain.Gwei)
	outpriced := send()
	for range 4 {
		mine(400 * chain.Gwei)
	}
	if _, err := account.Await(ctx, outpriced); !errors.Is(err, chain.ErrLost) {
		t.Fatalf("a transaction that offers too little gives %v", err)
	}
	next := send()
	mine(400 * chain.Gwei)
	for _, sent := range []chain.Sent{dropped, next} {
		_, err = account.Await(ctx, sent)
		must(err)
	}

	mine(chain.DefaultMostPrice + 1)
	if _, err := account.Send(ctx, message); err == nil || !strings.Contains(err.Error(), "may pay only 500") {
		t.Errorf("dear gas gives %v", err)
	}
}

func TestOutsideACarrierWithNoEtherOutlastsALossOnAFreeChain(t *testing.T) {
	ctx, node := t.Context(), anvil.For(t, anvil.Options{Gratis: true})
	relay := node.Relay(t, func(method string, _ []json.RawMessage) string {
		return map[bool]string{true: `{"result": "0x0"}`}[method == "eth_maxPriorityFeePerGas"]
	})
	key, badKey := chain.ParseKey(anvil.Key("poor"))
	account, message := chain.NewAccount(relay, key, 0), chain.Message{To: key.Address(), Gas: 21_000}
	setUp := errors.Join(badKey, node.Mine(ctx, 1), node.Ask(ctx, nil, "evm_setAutomine", false))
	_, err := account.Send(ctx, message)
	err = errors.Join(setUp, err, node.Ask(ctx, nil, "anvil_dropAllTransactions"), node.Mine(ctx, 5))
	if err != nil {
		t.Fatal(err)
	}
	if _, err := account.Send(ctx, message); err != nil {
		t.Error(err)
	}
}

func TestOutsideAnOfferIsWhatTheChainsPeersTakeAndItsBlocksHold(t *testing.T) {
	ctx, node := t.Context(), anvil.For(t, anvil.Options{Gratis: true})
	funded, err := node.Account(ctx, "carrier")
	key, badKey := chain.ParseKey(anvil.Key("carrier"))
	if err := errors.Join(err, badKey); err != nil {
		t.Fatal(err)
	}
	relay := node.Relay(t, func(method string, _ []json.RawMessage) string {
		return map[string]string{
			"eth_maxPriorityFeePerGas": `{"result": "0x0"}`, "eth_gasPrice": `{"result": "0x3e8"}`,
			"eth_estimateGas": `{"result": "0x1c00000"}`,
		}[method]
	})
	mined, err := chain.NewAccount(relay, key, 0).Do(ctx, chain.Message{To: funded.Address()})
	var sent struct{ Gas, MaxPriorityFeePerGas chain.Quantity }
	err = errors.Join(err, node.Ask(ctx, &sent, "eth_getTransactionByBlockNumberAndIndex", mined.BlockNumber, "0x0"))
	if err != nil || sent.Gas != 30_000_000 || sent.MaxPriorityFeePerGas != 1000 {
		t.Errorf("it has sent %+v: %v", sent, err)
	}
}
