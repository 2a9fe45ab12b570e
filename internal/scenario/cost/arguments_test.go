//go:build unix

package cost

import (
	"fmt"
	"strconv"
	"strings"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/limits"
)

// takes returns a contract whose one argument, v, is a T.
func takes[T any]() contract.Program {
	type arguments struct {
		V T `json:"v"`
	}
	run := func(contract.Context, arguments) (struct{}, error) { return struct{}{}, nil }
	return contract.Native{Methods: map[string]contract.Handler{"run": contract.Func(run, contract.AnyMember)}}
}

func starlarkTaking(kind string) contract.Program {
	program, err := script.Compile("c", "def run(ctx, v): pass\nmethod(run, takes = {'v': "+kind+"}, any_member = True)")
	check(err)
	return program
}

type optionalFields struct {
	A string          `json:"a,omitempty"`
	N int64           `json:"n,omitempty,string"`
	R *optionalFields `json:"r,omitempty"`
}

// readers are the kinds of argument, each with the text that opens and closes a value of its kind.
var readers = []struct {
	name, open, close string
	program           contract.Program
}{
	{"any", "[", "]", takes[any]()}, {"any", "{", "}", takes[any]()},
	{"string", `"`, `"`, takes[string]()}, {"bytes", `"`, `"`, takes[[]byte]()},
	{"integers", "[", "]", takes[[]int64]()}, {"strings", "[", "]", takes[[]string]()}, {"times", "[", "]", takes[[]time.Time]()},
	{"lists", "[", "]", takes[[][]int64]()}, {"structs", "[", "]", takes[[]optionalFields]()},
	{"maps", "[", "]", takes[[]map[string]int64]()},
	{"map", "{", "}", takes[map[string]int64]()}, {"map by integers", "{", "}", takes[map[int64]any]()},
	{"Starlark list", "[", "]", starlarkTaking("list")}, {"Starlark dict", "{", "}", starlarkTaking("dict")},
	{"Starlark string", `"`, `"`, starlarkTaking("str")},
}

// In a piece, # stands for a number that is different each time.
var (
	pieces = []string{
		"0", "-1", "#", "1.5", "1e9", "true", "null", `""`, `"a"`, `"\n"`, `"\ufffd"`, `"2027-01-06T12:00:00+01:00"`,
		"[]", "{}", "[0]", `{"a":""}`, `{"n":"1"}`, `{"":0}`, "[[[[[[[[]]]]]]]]", `{"r":{"r":{"r":{}}}}`, strings.Repeat("9", 70),
		`"#":0`, `"#":{}`, `"\n#":0`, "[", "]", "{", "}", `"`, "a", "AAAA", `\n`, `\ufffd`, `\ud83d\ude00`, `\\`, "é", " ",
	}
	separators = []string{",", ",", ",", "", " ", ":"}
)

func arguments(in input) cost {
	const calls = 8
	reader := pick(in[0][0], readers)
	text, what := []byte(`{"v":`+reader.open), reader.name
	for _, g := range in {
		piece, times := pick(g[1], pieces)+pick(g[2], separators), count(g[3], limits.ArgsBytes)
		for n := 0; n < times && len(text) < limits.ArgsBytes-100; n++ {
			text = append(text, strings.ReplaceAll(piece, "#", strconv.Itoa(len(text)))...)
		}
		what += fmt.Sprintf(", %d of %s", times, piece)
	}
	args := []byte(strings.TrimSuffix(string(text), ",") + reader.close + "}")
	w := newWorld(reader.program)
	w.submit(w.newCalls(calls, func(int) []byte { return args }))
	return w.end(what)
}
