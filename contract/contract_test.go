package contract_test

import (
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const (
	items contract.Records[item] = "item/"
	coins contract.Balances      = "coins/"
)

type (
	item struct {
		N int `json:"n"`
	}
	none    struct{}
	methods = map[string]contract.Handler
)

// start runs one contract, c, on the ledgers near and far.
func start(t *testing.T, state map[string]any, m methods) *contracttest.Network {
	contracts := []contract.Definition{{Name: "c", Version: 1, Program: contract.Native{Methods: m}}}
	return contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob"},
		Ledgers: []contracttest.Ledger{{Name: "near", Contracts: contracts, State: state}, {Name: "far", Contracts: contracts}},
	})
}

// method is one without arguments that any member, and the contract itself, may call.
func method[R any](run func(contract.Context) R) contract.Handler {
	return contract.Func(func(ctx contract.Context, _ none) (R, error) { return run(ctx), nil },
		contract.AnyMember, contract.CalledBy("near/c"))
}

func TestRulesSayWhoMayCall(t *testing.T) {
	nothing := func(contract.Context, none) (none, error) { return none{}, nil }
	network := start(t, nil, methods{
		"nobody":  contract.Func(nothing),
		"members": contract.Func(nothing, contract.AnyMember),
		"alice":   contract.Func(nothing, contract.SignedBy("alice")),
		"near":    contract.Func(nothing, contract.CalledBy("near/c")),
		"relay": contract.Func(func(ctx contract.Context, name string) (none, error) {
			return contract.Remote[none, none](name).Forward(ctx, none{})
		}, contract.AnyMember),
	})
	for name, want := range map[string][4]bool{ // directly by alice and by bob; for alice through near and through far
		"nobody":  {false, false, false, false},
		"members": {true, true, false, false},
		"alice":   {true, false, false, false},
		"near":    {false, false, true, false},
	} {
		target := "far/c." + name
		for i, call := range []*contracttest.Submission{
			network.Call(target, none{}, "alice"), network.Call(target, none{}, "bob"),
			network.Call("near/c.relay", target, "alice"), network.Call("far/c.relay", target, "alice"),
		} {
			if call.Committed() != want[i] || !want[i] && call.Code != contract.Unauthorized {
				t.Errorf("%s, caller %d: %v", name, i, call)
			}
		}
	}
}

func TestOnlyAuditorsReadByDefault(t *testing.T) {
	network := start(t, map[string]any{"c/coins/a": 1}, nil)
	if network.MayRead("alice", "near/c/coins/a") || !network.MayRead(contracttest.Auditor, "near/c/coins/a") {
		t.Error("wrong readers")
	}
}

func TestEveryWayToFailAbortsTheTree(t *testing.T) {
	state := map[string]any{"c/coins/a": 5, "c/item/taken": item{1}, "c/item/odd": "text"}
	for name, c := range map[string]struct {
		code string
		run  func(contract.Context) error
	}{
		"error":           {contract.Failed, func(contract.Context) error { return errors.New("no") }},
		"panic":           {contract.Failed, func(contract.Context) error { panic("no") }},
		"own code":        {"sold_out", func(ctx contract.Context) error { ctx.Reject("sold_out", "no"); return nil }},
		"missing signer":  {contract.Unauthorized, func(ctx contract.Context) error { ctx.RequireSigner("bob"); return nil }},
		"overdraft":       {contract.Insufficient, func(ctx contract.Context) error { coins.Debit(ctx, "a", 6); return nil }},
		"negative debit":  {contract.Invalid, func(ctx contract.Context) error { coins.Debit(ctx, "a", -1); return nil }},
		"negative credit": {contract.Invalid, func(ctx contract.Context) error { coins.Credit(ctx, "a", -1); return nil }},
		"no balance":      {contract.NotFound, func(ctx contract.Context) error { coins.Credit(ctx, "b", 0); return nil }},
		"taken key":       {contract.Invalid, func(ctx contract.Context) error { items.Insert(ctx, "taken", item{}); return nil }},
		"mistyped record": {contract.Failed, func(ctx contract.Context) error { items.Get(ctx, "odd"); return nil }},
		"mistyped result": {contract.Failed, func(ctx contract.Context) error {
			contract.Remote[none, item]("far/c.write").Call(ctx, none{})
			return nil
		}},
	} {
		t.Run(name, func(t *testing.T) {
			network := start(t, state, methods{
				"write": method(func(ctx contract.Context) none { items.Put(ctx, "far", item{}); return none{} }),
				"fail": contract.Func(func(ctx contract.Context, _ none) (none, error) {
					ctx.Emit("tried", 1)
					return contract.Remote[none, none]("far/c.write").Call(ctx, none{}), c.run(ctx)
				}, contract.AnyMember),
			})
			before := network.State()
			network.Call("near/c.fail", none{}, "alice").MustAbort(c.code)
			if !maps.Equal(network.State(), before) || len(network.Holds())+len(network.Events()) > 0 {
				t.Errorf("left %v, %v and %v", network.State(), network.Holds(), network.Events())
			}
		})
	}
}

func TestScanCrossesPagesAndSeesOwnWrites(t *testing.T) {
	state, want := map[string]any{"c/item/b0": item{-1}, "c/coins/a": 5}, []string{}
	for n := range 250 {
		state[fmt.Sprintf("c/item/a%03d", n)] = item{n}
		if n > 10 && n != 120 {
			want = append(want, fmt.Sprintf("a%03d=%d", n, n))
		}
	}
	network := start(t, state, methods{"list": method(func(ctx contract.Context) (found []string) {
		items.Delete(ctx, "a120")
		items.Put(ctx, "az", item{7})
		coins.Credit(ctx, "a", 1)
		for key, each := range items.Scan(ctx, "a", "a010") {
			found = append(found, fmt.Sprintf("%s=%d", key, each.N))
		}
		for key, amount := range coins.Scan(ctx, "", "") {
			found = append(found, fmt.Sprintf("%s=%d", key, amount))
		}
		return found
	})})
	var got []string
	network.Call("near/c.list", none{}, "alice").MustCommit(&got)
	if want = append(want, "az=7", "a=6"); !slices.Equal(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestForwardWithJoinsResults(t *testing.T) {
	type own struct{ Caller, Submitter string }
	type joined struct {
		own
		item
	}
	network := start(t, nil, methods{
		"count": method(func(ctx contract.Context) item { return item{len(ctx.Signers())} }),
		"pass": contract.Func(func(ctx contract.Context, _ none) (joined, error) {
			count := contract.Remote[none, item]("far/c.count")
			return contract.ForwardWith[joined](ctx, count, none{}, own{ctx.Caller(), ctx.Submitter()})
		}, contract.CalledBy("near/c")),
		"ask": method(func(ctx contract.Context) joined {
			return contract.Remote[none, joined]("near/c.pass").Call(ctx, none{})
		}),
	})
	var got joined
	network.Call("near/c.ask", none{}, "bob", "alice").MustCommit(&got)
	if want := (joined{own{"near/c", "bob"}, item{2}}); got != want {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestPeekHoldsUpNoWriterButGetDoes(t *testing.T) {
	for name, read := range map[string]func(contract.Context, string) (item, bool){"peek": items.Peek, "get": items.Get} {
		network := start(t, map[string]any{"c/item/x": item{1}}, methods{
			"idle":  method(func(contract.Context) none { return none{} }),
			"write": method(func(ctx contract.Context) none { items.Put(ctx, "x", item{2}); return none{} }),
			"read": method(func(ctx contract.Context) item {
				seen, _ := read(ctx, "x")
				contract.Remote[none, none]("far/c.idle").Call(ctx, none{})
				return seen
			}),
		})
		release := network.HoldBack(contracttest.Message{Kind: contracttest.Result})
		reader, writer := network.Call("near/c.read", none{}, "alice"), network.Call("near/c.write", none{}, "bob")
		if writer.Decided != (name == "peek") {
			t.Errorf("%s: %v", name, writer)
		}
		release()
		var seen item
		if reader.MustCommit(&seen); seen.N != 1 || !writer.Committed() {
			t.Errorf("%s: the reader saw %v, and %v", name, seen, writer)
		}
	}
}
