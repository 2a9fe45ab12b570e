package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"slices"
	"strconv"
	"strings"

	"harbourline.example/calltree/client"
)

// checkBooks waits until the port has no open orders. It then compares what clients were told with the titles, and those with
// every balance outside. Last, it runs `port audit`.
func (r *rig) checkBooks(ctx context.Context, deals []*deal) error {
	if err := r.awaitIdle(ctx); err != nil {
		return err
	}
	sold, err := r.titles(ctx)
	if err != nil {
		return err
	}
	changes, paid := make([]int64, r.accounts), 0
	for _, d := range deals {
		p, moved := sold[d.Cargo]
		if err := d.check(moved, p, slices.Contains(r.faults, "take-fee")); err != nil {
			return fmt.Errorf("the sale %+v %w", d.sale, err)
		}
		if moved && !d.native() {
			changes[p.Payer] -= p.Amount
			changes[p.Payee] += p.Amount
			paid++
		}
	}
	balances, escrow, err := r.system.balances(ctx)
	if err != nil {
		return err
	}
	wrong := 0
	for account, change := range changes {
		if balances[account] != openingBalance+change {
			wrong++
		}
	}
	fmt.Printf("%d titles were paid for outside. %d of %d balances are wrong, and %d is in escrow.\n",
		paid, wrong, r.accounts, escrow)
	if wrong > 0 || escrow != 0 || paid == 0 {
		return errors.New("the outside books do not match the titles")
	}
	return r.audit(ctx)
}

func (r *rig) awaitIdle(ctx context.Context) error {
	return eventually(ctx, func() error {
		_, open, err := r.client.OpenOrders(ctx, r.signer(auditor), r.portName())
		if len(open) > 0 {
			return fmt.Errorf("%d orders stay open, such as %v", len(open), open[0])
		}
		return err
	})
}

func (d *deal) check(moved bool, recorded payment, takesFee bool) error {
	failure, failed := errors.AsType[*client.Error](d.err)
	doomed := d.Fails || d.Payment.Amount > openingBalance || takesFee && failed && failure.Code == "inexact"
	switch {
	case moved && (doomed || recorded != d.Payment):
		return errors.New("should not have moved its title")
	case moved != d.committed && !errors.Is(d.err, client.ErrUnknown):
		return fmt.Errorf("has moved its title: %v, but its client was told otherwise: %w", moved, d.err)
	case d.committed && d.err != nil, !doomed && errors.Is(d.err, client.ErrRejected):
		return fmt.Errorf("has failed: %w", d.err)
	}
	return nil
}

func (r *rig) titles(ctx context.Context) (map[int]payment, error) {
	const prefix = registry + "/cargo/"
	sold := map[int]payment{}
	for page, err := range r.client.List(ctx, r.signer(auditor), client.Listing{Prefix: prefix}) {
		if err != nil {
			return nil, err
		}
		for _, value := range page.Values {
			var p payment
			cargo, err := strconv.Atoi(strings.TrimPrefix(value.Key, prefix))
			if err := errors.Join(err, json.Unmarshal(value.JSON, &p)); err != nil {
				return nil, err
			}
			sold[cargo] = p
		}
	}
	return sold, nil
}

// audit also fails if the witnesses' own audits, which ran under load, have ever stopped the port.
func (r *rig) audit(ctx context.Context) error {
	if r.system.flags(0) == nil {
		return nil
	}
	status, _, err := r.client.OpenOrders(ctx, r.signer(auditor), r.portName())
	if status.GetReview() != 0 || err != nil {
		return errors.Join(err, errors.New("the port has been stopped, although nothing was lost"))
	}
	command := r.command([]string{"audit", r.portName(), "--as", auditor}, r.system.flags(-1)...)
	command.Stdout = os.Stdout
	return command.Run()
}
