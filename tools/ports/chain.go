package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strconv"
	"time"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/internal/testing/anvil"
	"harbourline.example/calltree/port/evm"
	"harbourline.example/calltree/port/evm/chain"
	"harbourline.example/calltree/port/evm/tokens"
	"harbourline.example/calltree/wire"
)

const (
	tokenPort, tokenName = "tokens", "COIN"
	blockTime            = time.Second
)

// erc20 is a token on a chain that makes a block of 30 million gas each second. The first witness carries orders, and the second
// stands by.
type erc20 struct {
	rig    *rig
	chain  *anvil.Chain
	issuer *chain.Account
	token  evm.Token
	place  evm.Place
	owners []chain.Address
	// ready is the last block before the load.
	ready chain.Quantity
}

var habits = map[string]anvil.Habit{
	"pause-token": anvil.Reverts, "take-fee": anvil.TakesFee, "burn-gas": anvil.BurnsGas, "call-back": anvil.CallsBack,
}

func (e *erc20) setUp(ctx context.Context, r *rig) (err error) {
	e.rig = r
	for _, step := range []func(context.Context) error{e.startChain, e.openPort, e.fund, e.link} {
		if err := step(ctx); err != nil {
			return err
		}
	}
	head, err := e.chain.Block(ctx, chain.Latest)
	e.ready = head.Number
	return err
}

func (e *erc20) startChain(ctx context.Context) (err error) {
	e.chain, err = anvil.New(anvil.Options{BlockTime: blockTime, Free: true})
	if err != nil {
		return err
	}
	for _, name := range []string{"carrier0", "carrier1", "issuer"} {
		e.issuer, err = e.chain.Account(ctx, name)
		if err := errors.Join(err, os.WriteFile(e.keyFile(name), []byte(anvil.Key(name)), 0o600)); err != nil {
			return err
		}
	}
	code := anvil.Coin
	for _, name := range e.rig.faults {
		if habits[name] != anvil.Behaves {
			code = anvil.Unruly
		}
	}
	copy(e.token.Name[:], tokenName)
	e.token.Address, err = e.issuer.Create(ctx, code)
	return errors.Join(err, e.chain.Mine(ctx, e.rig.depth))
}

func (e *erc20) keyFile(name string) string {
	return filepath.Join(e.rig.network.Dir, name+".chain-key")
}

func (e *erc20) openPort(ctx context.Context) error {
	place, err := e.rig.deploy(tokenPort, append(e.flags(0),
		"--erc20", tokenName+"="+e.token.Address.String(), "--authority", e.issuer.Address().String(), "--delay", "5s")...)
	if err == nil {
		e.place, err = evm.ParsePlace(place)
	}
	if err != nil {
		return err
	}
	patience := evm.Timing{Block: blockTime, Final: time.Duration(e.rig.depth) * blockTime}.Patience()
	settings := &wire.Port{Name: tokenPort, Place: place, ChecksCertificates: true, PatienceMs: uint32(patience.Milliseconds())}
	return errors.Join(e.rig.activate(ctx, cash, tokenPort, ""), e.rig.openPort(ctx, settings), e.rig.startConnectors())
}

// fund gives each account an address that has the opening balance, and lets the buyer spend it.
func (e *erc20) fund(ctx context.Context) error {
	last := map[*chain.Account]chain.Sent{}
	for n := range e.rig.accounts {
		owner, err := e.chain.Account(ctx, account(n))
		if err != nil {
			return err
		}
		e.owners = append(e.owners, owner.Address())
		mint := anvil.Mint(e.token.Address, owner.Address(), openingBalance)
		for _, message := range []chain.Message{mint, e.place.Link(buyer), e.place.Approve(e.token)} {
			message.Gas = 100_000
			if last[owner], err = owner.Send(ctx, message); err != nil {
				return err
			}
		}
	}
	for owner, sent := range last {
		if _, err := owner.Await(ctx, sent); err != nil {
			return err
		}
	}
	return nil
}

func (e *erc20) link(ctx context.Context) error {
	return e.callForEach(ctx, "link", func(n int) any {
		return tokens.Link{Account: account(n), Address: e.owners[n].String(), Callers: []string{registry}}
	})
}

// callForEach calls a method of the port's contract for every account, and waits until the port is idle.
func (e *erc20) callForEach(ctx context.Context, method string, args func(account int) any) error {
	var calls errgroup.Group
	calls.SetLimit(250)
	for n := range e.owners {
		calls.Go(func() error { return e.do(ctx, method, args(n)) })
	}
	return errors.Join(calls.Wait(), e.rig.awaitIdle(ctx))
}

func (e *erc20) do(ctx context.Context, method string, args any) error {
	call := e.rig.call(e.method(method), args)
	call.Deadline = time.Minute
	_, err := e.rig.client.Do(ctx, call)
	return err
}

func (e *erc20) method(name string) string { return cash + "/" + tokenPort + "." + name }

func account(n int) string { return buyer + ":" + strconv.Itoa(n) }

func (p payment) ofTokens() tokens.Payment {
	return tokens.Payment{Token: tokenName, Payer: account(p.Payer), Payee: account(p.Payee), Amount: p.Amount}
}

func (e *erc20) call(p payment) (string, any) { return e.method("transfer"), p.ofTokens() }

func (e *erc20) flags(witness int) []string {
	flags := []string{"--evm", e.chain.URL, "--final", strconv.Itoa(e.rig.depth)}
	if witness == 0 || witness == 1 {
		flags = append(flags, "--chain-key", e.keyFile(fmt.Sprint("carrier", witness)))
	}
	if witness == 1 {
		flags = append(flags, "--standby")
	}
	return flags
}

func (e *erc20) balances(ctx context.Context) ([]int64, int64, error) {
	if err := e.printGas(ctx); err != nil {
		return nil, 0, err
	}
	return e.owned(ctx)
}

// owned asks the token what each account and the port have.
func (e *erc20) owned(ctx context.Context) (balances []int64, escrow int64, _ error) {
	token := chain.View{Node: e.chain.Node, Contract: e.token.Address, At: chain.Latest}
	for _, owner := range append([]chain.Address{e.place.Address}, e.owners...) {
		balance, err := token.Word(ctx, "balanceOf(address)", owner)
		if err != nil {
			return nil, 0, err
		}
		balances = append(balances, balance.Int().Int64())
	}
	return balances[1:], balances[0], nil
}

// printGas divides all the gas since the load began among the payments that were held.
func (e *erc20) printGas(ctx context.Context) error {
	head, err := e.chain.Block(ctx, chain.Latest)
	var gas, holds chain.Quantity
	for number := e.ready + 1; err == nil && number <= head.Number; number++ {
		block, unread := e.chain.Block(ctx, chain.Height(number))
		events, unlisted := e.chain.Events(ctx, e.place.Address, "Held(bytes16,bytes)", number, number)
		gas, holds, err = gas+block.GasUsed, holds+chain.Quantity(len(events)), errors.Join(unread, unlisted)
	}
	fmt.Printf("%d payments were held and ended in %d blocks, for %d gas each, with all pages and refused tries.\n",
		holds, head.Number-e.ready, gas/max(holds, 1))
	return err
}

func (e *erc20) faults() map[string]disturbance {
	faults := map[string]disturbance{"reorg": func(ctx context.Context) (err error) {
		for range 3 {
			err = errors.Join(err, e.chain.Reorg(ctx, 2))
			sleep(ctx, 4*blockTime+blockTime/3)
		}
		return err
	}}
	faults["freeze-chain"] = func(context.Context) error { return e.chain.Freeze(15 * blockTime) }
	faults["kill-carrier"] = func(context.Context) error { return e.rig.connectors[0].Process.Kill() }
	for name, habit := range habits {
		faults[name] = func(ctx context.Context) error {
			_, began := e.issuer.Do(ctx, anvil.Behave(e.token.Address, habit, e.place.Address, e.place.Enact().Input))
			sleep(ctx, 5*blockTime)
			return errors.Join(began, eventually(ctx, func() error {
				_, err := e.issuer.Do(ctx, anvil.Behave(e.token.Address, anvil.Behaves, chain.Address{}, nil))
				return err
			}))
		}
	}
	return faults
}

func (e *erc20) close() error {
	if e.chain == nil {
		return nil
	}
	return e.chain.Close()
}
