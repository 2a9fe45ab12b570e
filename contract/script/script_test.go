package script_test

import (
	"encoding/json"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/contracttest"
)

type object = map[string]any

func network(t *testing.T, compiled ...contract.Definition) *contracttest.Network {
	return contracttest.New(t, contracttest.Config{
		Members: []string{"alice", "bob"},
		Ledgers: []contracttest.Ledger{{Name: "a"}, {Name: "b", Contracts: compiled}},
	})
}

// methodOf makes a contract whose method run has this body, from line 2 on.
func methodOf(body string) string {
	return "def run(ctx):\n    " + strings.ReplaceAll(body, "\n", "\n    ") + "\nmethod(run, any_member = True)\n"
}

func TestResults(t *testing.T) {
	for body, want := range map[string]string{
		"pass": `{}`,
		"return [ctx.ledger, ctx.id, ctx.caller, ctx.time_ms > 0]": `["a","id","",true]`,
		"return [ctx.submitter, ctx.signers]":                      `["alice",["alice","bob"]]`,
		"return [ctx.signed_by('bob'), ctx.signed_by('carol')]":    `[true,false]`,

		"ctx.put('k', {'n': 1 << 200, 't': (None, 'é')})\nreturn ctx.get('k')": `{"n":` +
			`1606938044258990275541962092341162602522202993782792835301376,"t":[null,"é"]}`,
		"ctx.put('k', 'v')\nctx.delete('k')\nreturn [ctx.get('k'), ctx.peek('k'), ctx.balance('b')]":          `[null,null,null]`,
		"return [ctx.open('b'), ctx.open('b')]":                                                               `[true,false]`,
		"ctx.open('b')\nctx.credit('b', 5)\nctx.debit('b', 2)\nreturn ctx.balance('b')":                       `3`,
		"for i in range(150):\n  ctx.put('p/%d' % (1000 + i), [i])\nreturn ctx.scan('p/', 'p/1010', 120)[-1]": `["p/1130",[130]]`,

		// The guard rewrites all of these.
		"x = [1]\ny = x\nx += [2]\nx *= 2\nreturn [x, y]":                                              `[[1,2,1,2],[1,2]]`,
		"x = {'a': 1}\ny = x\nx |= {'b': 2}\nreturn y":                                                 `{"a":1,"b":2}`,
		"keys, d = ['b', 'a'], {'a': 1, 'b': 5}\nd[keys.pop()] += 2\nreturn d":                         `{"a":3,"b":5}`,
		"(a, [b, c]), d = [(1, (2, 3)), {}]\nd['k'], a = a, -b\nreturn [a, c, d]":                      `[-2,3,{"k":1}]`,
		"return {k: [n * k for n in range(3) if n] for k in ('x', 'y') if k not in 'x'}":               `{"y":["y","yy"]}`,
		"return sorted(['bb', 'a', 'cc'], key = lambda s, n = 1: (n * len(s), s), reverse = True)[:2]": `["cc","bb"]`,
		"return [7 // 2, -7 % 3, 6 & 3 | 8 ^ 1, 1 < 2, 0 and fail(), '{}-{x}'.format(1, x = 2)]":       `[3,2,11,true,0,"1-2"]`,
	} {
		n := network(t)
		n.DeploySource("a", "c", methodOf(body))
		if call := n.CallWithID("id", "a/c.run", object{}, "alice", "bob"); string(call.Result) != want {
			t.Errorf("%s\ngave %v, want %s", body, call, want)
		}
	}
}

func TestFailuresNameTheLine(t *testing.T) {
	for body, want := range map[string]string{
		"x = 1\nreturn x // 0":                "failed: c.star:3:14: floored division by zero",
		"fail('no', 1)":                       "failed: c.star:2:9: fail: no 1",
		"return {}['k']":                      `failed: c.star:2:14: key "k" not in dict`,
		"ctx.gett('k')":                       "failed: c.star:2:8: context has no .gett",
		"ctx.get(1)":                          "failed: c.star:2:12: get: for parameter 1: got int, want string",
		"ctx.put('k')":                        "failed: c.star:2:12: put: missing argument for value",
		"ctx.put('k', {1: 2})":                "failed: c.star:2:12: the keys of a JSON object are strings, not int",
		"ctx.put('k', 'é'[0])":                "failed: c.star:2:12: a string is not UTF-8",
		"ctx.scan('', limit = 1001)":          "failed: c.star:2:13: scan: the limit is from 1 to 1000",
		"return ctx":                          "failed: c.star:1:1: the result: a context cannot be written as JSON",
		"run(ctx)":                            "failed: c.star:1:1: function run called recursively",
		"method(run)":                         "failed: c.star:2:11: methods are declared at the top level of the file",
		"ctx.reject('sold_out', '100% gone')": "sold_out: 100% gone",
		"ctx.credit('b', 1 << 63)":            "invalid: the amount 9223372036854775808 does not fit a balance",
		"ctx.require_signer('bob')":           `unauthorized: the call needs the signature of "bob"`,
	} {
		n := network(t)
		n.DeploySource("a", "c", methodOf(body))
		if call := n.Call("a/c.run", object{}, "alice"); call.Code+": "+call.Reason != want {
			t.Errorf("%s\ngave %s: %s\nwant %s", body, call.Code, call.Reason, want)
		}
	}
}

func TestBadSource(t *testing.T) {
	const f = "def f(ctx, n):\n    pass\n"
	for source, want := range map[string]string{
		"":                                    "c.star declares no method",
		"def f(:":                             "c.star:1:8: got ':'",
		"\nx = y":                             "c.star:2:5: undefined: y",
		"load('a', 'b')":                      "c.star:1:1: a contract has no load or while statements",
		"x = 1\n\x00y = 2":                    "c.star:2: the source has a NUL byte",
		"x = 1.5":                             "c.star:1:5: a contract has no floats",
		"x = 1 / 2":                           "c.star:1:7: a contract has no floats; // divides integers",
		"x = getattr":                         "c.star:1:5: getattr is not available in a contract",
		"def f(*a): pass":                     "c.star:1:7: a contract has no *args or **kwargs",
		"x = {}\nx.a = 1":                     "c.star:2:1: only a variable or an element can be assigned to",
		"x = {(1, 2): 3}":                     "a key or an index is a string, an int or a bool, not tuple",
		f + "method(f)":                       `c.star:3:7: f: takes must give the type of "n"`,
		f + "method(f, {'n': len})":           `c.star:3:7: f: takes must give the type of "n"`,
		f + "method(f, {'n': int, 'm': int})": "f: takes names something that is not a parameter",
		f + "method(f, {'n': int}, signed_by = 'alice')":   "got string, want list",
		f + "method(f, {'n': int})\nmethod(f, {'n': int})": "c.star:4:7: f is declared twice",
		f + "method(f, {'n': int})\nmay_read = True":       "may_read must be a function of a member and a key",
		"x = 1" + strings.Repeat(" + 1", 50_000):           "nested more than 200 deep",
		"x = 1" + strings.Repeat("0", 100):                 "an int is larger than 256 bits",
		strings.Repeat("#", 300_000):                       "c.star is larger than 262144 bytes",
	} {
		if _, err := script.Compile("c", source); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.80s\ngave %v, want %s", source, err, want)
		}
	}
}

func TestWindowsSourceReadsAlike(t *testing.T) {
	n := network(t)
	n.DeploySource("a", "c", "\ufeff\r\n"+strings.ReplaceAll(methodOf("return '''a\nb'''"), "\n", "\r\n"))
	if call := n.Call("a/c.run", object{}, "alice"); string(call.Result) != `"a\n    b"` {
		t.Errorf("got %v", call)
	}
}

func TestArgumentsAreStrict(t *testing.T) {
	n := network(t)
	n.DeploySource("a", "c", `
def run(ctx, n, tags = []):
    return [n, tags]
def hidden(ctx):
    pass
def helper(ctx):
    pass
method(run, takes = {"n": int, "tags": list}, signed_by = ["alice"])
method(hidden)`)
	for args, want := range map[string]string{
		`{"n": 9007199254740993}`:         `[9007199254740993,[]]`,
		`{"tags": [{"a": null}], "n": 1}`: `[1,[{"a":null}]]`,
		`{}`:                              `arguments: "n" is missing`,
		`null`:                            `arguments: must be an object`,
		`{"n": "1"}`:                      `arguments: "n": must be of type int`,
		`{"n": null}`:                     `arguments: "n": must be of type int`,
		`{"n": 1.0}`:                      `arguments: "n": 1.0 is not an integer`,
		`{"n": 1, "n": 2}`:                `arguments: "n" appears twice`,
		`{"n": 1, "z": 0, "ctx": 0}`:      `arguments: "ctx" is not a known field`,
	} {
		call := n.Call("a/c.run", json.RawMessage(args), "alice")
		if string(call.Result)+call.Reason != want || !call.Committed() && call.Code != contract.Invalid {
			t.Errorf("%s gave %v, want %s", args, call, want)
		}
	}
	n.Call("a/c.run", object{"n": 1}, "bob").MustAbort(contract.Unauthorized)
	n.Call("a/c.hidden", object{}, "alice").MustAbort(contract.Unauthorized)
	n.Call("a/c.helper", object{}, "alice").MustAbort(contract.NotFound)
}

func TestNothingOutlivesARun(t *testing.T) {
	for _, source := range []string{
		"seen = []\n" + methodOf("seen.append(1)"),
		"add = [].append\n" + methodOf("add(1)"),
		"def run(ctx, seen = {}):\n    seen[1] = 1\nmethod(run, takes = {'seen': dict}, any_member = True)",
		"def make(seen):\n    def run(ctx):\n        seen.append(1)\n    method(run, any_member = True)\nmake([])",
	} {
		n := network(t)
		n.DeploySource("a", "c", source)
		if call := n.Call("a/c.run", object{}, "alice"); !strings.Contains(call.Reason, "frozen") {
			t.Errorf("%s\ngave %v, want an error about a frozen value", source, call)
		}
	}
}

func TestOnlyTrueAllowsAReadAndOnlyAFalseValueDeniesOne(t *testing.T) {
	program, err := script.Compile("c", methodOf("pass")+`
def may_read(member, key):
    if key == "slow":
        return len([0] * 20000) > 0
    return {"yes": member == "alice", "truthy": 1, "none": None}[key]`)
	if err != nil {
		t.Fatal(err)
	}
	for key, fails := range map[string]bool{"yes": false, "none": false, "truthy": true, "error": true, "slow": true} {
		for _, member := range []string{"alice", "bob"} {
			allowed, _, err := contract.JudgeOf(program).JudgeRead(member, key, nil)
			if allowed != (key == "yes" && member == "alice") || (err != nil) != fails {
				t.Errorf("%s asks for %s, and gets %v and %v", member, key, allowed, err)
			}
		}
	}
}

func TestGoAndStarlarkCallEachOther(t *testing.T) {
	type number struct {
		N int64 `json:"n"`
	}
	double := func(ctx contract.Context, arg number) (number, error) {
		return number{2 * contract.Remote[number, number]("a/c.increment").Call(ctx, arg).N}, nil
	}
	n := network(t, contract.Definition{Name: "native", Version: 1, Program: contract.Native{
		Methods: map[string]contract.Handler{"double": contract.Func(double, contract.CalledBy("a/c"))},
	}})
	n.DeploySource("a", "c", methodOf("return ctx.call('b/native.double', {'n': 20})")+`
def increment(ctx, n):
    return {"n": n + 1}
method(increment, takes = {"n": int}, called_by = ["b/native"])`)
	if call := n.Call("a/c.run", object{}, "alice"); string(call.Result) != `{"n":42}` {
		t.Errorf("got %v", call)
	}
}

func TestTreeInFlightKeepsItsVersion(t *testing.T) {
	n := network(t)
	n.DeploySource("b", "echo", "def run(ctx):\n    pass\nmethod(run, called_by = ['a/c'])")
	n.DeploySource("a", "c", methodOf("ctx.put('old', [1])\nctx.call('b/echo.run')\nreturn 'old'"))
	release := n.HoldBack(contracttest.Message{From: "b", Kind: contracttest.Result})
	early := n.Call("a/c.run", object{}, "alice")
	n.DeploySource("a", "c", methodOf("ctx.put('new', [2])\nreturn 'new'"))
	late := n.Call("a/c.run", object{}, "alice")
	if early.Decided {
		t.Fatalf("the first call did not wait: %v", early)
	}
	if release(); string(early.Result) != `"old"` || string(late.Result) != `"new"` {
		t.Errorf("the calls gave %v and %v", early, late)
	}
}
