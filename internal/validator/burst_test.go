package validator_test

import (
	"context"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify/certifytest"
	"harbourline.example/calltree/internal/protocol/genesis"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/race"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// spreader is a contract whose method spread makes some calls to the ledger named right.
func spreader() []contract.Definition {
	type none struct{}
	type spread struct {
		Calls int `json:"calls"`
	}
	const take contract.Remote[none, none] = "right/pay.take"
	return []contract.Definition{{Name: "pay", Version: 1, Program: contract.Native{Methods: map[string]contract.Handler{
		"take": contract.Func(func(contract.Context, none) (none, error) { return none{}, nil }, contract.CalledBy("left/pay")),
		"spread": contract.Func(func(ctx contract.Context, s spread) (none, error) {
			for range s.Calls {
				take.Start(ctx, none{})
			}
			return none{}, nil
		}, contract.AnyMember),
	}}}}
}

// newPair is a cluster of two ledgers that run spreader, with default limits.
func newPair(t *testing.T, signers []client.Signer) *cluster {
	ctx, cancel := context.WithTimeout(t.Context(), 2*patience)
	t.Cleanup(cancel)
	c := &cluster{t: t, ctx: ctx}
	c.reservePorts()
	var members []*wire.Member
	for _, signer := range signers {
		public, err := identity.PublicKey(signer.Key)
		c.must(err)
		members = append(members, &wire.Member{Name: signer.Name, PublicKey: public})
	}
	var ledgers []*wire.LedgerGenesis
	for _, name := range []string{"left", "right"} {
		set := &wire.ValidatorSet{Ledger: name, Scheme: wire.Scheme_SCHEME_ED25519}
		ledger := &wire.LedgerGenesis{
			Validators: set, Engine: "simplex", Contracts: []*wire.ContractVersion{{Name: "pay", Version: 1}}, Format: limits.Format,
		}
		for seat := range seven.Seats {
			v := c.newValidator(fmt.Sprint(name, seat))
			v.Ledger, v.Contracts, v.LogBytes, v.Log = ledger, spreader(), 0, slog.New(slog.DiscardHandler)
			c.seats, set.Validators = append(c.seats, v), append(set.Validators, v.public)
		}
		ledgers = append(ledgers, ledger)
	}
	file, err := genesis.Assemble("pair", members, ledgers)
	c.must(err)
	trust, err := receipt.FromGenesis(file.Bytes)
	c.must(err)
	for _, v := range c.seats {
		v.Genesis = file
	}
	c.client = client.New(client.Config{Trust: trust})
	t.Cleanup(c.client.Close)
	return c
}

// The deals have the most signers, the longest names and the most calls, so together they send far more than a block takes.
func TestABurstOfLegalDealsDoesNotKillAStream(t *testing.T) {
	var signers []client.Signer
	for n := range limits.Signers {
		name := fmt.Sprintf("%064d", n)
		signers = append(signers, client.Signer{Name: name, Key: certifytest.Key(name)})
	}
	c := newPair(t, signers)
	commit := func(deals, calls int) {
		t.Helper()
		var burst []*client.Pending
		for range deals {
			burst = append(burst, c.client.Submit(client.Call{
				Method: "left/pay.spread", Args: fmt.Appendf(nil, `{"calls":%d}`, calls), Signers: signers, Patience: patience,
				Deadline: limits.DefaultDeadlineMs * time.Millisecond * race.Slowdown,
			}))
		}
		for _, deal := range burst {
			_, err := deal.Applied(c.ctx)
			c.must(err)
		}
	}
	c.start(c.seats...)
	c.ready(c.seats...)
	commit(1, 1)
	commit(120, limits.FanOut)
	commit(1, 1)

	c.stop(c.seats...)
	c.start(c.seats...)
	c.ready(c.seats...)
	commit(1, 1)
}
