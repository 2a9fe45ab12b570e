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

func TestPanicsAndRulesThatDifferBetweenRunsFailTheTest(t *testing.T) {
	runs := 0
	odd := func() bool { runs++; return runs%2 == 1 }
	idle := func(contract.Context, int) (int, error) { return 0, nil }
	panics := func(contract.Context, int) (int, error) { panic(fmt.Sprint("odd: ", odd())) }
	for name, c := range map[string]struct {
		method   contract.Handler
		readable func(_, _ string) bool
	}{
		"a panic":         {method: contract.Func(panics, contract.AnyMember)},
		"a method's rule": {method: contract.Func(idle, func(contract.Context) bool { return odd() })},
		"a read rule":     {contract.Func(idle, contract.AnyMember), func(_, _ string) bool { return odd() }},
	} {
		complaint := fatalOf(t, func(t testing.TB) {
			program := contract.Native{Methods: map[string]contract.Handler{"m": c.method}, Readable: c.readable}
			network := contracttest.New(t, contracttest.Config{Members: []string{"alice"}, Ledgers: []contracttest.Ledger{{
				Name: "l", Contracts: []contract.Definition{{Name: "c", Version: 1, Program: program}},
			}}})
			network.Call("l/c.m", 0, "alice")
			network.MayRead("alice", "l/c/k")
		})
		if !strings.Contains(complaint, "is not deterministic") {
			t.Errorf("%s: got %q", name, complaint)
		}
	}
}
