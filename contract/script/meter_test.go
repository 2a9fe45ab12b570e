package script_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/limits"
)

// till is a host that counts steps, and unwinds a run at its first wait or rejection.
type till struct {
	contract.Host
	steps int
}

func (h *till) Spend(steps int)                { h.steps += steps }
func (*till) Replaying() bool                  { return false }
func (*till) Reject(string, string)            { panic("rejected") }
func (*till) Get(string, contract.Lock) []byte { panic("waiting") }

func TestEveryRunReportsItsSteps(t *testing.T) {
	const loop = "for i in range(1000): pass\n    "
	for name, c := range map[string]struct {
		body, args  string
		least, most int
	}{
		"returns":             {loop + "return 1", "{}", 1000, 5000},
		"waits":               {loop + "ctx.get('k')", "{}", 1000, 5000},
		"rejects":             {loop + "ctx.reject('no', '')", "{}", 1000, 5000},
		"fails":               {loop + "1 // 0", "{}", 1000, 5000},
		"asks for too much":   {"[0] * 2000000000", "{}", limits.ScriptSteps, limits.ScriptSteps + 10},
		"has wrong arguments": {"pass", `{"x":[` + strings.Repeat("0,", 2000) + "0]}", 2000, 5000},
		"fails before paying": {"a = [0] * 100\n    dict([a, a, a] + [[a]] * 10)", "{}", 1300, 10000},
	} {
		program, err := script.Compile("c", "def f(ctx):\n    "+c.body+"\nmethod(f)")
		if err != nil {
			t.Fatal(err)
		}
		host := new(till)
		func() {
			defer func() { _ = recover() }()
			program.Method("f").Run(host, []byte(c.args))
		}()
		if host.steps < c.least || host.steps > c.most {
			t.Errorf("a method that %s reported %d steps, want %d to %d", name, host.steps, c.least, c.most)
		}
	}
}

func TestAReadRuleReportsItsSteps(t *testing.T) {
	program, err := script.Compile("c", methodOf("pass")+"def may_read(member, key):\n  for i in range(100): pass\n  return True")
	if err != nil {
		t.Fatal(err)
	}
	if allowed, steps, _ := program.(contract.Judge).JudgeRead("m", "k", nil); !allowed || steps < 100 {
		t.Errorf("got %v after %d steps", allowed, steps)
	}
}

// rerun is a host on which every operation was done in an earlier run.
type rerun struct{ *scribe }

func (rerun) Replaying() bool { return true }

func TestARerunTakesTheSameSteps(t *testing.T) {
	program, err := script.Compile("c", methodOf("d = {'k': ['x' * 99]}\nctx.put('k', d)\nctx.emit('e', d)\nctx.call('a/b.c', d)"))
	if err != nil {
		t.Fatal(err)
	}
	first, again := new(scribe), new(scribe)
	program.Method("run").Run(first, []byte("{}"))
	program.Method("run").Run(rerun{again}, []byte("{}"))
	if first.steps != again.steps || first.steps == 0 {
		t.Errorf("the first run took %d steps, and the second %d", first.steps, again.steps)
	}
}
