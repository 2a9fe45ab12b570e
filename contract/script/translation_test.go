package script_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
)

// scribe is a host that writes down all that a run does. Every record and every result is the same document.
type scribe struct {
	contract.Host
	log      []string
	steps    int
	rejected string
}

const document = `{"k":[1,"é\n",null,true],"b":{"z":-5,"a":{}},"n":36893488147419103232}`

func (h *scribe) note(parts ...any)                    { h.log = append(h.log, fmt.Sprintf("%s", parts)) }
func (h *scribe) Spend(steps int)                      { h.steps += steps }
func (*scribe) Replaying() bool                        { return false }
func (*scribe) ID() string                             { return "id" }
func (h *scribe) Get(k string, _ contract.Lock) []byte { h.note("get", k); return []byte(document) }
func (h *scribe) Put(key string, value []byte)         { h.note("put", key, value) }
func (h *scribe) Emit(name string, data []byte)        { h.note("emit", name, data) }
func (h *scribe) Start(method string, args []byte) int { h.note("start", method, args); return 0 }
func (*scribe) Wait(int) []byte                        { return []byte(document) }
func (h *scribe) Reject(code, words string)            { h.rejected = code + ": " + words; panic(h) }

// BeforeFormat3 leaves out the charge for reading JSON, which a host of format 1 has never had and no evaluator makes.
func (*scribe) BeforeFormat3() bool { return true }

type format1Scribe struct{ *scribe }

func (format1Scribe) Format1() {}

func transcribe(program contract.Program, format1 bool) (h *scribe) {
	h = new(scribe)
	defer func() {
		if cause := recover(); cause != nil && cause != h {
			h.rejected = fmt.Sprint("panic: ", cause)
		}
	}()
	var host contract.Host = h
	if format1 {
		host = format1Scribe{h}
	}
	h.note("return", program.Method("run").Run(host, []byte(`{"s":"a,b","d":{"k":2,"a":[3]}}`)))
	return h
}

func sourceOf(body string) string {
	return `frozen = [1, {"k": 2}]
def twice(x, y = 2): return [x, y, x]
def run(ctx, s, d, l = [3, 1, 2]):
  n, l = 7, list(l)
  ` + strings.ReplaceAll(body, "\n", "\n  ") + `
  return str([n, s, l, d])
method(run, takes = {"s": str, "d": dict, "l": list})`
}

var (
	// The translator has words of its own for these errors, of which only the cause and the position are certified.
	reworded = regexp.MustCompile(`: (function \w+ (accepts|got|missing)|too (many|few) values|got .* in sequence|duplicate key|` +
		`\w+ value is not iterable|(local|global) variable).*`)
	// The interpreter places these at the slice's last operand, and the translator at its bracket.
	moved = regexp.MustCompile(`:\d+:\d+: (invalid (slice|start|end)|zero is not a valid slice)`)
)

// compareRuns returns what the library's interpreter did.
func compareRuns(t *testing.T, source string, program contract.Program) *scribe {
	got, want := transcribe(program, false), transcribe(program, true)
	sameEnd := moved.ReplaceAllString(got.rejected, "$1") == moved.ReplaceAllString(want.rejected, "$1")
	if reworded.MatchString(want.rejected) {
		sameEnd = strings.HasPrefix(got.rejected, reworded.ReplaceAllString(want.rejected, ": "))
	}
	if !sameEnd || got.steps != want.steps || fmt.Sprint(got.log) != fmt.Sprint(want.log) {
		t.Fatalf("%s\ntranslated:  %+v\ninterpreted: %+v", source, got, want)
	}
	return want
}

// grammar makes bodies that mostly run. A capital letter stands for a statement (B), an int (I), a string (S), a list of
// ints (L), a dict (D) or anything (A). Each one's first two forms end the recursion, and > indents a statement.
var grammar = map[rune][]string{
	'B': {
		"n += 1", "pass", "B\nB", "B\nB\nB", "n = I", "s = S", "l = L", "d = D", "l += L", "d |= D", "s += S", "n *= I", "A",
		"l[I] = I", "d[S] = A", "d['k'] += I", "(n, [s, d[S]]) = I, (S, A)", "n, l[0] = L", "l.append(I)", "d.pop(S, A)",
		"if A:\n>", "if I < I:\n>\nelif not A:\n>\nelse:\n>", "for n in L:\n>", "for s, v in D.items():\n>",
		"for n in l:\n  if n == I: continue\n>\n  if n > I: break", "for v in range(I):\n  if v == I: return A\n>",
		"def f(n, m = I):\n  return lambda: [n, m, A]\nd['f'] = f(I)() + f(m = I, n = I)()",
		"def g():\n  l.append(n)\n  return A\nn = I\ng()", "ctx.put(S, A)", "ctx.emit(S, value = D)", "return A",
		"add = l.append\nadd(I)", "for v in range(1 << 40):\n  s += 'x' * 5000",
	},
	'I': {
		"n", "1", "0", "2", "-I", "~I", "(I + I)", "(I - I)", "(I * I)", "(I // I)", "(I % 3)", "(I << 40)", "(I & I | I ^ I)",
		"len(L)", "len(S)", "L[I % 2]", "l[-1]", "d['k']", "(I if A else I)", "(I or I)", "(I and I)", "max(L, key = lambda v: I - v)",
		"ctx.get(S)['n']", "S.find(S)", "(lambda v, n = I: v + n)(I)",
	},
	'S': {
		"s", "'k'", "'é\\n\"<\\u2028\\x01'", "(S + S)", "str(A)", "('%s/%d' % (S, I))", "S[I:]", "S[::-1]", "S.upper()", "S[0]",
		"'{}{v}'.format(A, v = A)", "ctx.id", "S.join(S.split(','))", "type(A)",
	},
	'L': {
		"l", "[4, 5]", "[I, I]", "(L + L)", "(L * 2)", "L[I:I]", "L[::I]", "sorted(L, key = lambda v: I * v)", "list(range(I % 5))",
		"[v + I for v in L if v != I]", "[v * w for v in L for w in L]", "[f() for f in [lambda: v for v in L]]", "twice(I)",
	},
	'D': {
		"d", "{'z': 1, 'k': 0}", "{S: A, 'b': A}", "{str(v): A for v in L}", "dict(D, k = I)", "(D | D)", "ctx.get(S)",
		"ctx.call(S, D)", "ctx.start(S).wait()",
	},
	'A': {
		"None", "n", "I", "S", "L", "D", "I", "S", "L", "D", "(A, A)", "[A]", "(A == A)", "(A in L)", "(S not in D)", "(not A)",
		"range(3)", "frozen", "{I: A}", "twice", "twice(A, y = A)", "len", "ctx.get", "X",
	},
	// These mostly fail.
	'X': {
		"v", "twice()", "twice(A, A, A)", "twice(A, x = A)", "twice(z = A)", "A(A)", "A[A]", "A[A:A]", "A.keys()", "(A + A)", "-A",
		"frozen.append(A)", "run(ctx, s, d)", "[v for v, w in A]", "ctx.id(A)", "method(twice)", "fail(A)", "(A < A)",
	},
}

func generate(random *rand.Rand, symbol rune, depth int) string {
	forms := grammar[symbol]
	if depth == 0 {
		forms = forms[:2]
	}
	var text strings.Builder
	for _, c := range strings.ReplaceAll(forms[random.IntN(len(forms))], "\n>", "\n\t") {
		switch {
		case c == '\t':
			text.WriteString("  " + strings.ReplaceAll(generate(random, 'B', max(depth-1, 0)), "\n", "\n  "))
		case grammar[c] != nil:
			text.WriteString(generate(random, c, max(depth-1, 0)))
		default:
			text.WriteRune(c)
		}
	}
	return text.String()
}

// deepCalls nests calls to just below and just above the limit, in part through a sort.
func deepCalls() (bodies []string) {
	for depth := 57; depth < 66; depth++ {
		body := "def f0(v): return v\n"
		for i := range depth {
			body += fmt.Sprintf("def f%d(v): return f%d(v)\n", i+1, i)
		}
		bodies = append(bodies, fmt.Sprintf("%sf%d(0)", body, depth), fmt.Sprintf("%ssorted(l, key = f%d)", body, depth))
	}
	return bodies
}

// The digest of the bytes and words was taken with the release that wrote format 1. That release reported no steps, so
// their digest was taken with the last commit that had only the library's interpreter.
func TestBothWaysOfRunningDoWhatFormat1Did(t *testing.T) {
	random, digest, steps, returned := rand.New(rand.NewPCG(1, 2)), sha256.New(), sha256.New(), 0
	bodies := deepCalls()
	for range 5000 {
		bodies = append(bodies, generate(random, 'B', 4)+"\n"+generate(random, 'B', 3))
	}
	for i, body := range bodies {
		if program, err := script.Compile("c", sourceOf(body)); err == nil && i%5 == 0 {
			compareRuns(t, sourceOf(body), program)
		}
		program, err := script.CompileFormat2("c", sourceOf(body))
		if err != nil {
			continue
		}
		run := compareRuns(t, sourceOf(body), program)
		fmt.Fprintln(steps, run.steps)
		if fmt.Fprintln(digest, run.log, run.rejected); run.rejected == "" {
			returned++
		}
	}
	got := fmt.Sprintf("%.8x %.8x", digest.Sum(nil), steps.Sum(nil))
	if got != "683f6f4a656e6371 30efdde59ec0fbf8" || returned < len(bodies)/2 {
		t.Errorf("the digests are %s, and %d of %d methods returned", got, returned, len(bodies))
	}
}

func FuzzTranslation(f *testing.F) {
	random := rand.New(rand.NewPCG(3, 4))
	for range 50 {
		f.Add(generate(random, 'B', 4))
	}
	f.Fuzz(func(t *testing.T, body string) {
		if program, err := script.Compile("c", sourceOf(body)); err == nil && program.Method("run") != nil {
			compareRuns(t, sourceOf(body), program)
		}
	})
}

// BenchmarkBudget is a run that uses all its steps, which is how long one run can hold up a ledger.
func BenchmarkBudget(b *testing.B) {
	for _, c := range [][2]string{
		{"empty", "pass"}, {"arithmetic", "n = (n + i) % 1000"}, {"dict", "d['k'] += len(s)"}, {"call", "twice(i)"},
		{"text", "'%s/%d' % (s, i)"}, {"slice", "s[1:]"}, {"method", "s.upper()"}, {"new dict", "{'k': i}"},
	} {
		b.Run(c[0], func(b *testing.B) {
			program, err := script.Compile("c", sourceOf("for i in range(1 << 40): "+c[1]))
			if err != nil {
				b.Fatal(err)
			}
			for b.Loop() {
				transcribe(program, false)
			}
		})
	}
}
