//go:build outside

package chain_test

import (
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
