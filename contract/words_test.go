package contract_test

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"testing"
	"time"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/contract/internal/hosttest"
)

type loop map[string]loop

func TestOnlyAContractsOwnWordsAreCertified(t *testing.T) {
	_, unparsed := strconv.Atoi("x")
	_, undated := time.Parse(time.DateOnly, "x")
	type args struct {
		Huge *big.Int `json:"huge,omitempty"`
		List []int8   `json:"list,omitempty"`
	}
	for _, c := range []struct {
		args               string
		run                func(contract.Context) error
		certified, format1 string
	}{
		{`{"list":[1,"2"]}`, nil, `json_not_integer|arguments: "list": element 1|int8`,
			`arguments: "list": element 1: must be an integer that fits int8`},
		{`{"huge":"1"}`, nil, `json_not_of_type|arguments: "huge"|big.Int`, "arguments: malformed JSON"},
		{`{"x":1}`, nil, `json_unknown_field|arguments|"x"`, `arguments: "x" is not a known field`},
		{`{}`, func(ctx contract.Context) error { ctx.RequireSigner("bob"); return nil },
			`missing_signature|"bob"`, `the call needs the signature of "bob"`},
		{`{}`, func(ctx contract.Context) error { coins.Debit(ctx, "a", -1); return nil },
			"negative_amount|-1", "the amount -1 is negative"},
		{`{}`, func(ctx contract.Context) error { items.Insert(ctx, "a", item{}); return nil },
			"key_taken|item/a", "item/a exists already"},
		{`{}`, func(ctx contract.Context) error { items.Get(ctx, "a"); return nil },
			"mistyped_record|item/a", "the record item/a is not of the type that the contract expects"},
		{`{}`, func(ctx contract.Context) error { contract.Remote[none, item]("b/c.m").Call(ctx, none{}); return nil },
			"json_not_object|the result of b/c.m", "the result of b/c.m: must be an object"},
		{`{}`, func(ctx contract.Context) error { ctx.Emit("e", loop{}); return nil },
			"unwritable|contract_test.loop", "a contract_test.loop cannot be written as JSON"},
		{`{}`, func(contract.Context) error { return errors.New("sold out") }, "sold out", "sold out"},
		{`{}`, func(contract.Context) error { return fmt.Errorf("the count: %w", unparsed) },
			"the count: [library error]", "the count: " + unparsed.Error()},
		{`{}`, func(ctx contract.Context) error { ctx.Reject("late", "%d: %v", 1, undated); return nil },
			"1: [library error]", "1: " + undated.Error()},
		// A later release of Go knows this character, and so would not escape it for %q.
		{`{}`, func(ctx contract.Context) error { ctx.Reject("odd", "é%s", "\U0001fae9"); return nil },
			`é\U0001fae9`, "é\U0001fae9"},
	} {
		handler := contract.Func(func(ctx contract.Context, _ args) (none, error) { return none{}, c.run(ctx) })
		if certified, format1 := hosttest.Rejections(handler, c.args); certified != c.certified || format1 != c.format1 {
			t.Errorf("got %s\nand %s\nwant %s\nand %s", certified, format1, c.certified, c.format1)
		}
	}
}
