package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"harbourline.example/calltree/port/evm/tokens"
)

// movers is how many accounts keep withdrawing and depositing during the load.
const movers = 50

// vault pays with tokens that have been deposited. In the end every account withdraws all that it has, so the balances that are
// checked are the token's own.
type vault struct {
	erc20
	begin    sync.Once
	lastDeal atomic.Int64
	moves    atomic.Int64
	moving   sync.WaitGroup
}

func (v *vault) setUp(ctx context.Context, r *rig) error {
	if err := v.erc20.setUp(ctx, r); err != nil {
		return err
	}
	return v.callForEach(ctx, "deposit", func(n int) any { return movement(n, openingBalance) })
}

func movement(n int, amount int64) tokens.Movement {
	return tokens.Movement{Token: tokenName, Account: account(n), Amount: amount}
}

func (v *vault) call(p payment) (string, any) {
	v.lastDeal.Store(time.Now().UnixMilli())
	v.begin.Do(func() {
		for n := range min(movers, len(v.owners)) {
			v.moving.Go(func() { v.move(n) })
		}
	})
	return v.method("pay"), p.ofTokens()
}

// move goes on for as long as deals are sent. Whichever of its calls fail, the account has as much on the chain and the ledger
// together.
func (v *vault) move(n int) {
	for turn := 0; time.Since(time.UnixMilli(v.lastDeal.Load())) < time.Second; turn++ {
		if v.do(context.Background(), []string{"withdraw", "deposit"}[turn%2], movement(n, 1000)) == nil {
			v.moves.Add(1)
		}
	}
}

func (v *vault) balances(ctx context.Context) ([]int64, int64, error) {
	v.moving.Wait()
	fmt.Printf("%d deposits and withdrawals were made beside the load.\n", v.moves.Load())
	keys := make([]string, len(v.owners))
	for n := range keys {
		keys[n] = v.rig.portName() + "/balance/" + account(n) + "/" + tokenName
	}
	values, err := v.rig.client.Read(ctx, v.rig.signer(buyer), keys...)
	amounts := make([]int64, len(values))
	for n, value := range values {
		err = errors.Join(err, json.Unmarshal(value, &amounts[n]))
	}
	if err == nil {
		err = v.callForEach(ctx, "withdraw", func(n int) any { return movement(n, amounts[n]) })
	}
	if err != nil {
		return nil, 0, err
	}
	return v.owned(ctx)
}
