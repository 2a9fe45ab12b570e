package script

import (
	"fmt"
	"runtime"
	"strings"
	"testing"

	"go.starlark.net/starlark"
	"go.starlark.net/syntax"

	"harbourline.example/calltree/internal/protocol/limits"
)

// bombs are bodies that would hang or exhaust a plain interpreter, or cost far more than their few steps.
var bombs = map[string]string{
	"repetition":           "[0] * 1000000000",
	"reversed repetition":  "(1 << 70) * 'x'",
	"augmented element":    "d = {'k': 'x'}\nd['k'] *= 1000000000",
	"squaring":             "x = 3\nfor i in range(99):\n  x *= x",
	"shifting":             "x = 1\nfor i in range(99):\n  x = x << 500",
	"parsing":              "int('9' * 1000 * 1000)",
	"doubling":             "s = 'x'\nfor i in range(99):\n  s += s",
	"extending":            "x = [0]\nfor i in range(99):\n  x += x",
	"empty loop":           "for i in range(1 << 60):\n  pass",
	"empty comprehension":  "[0 for i in range(1 << 60) for j in ()]",
	"range to list":        "list(range(1 << 60))",
	"range to max":         "max(range(1 << 60))",
	"zip":                  "zip(range(1 << 60), range(1 << 60))",
	"printing shared":      shared + "str(x)",
	"formatting shared":    shared + "'%s' % x",
	"failing with shared":  shared + "fail(x)",
	"comparing shared":     shared + "x == x",
	"searching shared":     shared + "x in [x]",
	"finding shared":       shared + "[x].index(x)",
	"sorting shared":       shared + "sorted([x, x])",
	"shared sort key":      shared + "sorted([1, 2], key = lambda i: x)",
	"shared as key":        shared + "{}.get(x)",
	"shared as pair":       shared + "dict([(x, 1)])",
	"freezing shared":      shared + "return x",
	"freezing a cycle":     "def g():\n  return g\nreturn g",
	"deep nesting":         "x = []\nfor i in range(50000):\n  x = [x]\nstr(x)",
	"replace":              "s = 'x' * 100000\ns.replace('', s)",
	"join":                 "('x' * 100000).join([''] * 100000)",
	"format":               "('{0}' * 100000).format('x' * 100000)",
	"percent":              "('%(k)s' * 100000) % {'k': 'x' * 100000}",
	"split":                "s = ',' * 1000 * 1000\n[s.split(',') for i in range(99)]",
	"failing in parts":     "fail(" + strings.Repeat("0, ", 200) + "sep = 'x' * 1000 * 1000)",
	"strip":                "s = 'é' * 1000 * 500\ns.strip('è' * 1000 * 500 + 'é')",
	"slices":               "x = [0] * 100000\n[x[:] for i in range(10000)]",
	"inserts":              "x = [0] * 100000\nfor i in range(10000):\n  x.insert(0, 0)",
	"dicts":                "[{} for i in range(1 << 60)]",
	"closures":             "[lambda: i for i in range(1 << 60)]",
	"colliding keys":       "d = {}\nfor i in range(40000):\n  d[i << 32] = 0",
	"colliding at once":    "{i << 32: 0 for i in range(20000)}",
	"colliding look-ups":   "d = {i << 32: 0 for i in range(1000)}\nfor i in range(40000):\n  -1 << 32 in d",
	"exponential calls":    exponentialCalls(),
	"large idle functions": "def g():\n  return\n  " + strings.Repeat("0;", 20000) + "\nfor i in range(10000):\n  g()",
}

// shared makes x a tuple of 4^30 leaves in 30 steps.
const shared = "x = (0,)\nfor i in range(30):\n  x = (x, x, x, x)\n"

func exponentialCalls() string {
	source := "def f0():\n  return 1\n"
	for i := range 50 {
		source += fmt.Sprintf("def f%d():\n  return f%d() + f%[2]d()\n", i+1, i)
	}
	return source + "f50()"
}

// atTopLevel makes a contract that keeps the body's value in a global.
func atTopLevel(body string) string {
	return "def body():\n  " + strings.ReplaceAll(body, "\n", "\n  ") + "\nkept = body()\ndef run(ctx): pass\nmethod(run)"
}

// compileWithinMemory fails the test if compiling allocates more than the step budget stands for, garbage included.
func compileWithinMemory(t *testing.T, source string) error {
	const most = 256 * limits.ScriptSteps
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := Compile("c", source)
	runtime.ReadMemStats(&after)
	if allocated := after.TotalAlloc - before.TotalAlloc; allocated > most {
		t.Errorf("allocated %d bytes, more than %d", allocated, most)
	}
	return err
}

func TestBombsAreDefused(t *testing.T) {
	for name, body := range bombs {
		t.Run(name, func(t *testing.T) {
			err := fmt.Sprint(compileWithinMemory(t, atTopLevel(body)))
			for _, limit := range []string{"500000 steps", "256 bits", "32 deep", "a key or an index is", "a sort key is"} {
				if strings.Contains(err, limit) {
					return
				}
			}
			t.Errorf("got %s, want an error that names a limit", err)
		})
	}
}

// The library makes room for as many parts as it is allowed to find.
func TestSplittingAllocatesOnlyForThePartsThereAre(t *testing.T) {
	body := "if 'a b'.rsplit(None, 1 << 26) != ['a', 'b']:\n  fail()"
	if err := compileWithinMemory(t, atTopLevel(body)); err != nil {
		t.Error(err)
	}
}

// The library would give False for the first, and an empty range for the second.
func TestRangesThatTheLibraryGetsWrongAreRefused(t *testing.T) {
	for _, body := range []string{"1 << 40 in range(1 << 40, (1 << 40) + 1)", "range(-1 << 63, 1 << 62)"} {
		if _, err := Compile("c", atTopLevel(body)); !strings.Contains(fmt.Sprint(err), "bits") {
			t.Errorf("%s: got %v", body, err)
		}
	}
}

// What a contract is charged decides which calls fail, so it must be the same in every release.
func TestChargesArePinned(t *testing.T) {
	file, _, err := dialect{}.compile("c", atTopLevel(`d = {k: len(k) for k in "the quick brown fox".split(" ")}
d["the"] += 2
return "%s: %d" % (",".join(sorted(d, key = lambda k: -d[k])[1:]), max(d.values()) * 3)`)+"\n")
	if err != nil {
		t.Fatal(err)
	}
	m := topLevelMachine()
	globals, err := translated(m, file)
	if spent := m.spent(); err != nil || globals["kept"] != starlark.String("quick,brown,fox: 15") || spent != 687+declaring {
		t.Errorf("got %v and %v in %d steps", globals["kept"], err, spent)
	}
}

// declaring is what the call of method in atTopLevel costs.
const declaring = 3

func topLevelMachine() *machine {
	m := newMachine(limits.ScriptSteps)
	m.declared = declarations{}
	return m
}

// unguarded lets the plain interpreter run atTopLevel.
var unguarded = starlark.StringDict{"method": starlark.Universe["bool"]}

// FuzzGuard checks that any source ends within the memory of its budget, and that whatever the guard lets finish has
// the value that the plain interpreter gives it.
func FuzzGuard(f *testing.F) {
	for _, body := range bombs {
		if len(body) < 1000 {
			f.Add(body)
		}
	}
	f.Add("x, d = [3, 1, 2], {'a': 1}\nx += (4,)\nx[0] -= 9\n" +
		"d |= {2: 'b'}\nd.setdefault(True, x[::-1])\nreturn x, d, min(x, key = abs)")
	f.Add("return [(a, b.upper()) for a, b in enumerate('x y'.split()) if a not in range(1)], {i: ~i for i in range(3)}")
	f.Fuzz(func(t *testing.T, body string) {
		source := atTopLevel(body)
		if err := compileWithinMemory(t, source); err != nil && strings.Contains(err.Error(), "panicked") {
			t.Error(err)
		}
		file, _, err := dialect{}.compile("c", source)
		if err != nil {
			return
		}
		m := topLevelMachine()
		guarded, err := translated(m, file)
		if err != nil || guarded["kept"] == nil || m.charge(m.weigh(guarded["kept"])) != nil {
			return
		}
		_, plain, err := starlark.SourceProgramOptions(&syntax.FileOptions{}, "c", source, unguarded.Has)
		if err != nil {
			t.Fatalf("only the guarded source compiles: %v", err)
		}
		want, err := plain.Init(new(starlark.Thread), unguarded)
		if err != nil || guarded["kept"].String() != want["kept"].String() {
			t.Errorf("guarded: %v\nplain: %v, %v", guarded["kept"], want["kept"], err)
		}
	})
}
