//go:build unix

package cost

import (
	"fmt"
	"regexp"
	"strconv"
	"strings"

	"harbourline.example/calltree/contract/script"
)

// values can each be made at any size N.
var values = []string{
	"N", "-N", "(1 << 250) + N", "1", "None", "'a' * N", "'a ' * N", "'\\n' * N", "'é' * N", "'%s' * N", "'{}' * N", "'{0}' * N",
	"'9' * min(N, 70)", "'a' * N + 'b'", "''", "'a'", "'\\x01' * N", "[0] * N", "[''] * N", "['ab'] * N", "[[]] * N", "[{}] * N",
	"[()] * N", "(0,) * N", "[(1 << 250)] * N", "[(0, 0)] * N", "list(range(N))", "list(range(N, 0, -1))", "range(N)",
	"range(1 << 40, (1 << 40) + N)", "[str(i) for i in range(N)]", "{}", "{i: i for i in range(min(N, 1000))}",
	"{str(i): i for i in range(min(N, 1000))}", "{i << 32: i for i in range(min(N, 1000))}", "[(i, i) for i in range(min(N, 1000))]",
	"lambda v: v", "len", "[len] * N",
}

// In a statement, X, Y and Z are values, and <<text>> is repeated with a number in place of #.
var statements = []string{
	"X + Y", "X - Y", "X * Y", "X // Y", "X % Y", "X & Y", "X | Y", "X << Y", "X >> Y", "-X", "~X", "not X", "X == Y", "X < Y",
	"X in Y", "X[Y]", "X[Y:]", "X[::-1]", "X[::Y]", "X[Y] = Z", "X += Y", "X |= Y", "v = X + X", "for v in X: pass",
	"for v in X: break", "[v for v in X]", "{v: v for v in X}", "[v for v in X for w in Y]", "abs(X)", "all(X)", "any(X)",
	"bool(X)", "chr(X)", "dict(X)", "enumerate(X)", "enumerate(X, Y)", "int(X)", "int(X, Y)", "len(X)", "list(X)", "max(X)",
	"min(X, key = Y)", "ord(X)", "range(X)", "repr(X)", "reversed(X)", "sorted(X)", "sorted(X, key = Y)", "str(X)", "tuple(X)",
	"type(X)", "zip(X)", "zip(X, Y)", "sha256(X)", "key_part(X)", "X.append(Y)", "X.clear()", "X.extend(Y)", "X.index(Y)",
	"X.insert(0, Y)", "X.pop()", "X.remove(Y)", "X.get(Y)", "X.items()", "X.keys()", "X.pop(Y, Z)", "X.setdefault(Y, Z)",
	"X.update(Y)", "X.values()", "X.count(Y)", "X.endswith(Y)", "X.find(Y)", "X.format(Y)", "X.isalnum()", "X.isalpha()",
	"X.isdigit()", "X.join(Y)", "X.lower()", "X.upper()", "X.lstrip(Y)", "X.strip()", "X.rstrip(Y)", "X.partition(Y)",
	"X.rpartition(Y)", "X.removeprefix(Y)", "X.replace(Y, Z)", "X.rfind(Y)", "X.split()", "X.split(Y)", "X.rsplit()",
	"X.rsplit(Y, Z)", "X.splitlines()", "X.append", "X.upper", "ctx.signers", "ctx.id", "ctx.raw_id", "ctx.signed_by(X)",
	"ctx.put('k', X)", "ctx.get('k')", "ctx.put(str(i), X)", "ctx.emit('e', X)", "ctx.scan('', limit = 1)", "ctx.scan('')",
	"ctx.delete(X)", "ctx.open(str(i))", "[<<[],>>] = empties", "[<<v,>>] = X", "[<<[],>>]", "[<<{},>>]", "[<<(0,),>>]",
	"{<<#: 0,>>}", "[<<lambda: X,>>]", "[<<-X,>>]", "[<<X[:],>>]", "zip(<<X,>>)", "max(<<X,>>)", "dict(<<k# = 0,>>)",
	"X.format(<<k# = Y,>>)", "X.format(<<Y,>>)", "many(<<p# = 0,>>)", "wide()", "[<<[v for v in X],>>]",
}

var (
	repeated = regexp.MustCompile(`<<([^ ].*?)>>`)
	operand  = regexp.MustCompile(`\b[XYZ]\b`)
)

func expand(text string, times int) string {
	return repeated.ReplaceAllStringFunc(text, func(part string) string {
		var all strings.Builder
		for n := range times {
			all.WriteString(strings.ReplaceAll(part[2:len(part)-2], "#", strconv.Itoa(n)))
		}
		return all.String()
	})
}

// starlark runs up to two statements in a loop, until the method fails or has used all its steps.
func starlark(in input) cost {
	var setUp, body string
	for i, g := range in[:min(len(in), 2)] {
		name := func(letter string) string { return strings.ToLower(letter) + strconv.Itoa(i) }
		statement := pick(g[0], statements)
		for j, letter := range []string{"X", "Y", "Z"} {
			if size := strconv.Itoa(count(g[2+2*j], 1<<16)); strings.Contains(statement, letter) {
				value := strings.ReplaceAll(strings.ReplaceAll(pick(g[1+2*j], values), "N", size), size+"one", "None")
				setUp += fmt.Sprintf("  %s = %s\n", name(letter), value)
			}
		}
		most := 4096
		if strings.HasSuffix(statement, ">>)") {
			most = 255 // A call has no more arguments.
		}
		times := count(g[7], most)
		if strings.Contains(statement, "empties") {
			setUp += fmt.Sprintf("  empties = [[]] * %d\n", times)
		}
		body += "    " + expand(operand.ReplaceAllStringFunc(statement, name), times) + "\n"
	}
	method := "def run(ctx):\n" + setUp + "  for i in range(1 << 40):\n" + body
	program, err := script.Compile("c", expand("def many(<<p# = 0,>>): pass\ndef wide():\n  return\n  [<<v#,>>] = ()\n", 64)+method+
		"method(run, any_member = True)\n")
	if err != nil && strings.Contains(err.Error(), "steps") {
		return cost{} // A large literal is refused when it is deployed.
	}
	check(err)
	w := newWorld(program)
	w.submit(w.newCalls(1, func(int) []byte { return []byte("{}") }))
	return w.end(fmt.Sprintf("%q", method))
}
