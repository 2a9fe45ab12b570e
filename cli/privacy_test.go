package cli_test

import (
	"context"
	"errors"
	"fmt"
	"path/filepath"
	"strings"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/receipt"
	"harbourline.example/calltree/wire"
)

// pryer asks every question that the SDK has about one of alice's deals, and keeps each reply by the way it was asked.
type pryer struct {
	*client.Client
	ctx     context.Context
	signer  client.Signer
	replies map[string]string
}

func (p pryer) note(way string, reply any, err error) {
	if err == nil {
		p.replies[way] += fmt.Sprintf("%s\n", reply)
	}
}

func (p pryer) pry(id string) {
	values, err := p.Read(p.ctx, p.signer, "east/wallet/of/alice")
	p.note("read", fmt.Sprintf("wallet/of/alice %s", values), err)
	if outcome, err := p.Status(p.ctx, p.signer, "east", "alice", id); err == nil && outcome.Err() == nil {
		p.note("status", outcome.Outcome, nil)
	}
	for sheet, err := range p.Statement(p.ctx, p.signer, "east/wallet/of/alice", client.Period{}) {
		p.note("statement", fmt.Sprint(sheet), err)
	}
	for _, ledger := range p.Trust().Ledgers() {
		for page, err := range p.List(p.ctx, p.signer, client.Listing{Prefix: ledger}) {
			p.note("list", fmt.Sprint(page), err)
		}
		for _, everyone := range []bool{false, true} {
			for entry, err := range p.History(p.ctx, p.signer, ledger, client.Range{Everyone: everyone}) {
				p.note("history of "+ledger, entry.Leaf, err)
			}
		}
		validators, _ := p.Validators(ledger)
		for _, v := range validators {
			inspection, err := v.Inspect(p.ctx, p.signer)
			p.note("inspect", inspection, err)
			holds, err := v.Holds(p.ctx, p.signer, "", "")
			p.note("holds", holds, err)
			_ = v.Export(p.ctx, p.signer, func(key string, _ []byte) error {
				p.note("export", key, nil)
				return nil
			})
		}
	}
}

// learnt reports whether a way of asking told of the deal or of alice's balance.
func (p pryer) learnt(way, id string) bool {
	return strings.Contains(p.replies[way], id) || strings.Contains(p.replies[way], "wallet/of/alice")
}

func testPrivacyInTheSDK(u user, dir string) {
	const id = "known-only-to-alice"
	trust, err := receipt.Load(filepath.Join(dir, "genesis.pb"))
	must(u.T, err)
	c := client.New(client.Config{Trust: trust})
	defer c.Close()
	ctx, cancel := context.WithTimeout(u.Context(), patience)
	defer cancel()
	as := func(name string) pryer {
		key, err := identity.ReadKey(filepath.Join(dir, "members", name+".key"))
		must(u.T, err)
		return pryer{c, ctx, client.Signer{Name: name, Key: key}, map[string]string{}}
	}
	alice, bob, auditor := as("alice"), as("bob"), as("auditor")
	deal := client.Call{ID: id, Method: "east/wallet.pay", Args: []byte(`{"ledger":"west","amount":7}`), Patience: patience}
	deal.Signers = []client.Signer{alice.signer}
	_, err = c.Do(ctx, deal)
	must(u.T, err)

	auditor.pry(id)
	for _, way := range []string{"read", "list", "statement", "status", "history of east", "history of west", "export"} {
		if !auditor.learnt(way, id) {
			u.Errorf("%s showed the auditor nothing, so it proves nothing about bob", way)
		}
	}
	for _, name := range []string{"bob", "alice", "auditor", "east-v0"} {
		impostor := pryer{c, ctx, client.Signer{Name: name, Key: bob.signer.Key}, map[string]string{}}
		impostor.pry(id)
		for way := range impostor.replies {
			if impostor.learnt(way, id) || name != "bob" {
				u.Errorf("bob's key, under the name %s, got this from %s:\n%s", name, way, impostor.replies[way])
			}
		}
	}

	deal.Signers[0].Key = bob.signer.Key
	if outcome, err := c.Do(ctx, deal); outcome != nil || !errors.Is(err, client.ErrUnknown) {
		u.Errorf("repeating alice's call under bob's key gave %v, %v", outcome, err)
	}
	deal.Signers, deal.DryRun = []client.Signer{bob.signer}, true
	rehearsal, err := c.Do(ctx, deal)
	must(u.T, err)
	spans, err := rehearsal.Spans()
	must(u.T, err)
	if shown := fmt.Sprint(spans); rehearsal.Status != wire.Status_STATUS_REHEARSED ||
		!strings.Contains(shown, "east/wallet/of/bob") || strings.Contains(shown, "of/fees") {
		u.Errorf("bob's dry run under the same id gave %v, with %s", rehearsal.Status, shown)
	}
}
