package contracttest_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contracttest"
)

type logged struct {
	testing.TB
	strings.Builder
}

func (l *logged) Logf(format string, args ...any) { fmt.Fprintf(l, format+"\n", args...) }

func TestWordsThatAreNotCertifiedAreLogged(t *testing.T) {
	const counters contract.Records[int] = "count/"
	pick := func(ctx contract.Context, list []int) (int, error) {
		i, _ := counters.Get(ctx, "i")
		return list[i], nil
	}
	log := &logged{TB: t}
	network := contracttest.New(log, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{{
		Name: "a", State: map[string]any{"go/count/i": contracttest.Record{Value: 41}},
		Contracts: []contract.Definition{{Name: "go", Version: 1, Program: contract.Native{
			Methods: map[string]contract.Handler{"pick": contract.Func(pick, contract.AnyMember)},
		}}},
	}}})
	network.DeploySource("a", "star", "def run(ctx):\n    int('x')\nmethod(run, any_member = True)")
	for method, c := range map[string]struct {
		args any
		want string
	}{
		"a/go.pick":  {[]int{}, "index out of range [41]"},
		"a/star.run": {struct{}{}, "star.star:2:8: int: invalid literal"},
	} {
		network.Call(method, c.args, "alice").MustAbort(contract.Failed)
		if strings.Count(log.String(), c.want) != 1 {
			t.Errorf("%s: want %s once in the log:\n%s", method, c.want, log.String())
		}
	}
}
