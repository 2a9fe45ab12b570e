package cli_test

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/config"
)

// load is a steady flow of payments of 1 from alice on east, all of which must commit. None waits for another.
type load struct {
	*testing.T
	stopping atomic.Bool
	payers   sync.WaitGroup

	mu      sync.Mutex
	commits []commit
}

type commit struct {
	sent                      time.Time
	fee, startedMs, decidedMs int64
}

func startLoad(t *testing.T, dir, payeeLedger string) *load {
	network, err := config.OpenNetwork(dir)
	must(t, err)
	network.Vault = openSealedKey
	trust, err := network.Trust()
	must(t, err)
	key, err := network.Key("alice")
	must(t, err)
	c, l := client.New(client.Config{Trust: trust}), &load{T: t}
	t.Cleanup(func() {
		l.stop()
		c.Close()
	})
	call := client.Call{
		Method: "east/wallet.pay", Args: fmt.Appendf(nil, `{"ledger":%q,"amount":1}`, payeeLedger),
		Signers: []client.Signer{{Name: "alice", Key: key}}, Patience: patience,
	}
	l.payers.Go(func() {
		for ; !l.stopping.Load(); time.Sleep(20 * time.Millisecond) {
			l.payers.Go(func() { l.pay(c, call) })
		}
	})
	return l
}

func (l *load) pay(c *client.Client, call client.Call) {
	sent := time.Now()
	ctx, cancel := context.WithTimeout(l.Context(), patience)
	defer cancel()
	var result paid
	outcome, err := c.Do(ctx, call)
	if err == nil {
		err = json.Unmarshal(outcome.Result, &result)
	}
	if err != nil {
		if !l.Failed() {
			l.Errorf("a payment failed: %v", err)
		}
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.commits = append(l.commits, commit{sent, result.Fee, outcome.StartedMs, outcome.DecidedMs})
}

// await returns when a payment that is yet to be sent has committed with this fee.
func (l *load) await(fee int64) {
	l.Helper()
	for began := time.Now(); !l.Failed() && time.Since(began) < patience; time.Sleep(10 * time.Millisecond) {
		l.mu.Lock()
		commits := l.commits
		l.mu.Unlock()
		if slices.ContainsFunc(commits, func(c commit) bool { return c.fee == fee && c.sent.After(began) }) {
			return
		}
	}
	l.Fatalf("no payment with a fee of %d committed", fee)
}

func (l *load) stop() {
	l.stopping.Store(true)
	l.payers.Wait()
}

// audit ends the load, and checks that the ledgers hold exactly what its commits did.
func (l *load) audit(auditor user, payeeLedger string) {
	l.Helper()
	l.stop()
	var fees int64
	for _, commit := range l.commits {
		fees += commit.fee
	}
	count := int64(len(l.commits))
	got := [3]int64{auditor.balance("east", "alice"), auditor.balance("east", "fees"), auditor.balance(payeeLedger, "bob")}
	if want := [3]int64{firstBalance - count - fees, fees, firstBalance + count}; got != want {
		l.Errorf("payer, fees and payee have %v, want %v", got, want)
	}
}
