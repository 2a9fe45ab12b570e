package contracttest_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

const register = `
def file(ctx):
    ctx.append("filings", {"by": ctx.submitter})
def last(ctx):
    n = ctx.log_length("filings")
    return [n, ctx.log_entry("filings", n), ctx.log_entry("filings", n + 1), ctx.log_entry("filings", 1 << 64),
            len(ctx.scan("filings/@log/"))]
method(file, called_by = ["a/go"])
method(last, any_member = True)
`

func TestGoAndStarlarkAppendToNumberedLogs(t *testing.T) {
	const filers contract.Log[string] = "filers"
	program := contract.Native{
		Methods: map[string]contract.Handler{
			"file": contract.Func(func(ctx contract.Context, none struct{}) (any, error) {
				filers.Append(ctx, ctx.Submitter())
				return contract.Remote[struct{}, any]("b/register.file").Call(ctx, none), nil
			}, contract.AnyMember),
			"list": contract.Func(func(ctx contract.Context, _ struct{}) (list string, _ error) {
				first, _ := filers.Get(ctx, 1)
				for number, filer := range filers.Scan(ctx, 1) {
					list += fmt.Sprint(", ", number, " ", filer)
				}
				return fmt.Sprint(filers.Len(ctx), ": ", first, list), nil
			}, contract.AnyMember),
		},
		RecordRules: []contract.RecordRule{filers.Entries().ReadableBy(func(member, _, filer string) bool { return member == filer })},
	}
	network := contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob"},
		Ledgers: []contracttest.Ledger{
			{Name: "a", Contracts: []contract.Definition{{Name: "go", Version: 1, Program: program}}}, {Name: "b"},
		},
	})
	network.DeploySource("b", "register", register)
	var got any
	network.Call("a/go.file", struct{}{}, "alice").MustCommit(&got)
	restore := network.Fail("a/go.file")
	network.Call("a/go.file", struct{}{}, "alice").MustAbort(contract.Failed)
	restore()
	network.Call("a/go.file", struct{}{}, "bob").MustCommit(&got)

	for method, want := range map[string]string{"a/go.list": "2: alice, 2 bob", "b/register.last": "[2 map[by:bob] <nil> <nil> 2]"} {
		if network.Call(method, struct{}{}, "bob").MustCommit(&got); fmt.Sprint(got) != want {
			t.Errorf("%s gives %v, not %s", method, got, want)
		}
	}
	const second = "a/go/filers/@log/000000000000002"
	if !network.MayRead("bob", second) || network.MayRead("alice", second) || network.MayRead("bob", "a/go/filers/@log") {
		t.Error("the rule for reading does not hold")
	}
}
