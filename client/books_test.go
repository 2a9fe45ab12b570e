package client_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/cockroachdb/pebble/v2/vfs"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/archive"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/wire"
	"harbourline.example/calltree/wire/wireconnect"
)

const (
	bobsBalance  = "cash/bank/of/bob"
	firstBalance = 1_000_000
)

// bank is a script whose blocks a real ledger executes. Its clock gains a second in each.
type bank struct {
	*script
	ledger *ledger.Ledger
	format uint32
	nowMs  int64
	calls  int
	// changes are those that have been made to bob's balance.
	changes []client.Change
	// reads counts the blocks that validators have read from the archive.
	reads atomic.Int64
}

type credit struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

func bankProgram() contract.Program {
	const balances = contract.Balances("of/")
	own := func(member, key string) bool { return key == "of/"+member || strings.HasPrefix(key, "of/"+member+":") }
	return contract.Native{Readable: own, Statements: own, Methods: map[string]contract.Handler{
		"credit": contract.Func(func(ctx contract.Context, c credit) (struct{}, error) {
			balances.Credit(ctx, c.To, c.Amount)
			ctx.EmitTo([]string{c.To}, "credited", c)
			return struct{}{}, nil
		}, contract.AnyMember),
	}}
}

// credulous takes every signature for good. The validators' doors have checked those of clients.
type credulous struct{ testbed.Verifier }

func (credulous) Signatures(claims []identity.Claim) []bool {
	return slices.Repeat([]bool{true}, len(claims))
}

type countedFiles struct {
	vfs.FS
	opened *atomic.Int64
}

func (c countedFiles) Open(name string, options ...vfs.OpenOption) (vfs.File, error) {
	c.opened.Add(1)
	return c.FS.Open(name, options...)
}

// newBank keeps so many bytes of history, or all of it. Its tests do not run in parallel, since their statements have only the
// client's usual patience, and the package's other tests can starve them for longer.
func newBank(t *testing.T, kept int64, accounts ...string) *bank {
	return newBankOn(newScript(t), kept, accounts...)
}

func newBankOn(s *script, kept int64, accounts ...string) *bank {
	b := &bank{script: s, format: limits.Format, nowMs: time.Now().Add(-24 * time.Hour).UnixMilli()}
	b.found(kept, accounts...)
	for _, d := range b.doors {
		d.take = func(requests []pool.Request) bool {
			payload := new(wire.Payload)
			for _, r := range requests {
				payload.Queries = append(payload.Queries, r.Raw)
			}
			go b.block(payload)
			return true
		}
	}
	return b
}

// found gives the bank an empty history.
func (b *bank) found(kept int64, accounts ...string) {
	t := b.t
	if err := b.archive.Close(); err != nil {
		t.Fatal(err)
	}
	b.replaceArchive(must(archive.OpenOn(countedFiles{vfs.Default, &b.reads}, t.TempDir(), 0, kept)), 0)
	store := testbed.Store{}
	for _, name := range append(accounts, "alice", "bob") {
		if err := ledger.Import(store, "bank/of/"+name, fmt.Append(nil, firstBalance)); err != nil {
			t.Fatal(err)
		}
	}
	founding := &wire.LedgerGenesis{Validators: b.committee.Set, Contracts: []*wire.ContractVersion{
		{Name: "bank", Version: 1}, {Name: "bills", Version: 1},
	}}
	if b.format == limits.Format {
		founding.Format = b.format
	}
	b.ledger = must(ledger.New(ledger.Config{
		Consortium: b.genesis.ID, Genesis: b.genesis.Genesis, Store: store, Verifier: credulous{},
		Ledger:    founding,
		Contracts: []contract.Definition{{Name: "bank", Version: 1, Program: bankProgram()}, billsContract()},
	}))
}

func (b *bank) block(payload *wire.Payload) (header *wire.Header) {
	b.with(func() {
		if b.t.Context().Err() != nil {
			return
		}
		b.nowMs += 1000
		for _, v := range b.committee.Set.Validators {
			signature := &wire.Signature{PublicKey: v.NodeKey}
			payload.Readings = append(payload.Readings, &wire.Reading{TimeMs: b.nowMs, Height: b.height, Signature: signature})
		}
		payload.Version = b.format
		result := must(b.ledger.Execute(ledger.Decode(b.genesis.ID, "cash", testbed.Encode(payload), credulous{})))
		header, b.height = result.Header, result.Header.Height
		certificate := b.committee.Seal(b.genesis.ID, header)
		if err := b.archive.Append(archive.Block(result, certificate)); err != nil {
			b.t.Error(err)
		}
		b.view.Store(result.View)
		for _, d := range b.doors {
			d.server.Publish(result, certificate)
		}
	})
	return header
}

// credit makes one block, in which alice and the auditor credit an account with each amount.
func (b *bank) credit(to string, amounts ...int64) {
	payload, first := new(wire.Payload), b.calls
	for _, amount := range amounts {
		b.calls++
		payload.Calls = append(payload.Calls, must(request.SignCall(&wire.Call{
			Version: limits.Version, Consortium: b.genesis.ID, Method: "cash/bank.credit", Signers: []string{"alice", "auditor"},
			Id: fmt.Sprintf("%064d", b.calls), Args: fmt.Appendf(nil, `{"to":%q,"amount":%d}`, to, amount),
			ExpiresMs: time.Now().UnixMilli(),
		}, 1, testbed.KeyOf("alice"), testbed.KeyOf("auditor"))))
	}
	header := b.block(payload)
	for i, amount := range amounts {
		if to == "bob" {
			b.changes = append(b.changes, client.Change{
				Root: "cash", Submitter: "alice", ID: fmt.Sprintf("%064d", first+i+1), Amount: amount,
				Balance: b.balanceAfter(header.Height) + amount, Height: header.Height, Time: time.UnixMilli(header.TimeMs).UTC(),
			})
		}
	}
}

func (b *bank) balanceAfter(height uint64) int64 {
	for _, change := range slices.Backward(b.changes) {
		if change.Height <= height {
			return change.Balance
		}
	}
	return firstBalance
}

// statement joins the sheets of bob's statement, each of which must open where the last one closed.
func statement(ctx context.Context, c *client.Client, period client.Period) (whole client.Sheet, sheets int, _ error) {
	for sheet, err := range c.Statement(ctx, bob, bobsBalance, period) {
		if err != nil {
			return whole, sheets, err
		}
		if sheets++; sheets == 1 {
			whole.From, whole.Opening = sheet.From, sheet.Opening
		} else if sheet.From != whole.To || sheet.Opening != whole.Closing {
			return whole, sheets, errors.New("a sheet does not open where the last one closed")
		}
		whole.To, whole.Closing = sheet.To, sheet.Closing
		whole.Changes, whole.Refuted = append(whole.Changes, sheet.Changes...), append(whole.Refuted, sheet.Refuted...)
	}
	return whole, sheets, nil
}

// expect fetches bob's statement, which must have just the changes of the blocks above one height and up to another.
func (b *bank) expect(c *client.Client, period client.Period, after, upTo uint64) (client.Sheet, int) {
	b.t.Helper()
	got, sheets, err := statement(b.t.Context(), c, period)
	want := slices.DeleteFunc(slices.Clone(b.changes), func(c client.Change) bool { return c.Height <= after || c.Height > upTo })
	if err != nil || !slices.Equal(got.Changes, want) ||
		got.Opening != b.balanceAfter(after) || got.Closing != b.balanceAfter(upTo) {
		b.t.Fatalf("%+v: %d changes from %d to %d (%v), want %d from %d to %d",
			period, len(got.Changes), got.Opening, got.Closing, err, len(want), b.balanceAfter(after), b.balanceAfter(upTo))
	}
	return got, sheets
}

func between(after, upTo uint64) client.Period {
	return client.Period{From: client.Bound{Cursor: client.AfterHeight(after)}, To: client.Bound{Cursor: client.AfterHeight(upTo)}}
}

// meddler changes a validator's replies about statements, or the requests before it reads them.
type meddler struct {
	wireconnect.ValidatorServiceHandler
	hear   func(*wire.PostingsRequest)
	reply  func(*wire.PostingsResponse)
	locate func(*wire.LocateRequest)
}

func (m meddler) Postings(
	ctx context.Context, req *connect.Request[wire.PostingsRequest],
) (*connect.Response[wire.PostingsResponse], error) {
	if m.hear != nil {
		m.hear(req.Msg)
	}
	reply, err := m.ValidatorServiceHandler.Postings(ctx, req)
	if err == nil && m.reply != nil {
		m.reply(reply.Msg)
	}
	return reply, err
}

func (m meddler) Locate(
	ctx context.Context, req *connect.Request[wire.LocateRequest],
) (*connect.Response[wire.LocateResponse], error) {
	if m.locate != nil {
		m.locate(req.Msg)
	}
	return m.ValidatorServiceHandler.Locate(ctx, req)
}

func (b *bank) meddle(seats int, m meddler) {
	for _, d := range b.doors[:seats] {
		m.ValidatorServiceHandler = d.server
		d.become(m)
	}
}

func codeOf(err error) string {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		return failure.Code
	}
	return fmt.Sprint(err)
}
