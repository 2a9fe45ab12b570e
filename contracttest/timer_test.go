package contracttest_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

func TestATimerInGoHasOnlyItsContractsAuthority(t *testing.T) {
	type none struct{}
	type terms struct {
		Method string `json:"method"`
	}
	set := func(ctx contract.Context, args terms) (none, error) {
		ctx.Schedule(args.Method, contract.Timer{
			At: ctx.Time().Add(time.Hour), Method: args.Method, OnReject: "facts", Parties: []string{"bob"},
		})
		return none{}, nil
	}
	facts := func(ctx contract.Context, _ none) (string, error) {
		firing, _ := ctx.Firing()
		_, stillSet := ctx.Scheduled(firing.Name)
		return fmt.Sprint(ctx.Signers(), ctx.Time().Sub(firing.At) < time.Second, stillSet, " ", firing.Rejection), nil
	}
	borrow := func(ctx contract.Context, _ none) (none, error) {
		return contract.Remote[terms, none]("a/c.set").Call(ctx, terms{"facts"}), nil
	}
	program := contract.Native{Methods: map[string]contract.Handler{
		"set": contract.Func(set, contract.AnyMember), "facts": contract.Func(facts), "borrow": contract.Func(borrow),
	}}
	network := contracttest.New(t, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{
		{Name: "a", Contracts: []contract.Definition{{Name: "c", Version: 1, Program: program}}},
	}})
	network.Call("a/c.set", terms{"set"}, "alice").MustAbort(contract.Invalid)
	network.Call("a/c.set", terms{"facts"}, "alice").MustCommit(nil)
	network.Call("a/c.set", terms{"borrow"}, "alice").MustCommit(nil)
	require.Equal(t, []string{"bob"}, network.Timers()[0].Parties)
	network.Advance(time.Hour - time.Millisecond)
	require.Empty(t, network.Firings("facts"))
	network.Advance(time.Millisecond)
	require.JSONEq(t, `"[@a:c] true false "`, string(network.Fired("facts").Result))
	network.Advance(time.Second)
	require.JSONEq(t, `"[@a:c] true false unauthorized"`, string(network.Fired("borrow").Result))
}

func networkThatSchedules(t *testing.T, arguments string) *contracttest.Network {
	network := contracttest.New(t, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{{Name: "a"}}})
	network.DeploySource("a", "c", ringer+"def begin(ctx): ctx.schedule("+arguments+")\nmethod(begin, any_member = True)")
	return network
}

const ringer = "def ring(ctx, text): return text\nmethod(ring, takes = {'text': str})\n"

func TestABadTimerIsRejectedWhenItIsSet(t *testing.T) {
	for arguments, want := range map[string]string{
		`"", 0, "ring"`:                   "a timer's name",
		`"x" * 257, 0, "ring"`:            "a timer's name",
		`"x", -1, "ring"`:                 "between the years",
		`"x", ctx.time_ms * 1000, "ring"`: "between the years",
		`"x", 0, "rign"`:                  "rign",
		`"x", 0, "ring", {"text": ""}, on_reject = "rign"`:     "rign",
		`"x", 0, "ring", {"txet": ""}`:                         "the timer's arguments",
		`"x", 0, "ring", {"text": ""}, on_reject = "begin"`:    "the timer's arguments",
		`"x", 0, "ring", {"text": "x" * 5000}`:                 "4096 bytes",
		`"x", 0, "ring", {"text": ""}, parties = ["no one"]`:   "no one",
		`"x", 0, "ring", {"text": ""}, parties = ["bob"] * 65`: "64 parties",
	} {
		network := networkThatSchedules(t, arguments)
		require.Contains(t, network.Call("a/c.begin", struct{}{}, "alice").Reason, want, arguments)
		require.Empty(t, network.Timers())
	}
}

func TestATimerOutlastsAVersionThatCannotRunIt(t *testing.T) {
	network := networkThatSchedules(t, `"x", ctx.time_ms + 1000, "ring", {"text": "hello"}`)
	network.Call("a/c.begin", struct{}{}, "alice").MustCommit(nil)
	for _, renamed := range []string{"ring", "text"} {
		network.DeploySource("a", "c", strings.ReplaceAll(ringer, renamed, "other"))
		network.Advance(time.Minute)
		require.Contains(t, network.Timers()[0].Refusal, "has no method ring that takes")
	}
	network.DeploySource("a", "c", ringer)
	network.Advance(time.Minute)
	network.Fired("x").MustCommit(nil)
}
