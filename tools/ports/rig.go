package main

import (
	"context"
	_ "embed" // for the contracts
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/devnet"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/wire"
)

// Deals begin on title, and the port is on cash.
const (
	title, cash    = "title", "cash"
	registry       = title + "/registry"
	buyer, auditor = "buyer", "auditor"
	openingBalance = 1_000_000_000
)

var (
	//go:embed registry.star
	registrySource string
	//go:embed native.star
	nativeSource string
)

// rig is two ledgers, a port, its witnesses and its outside system.
type rig struct {
	options
	system  outside
	network *devnet.Network
	client  *client.Client
	port    *wire.Port
	// connectors are the honest witnesses' processes.
	connectors []*exec.Cmd
	background sync.WaitGroup
}

func (r *rig) start(ctx context.Context) error {
	if err := r.startNetwork(ctx); err != nil {
		return err
	}
	if r.earlier != "" { // A port needs the newest format.
		if err := r.upgrade(ctx, cash); err != nil {
			return err
		}
	}
	if err := errors.Join(r.activate(ctx, title, "registry", registrySource), r.fundNative(ctx)); err != nil {
		return err
	}
	if err := r.system.setUp(ctx, r); err != nil {
		return err
	}
	for _, name := range r.port.Witnesses[r.witnesses-r.liars:] {
		r.background.Go(func() { r.lie(ctx, name) })
	}
	return r.startConnectors()
}

func (r *rig) startNetwork(ctx context.Context) (err error) {
	config := devnet.Config{
		Members: slices.Concat([]string{buyer, auditor}, r.names("w"), r.names("next")), Auditors: []string{auditor},
		Ledgers:       []devnet.Ledger{{Name: title, Seats: r.seats}, {Name: cash, Seats: r.seats}},
		NetworkFaults: r.sites || slices.Contains(r.faults, "isolate-root"), Earlier: r.earlier,
	}
	if r.sites {
		config.Layout = geography.FourSites([]string{title, cash})
	}
	if slices.Contains(r.faults, "upgrade") {
		config.Ledgers[0].Format = limits.Format - 1
	}
	r.network, err = devnet.Start(ctx, config)
	if err != nil {
		return err
	}
	trust, err := r.network.Trust()
	if err == nil {
		r.client = client.New(client.Config{Trust: trust})
	}
	return err
}

// names returns a name for each witness.
func (r *rig) names(prefix string) (names []string) {
	for i := range r.witnesses {
		names = append(names, fmt.Sprint(prefix, i))
	}
	return names
}

func (r *rig) signer(name string) client.Signer {
	return client.Signer{Name: name, Key: r.network.Keys[name]}
}

// call is one that the buyer signs.
func (r *rig) call(method string, args any) client.Call {
	encoded, err := json.Marshal(args)
	if err != nil {
		panic(err)
	}
	return client.Call{Method: method, Args: encoded, Signers: []client.Signer{r.signer(buyer)}}
}

// activate takes no source for a contract in Go.
func (r *rig) activate(ctx context.Context, ledger, name, source string) error {
	activation := &wire.Activation{Contract: &wire.ContractVersion{Name: name, Version: 1}, Source: source}
	return r.network.Enact(ctx, &wire.Proposal{Ledger: ledger, Change: &wire.Proposal_Activation{Activation: activation}})
}

func (r *rig) fundNative(ctx context.Context) error {
	if r.share >= 100 {
		return nil
	}
	if err := r.activate(ctx, cash, "native", nativeSource); err != nil {
		return err
	}
	var calls errgroup.Group
	calls.SetLimit(200)
	for account := range r.accounts {
		calls.Go(func() error {
			_, err := r.client.Do(ctx, r.call("cash/native.fund", map[string]int{"account": account, "amount": openingBalance}))
			return err
		})
	}
	return calls.Wait()
}

// openPort fills in the witnesses, and has governance open the port.
func (r *rig) openPort(ctx context.Context, settings *wire.Port) error {
	r.port, settings.Witnesses = settings, r.names("w")
	return r.enactPort(ctx)
}

func (r *rig) enactPort(ctx context.Context) error {
	return r.network.Enact(ctx, &wire.Proposal{Ledger: cash, Change: &wire.Proposal_Port{Port: r.port}})
}

func (r *rig) portName() string { return cash + "/" + r.port.Name }

func (r *rig) close() (err error) {
	r.killConnectors()
	r.background.Wait()
	if r.client != nil {
		r.client.Close()
	}
	if r.network != nil {
		err = errors.Join(r.network.Err(), r.network.Close())
	}
	return errors.Join(err, r.system.close())
}
