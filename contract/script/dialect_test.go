package script_test

import (
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
)

// countingHost counts steps, and ends a run at its rejection.
type countingHost struct {
	contract.Host
	steps    int
	returned string
}

func (h *countingHost) Spend(steps int)        { h.steps += steps }
func (*countingHost) Replaying() bool          { return false }
func (*countingHost) ID() string               { return "a%2Fb" }
func (h *countingHost) Reject(_, words string) { h.returned = words; panic(h) }

type compiler func(name, source string) (contract.Program, error)

// counted runs the body of a method. What it returned is its JSON, or the words of its failure.
func counted(compile compiler, body string) (host *countingHost) {
	host = new(countingHost)
	program, err := compile("c", "def run(ctx):\n  "+strings.ReplaceAll(body, "\n", "\n  ")+"\nmethod(run)\n")
	if err != nil {
		return &countingHost{returned: err.Error()}
	}
	defer func() {
		if cause := recover(); cause != nil && cause != host {
			panic(cause)
		}
	}()
	host.returned = string(program.Method("run").Run(host, []byte("{}")))
	return host
}

func TestEachFormatHasItsOwnDialect(t *testing.T) {
	for body, want := range map[string]struct{ today, format2 string }{
		`return sha256("abc")`:        {`"ba7816bf8f01cfea414140de5dae2223b00361a396177a9cb410ff61f20015ad"`, "undefined: sha256"},
		`return sha256(1)`:            {"got int, want string", "undefined: sha256"},
		`return key_part("INV/7.1")`:  {`"INV%2F7%2E1"`, "undefined: key_part"},
		`return [ctx.id, ctx.raw_id]`: {`["a%2Fb","a/b"]`, "raw_id"},

		"sha256 = 1\nreturn sha256":                    {"1", "1"},
		"d = {'a': 1}\ne = d\nd |= {'b': 2}\nreturn e": {`{"a":1,"b":2}`, `{"a":1,"b":2}`},
		"d = {}\nd |= [('b', 2)]\nreturn d":            {"c.star:3:5: unknown binary op", `{"b":2}`},
		"d = {'a': 1}\nfor k in d: d |= {}":            {"c.star:3:17: cannot apply |= to hash table during iteration", "{}"},
	} {
		if got := counted(script.Compile, body).returned; !strings.Contains(got, want.today) {
			t.Errorf("%s: got %s, want %s", body, got, want.today)
		}
		if got := counted(script.CompileFormat2, body).returned; !strings.Contains(got, want.format2) {
			t.Errorf("%s, in format 2: got %s, want %s", body, got, want.format2)
		}
	}
}

func TestAConversionPaysForItsLength(t *testing.T) {
	for _, function := range []string{"sha256", "key_part"} {
		once := counted(script.Compile, "s = '/' * 40000").steps
		if steps := counted(script.Compile, "s = '/' * 40000\n"+function+"(s)").steps - once; steps < 10_000 {
			t.Errorf("%s of 40,000 bytes cost %d steps", function, steps)
		}
	}
}

// A step is one node of the source. The brackets on the left of an assignment are nodes, and each makes an iterator.
func TestEachBracketOfATargetIsAStep(t *testing.T) {
	const brackets, turns = 2000, 100
	for _, form := range []string{"for i in range(100): X = empties", "for X in [empties] * 100: pass", "[1 for X in many]"} {
		for _, pair := range []string{"[],", "(),", "([]),"} {
			setUp := "empties = [[]] * 2000\nmany = [empties for i in range(100)]\n"
			body := setUp + strings.Replace(form, "X", "["+strings.Repeat(pair, brackets)+"]", 1)
			old, steps := counted(script.CompileFormat2, body), counted(script.Compile, body).steps
			if old.returned != "{}" || steps-old.steps < brackets*turns {
				t.Errorf("%s with %s: %d steps, and %d in format 2, which returned %s", form, pair, steps, old.steps, old.returned)
			}
		}
	}
}

func TestBlocksPayForSmallMapsLongListsAndLargeInts(t *testing.T) {
	anything := contract.Func(func(contract.Context, []any) (struct{}, error) { return struct{}{}, nil })
	for element, each := range map[string]int{"0": 1, `{"":0}`: 9} {
		host := new(countingHost)
		if anything.Run(host, []byte("["+strings.Repeat(element+",", 999)+element+"]")); host.steps != 1000*each {
			t.Errorf("reading 1,000 of %s took %d steps", element, host.steps)
		}
	}
	small, large := counted(script.Compile, "str([1 << 2] * 1000)"), counted(script.Compile, "str([1 << 250] * 1000)")
	if large.steps < small.steps+4000 {
		t.Errorf("printing 1,000 ints took %d steps if they were small, and %d if they were large", small.steps, large.steps)
	}
}
