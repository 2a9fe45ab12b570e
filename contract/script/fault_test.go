package script_test

import (
	"errors"
	"strings"
	"testing"
	"unicode"

	"harbourline.example/calltree/contract/internal/hosttest"
	"harbourline.example/calltree/contract/script"
	"harbourline.example/calltree/internal/protocol/reason"
)

// If a release of the interpreter fails this test, change the pattern that recognizes the error, and not the table.
func TestTheInterpretersWordsAreNotCertified(t *testing.T) {
	for body, want := range map[string][2]string{
		"fail('no', 1)":   {"script_fail|c.star:2:9|no 1", "fail: no 1"},
		"{}['k']":         {`script_missing_key|c.star:2:7|"k"`, `key "k" not in dict`},
		"[1][2]":          {"script_index|c.star:2:8|2", "list index 2 out of range [-1:0]"},
		"[][0]":           {"script_index|c.star:2:7|0", "index 0 out of range: empty list"},
		"1 // 0":          {"script_division|c.star:2:7", "floored division by zero"},
		"1 % 0":           {"script_modulo|c.star:2:7", "integer modulo by zero"},
		"1 + 'a'":         {"script_operands|c.star:2:7|int|+|string", "unknown binary op: int + string"},
		"1 < None":        {"script_comparison|c.star:2:7|int|<|NoneType", "int < NoneType not implemented"},
		"None['k']":       {"script_not_indexable|c.star:2:9|NoneType|string", "unhandled index operation NoneType[string]"},
		"[x for x in 1]":  {"script_not_iterable|c.star:2:8|int", "int value is not iterable"},
		"(1)()":           {"script_not_callable|c.star:2:8|int", "invalid call of non-function (int)"},
		"x = x":           {"script_unassigned|c.star:2:9|x", "local variable x referenced before assignment"},
		"items.append(1)": {"script_frozen|c.star:2:17", "append: cannot append to frozen list"},
		"table['k'] = 1":  {"script_frozen|c.star:2:10", "cannot insert into frozen hash table"},
		"run(ctx)":        {"script_recursion|c.star:1:1|run", "function run called recursively"},
		"ctx.put('k')":    {"script_missing_argument|c.star:2:12|put|value", "put: missing argument for value"},
		"ctx.get(1)":      {"script_parameter_type|c.star:2:12|get|1|int|string", "get: for parameter 1: got int, want string"},
		"ctx.debit('k', '')": {"script_parameter_type|c.star:2:14|debit|amount|string|int",
			"debit: for parameter amount: got string, want int"},
		"int('x')":      {"script_interpreter|c.star:2:8", "int: invalid literal with base 10: x"},
		"[0] * 1000000": {"script_steps|c.star:2:9|500000", "the contract takes more than 500000 steps"},
		"return ctx":    {"script_unwritable|c.star:1:1: the result|context", "the result: a context cannot be written as JSON"},

		"max([1], key = lambda n: n.x)": {"script_attribute|c.star:2:31|int|x", "int has no .x"},
	} {
		program, err := script.Compile("c", methodOf(body)+"items, table = [], {}")
		if err != nil {
			t.Fatal(err)
		}
		certified, format1 := hosttest.Rejections(program.Method("run"), "{}")
		if _, words, _ := strings.Cut(format1, ": "); certified != want[0] || words != want[1] {
			t.Errorf("%s\ngave %s and %s\nwant %s", body, certified, format1, want)
		}
	}
}

func TestARefusedSourceHasACause(t *testing.T) {
	type because interface {
		error
		Because() (reason.Cause, []string)
	}
	for source, want := range map[string]string{
		"":           "script_no_method|c.star",
		"def f(:":    "script_syntax|c.star|1",
		"\nx = y":    "script_syntax|c.star|2",
		"x = 1.5":    "script_literal|c.star:1:5",
		"x = 1 // 0": "script_division|c.star:1:7",
		"method(1)":  "script_parameter_type|c.star:1:7|method|function|int|function",
	} {
		_, err := script.Compile("c", source)
		refusal, ok := errors.AsType[because](err)
		if !ok {
			t.Fatalf("%q gave %v", source, err)
		}
		if cause, details := refusal.Because(); string(cause)+"|"+strings.Join(details, "|") != want {
			t.Errorf("%q gave %s %q, want %s", source, cause, details, want)
		}
	}
}

// Starlark's repr, upper, lower and isalpha use Go's tables, and their results reach the state. Validators that were
// built with different tables could disagree, so a release of Go that changes them needs a new version of the format.
func TestUnicodeTablesAreThoseOfTheFormat(t *testing.T) {
	if unicode.Version != "15.0.0" {
		t.Errorf("this release of Go has Unicode %s", unicode.Version)
	}
}
