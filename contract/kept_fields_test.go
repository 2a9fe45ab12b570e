package contract_test

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
)

type crate struct {
	N      int             `json:"n"`
	Inner  *item           `json:"inner,omitempty"`
	List   []item          `json:"list,omitempty"`
	ByName map[string]item `json:"by_name,omitempty"`
}

func TestARecordThatIsWrittenBackKeepsTheFieldsThatItsTypeLacks(t *testing.T) {
	const crates, texts = contract.Records[crate]("item/"), contract.Records[json.RawMessage]("item/")
	change := func(edit func(*crate)) func(contract.Context) {
		return func(ctx contract.Context) {
			c, _ := crates.GetForUpdate(ctx, "k")
			edit(&c)
			crates.Put(ctx, "k", c)
			contract.Remote[none, none]("near/c.idle").Call(ctx, none{}) // The method is then run again from its start.
		}
	}
	count := change(func(c *crate) { c.N++ })
	for _, c := range []struct {
		before string
		method func(contract.Context)
		after  string
	}{
		{`{"n":1,"frozen":true}`, count, `{"n":2,"frozen":true}`},
		{`{"n":1,"a\"b":[{}]}`, func(ctx contract.Context) { count(ctx); count(ctx) }, `{"n":3,"a\"b":[{}]}`},
		{`{"inner":{"n":1,"x":2}}`, change(func(c *crate) { c.Inner.N = 5 }), `{"n":0,"inner":{"n":5,"x":2}}`},
		{`{"inner":{"n":1,"x":2},"y":3}`, change(func(c *crate) { c.Inner = nil }), `{"n":0,"y":3}`},
		{`{"by_name":{"a":{"x":1},"b":{"x":2}}}`, change(func(c *crate) { delete(c.ByName, "a") }),
			`{"n":0,"by_name":{"b":{"n":0,"x":2}}}`},
		{`{"list":[{"n":1,"x":2}]}`, change(func(c *crate) { c.List = append(c.List, item{7}) }),
			`{"n":0,"list":[{"n":1,"x":2},{"n":7}]}`},
		{`{"list":[{"n":1},{"n":2}],"x":1}`, change(func(c *crate) { c.List = c.List[1:] }), `{"n":0,"list":[{"n":2}],"x":1}`},
		{`{"list":[{"n":1,"x":2},{"n":2}]}`, change(func(c *crate) { c.List[0].N = 9 }), "would lose"},
		{`{"n":1,"x":2}`, func(ctx contract.Context) {
			for key, found := range items.Scan(ctx, "", "") {
				items.Put(ctx, key, item{found.N + 1})
			}
		}, `{"n":2,"x":2}`},
		{`{"n":1,"x":2}`, func(ctx contract.Context) { items.Put(ctx, "k", item{5}) }, `{"n":5}`},
		{`{"n":1,"x":2}`, func(ctx contract.Context) {
			found, _ := items.Get(ctx, "k")
			items.Delete(ctx, "k")
			items.Put(ctx, "k", found)
		}, `{"n":1}`},
	} {
		var after json.RawMessage
		network := start(t, map[string]any{"c/item/k": json.RawMessage(c.before)}, methods{
			"idle": method(func(contract.Context) none { return none{} }),
			"run":  method(func(ctx contract.Context) none { c.method(ctx); return none{} }),
			"look": method(func(ctx contract.Context) none { after, _ = texts.Get(ctx, "k"); return none{} }),
		})
		call := network.Call("near/c.run", none{}, "alice")
		if !strings.HasPrefix(c.after, "{") {
			require.Contains(t, call.String(), c.after)
			continue
		}
		require.True(t, call.Committed() && network.Call("near/c.look", none{}, "alice").Committed(), "%s: %v", c.before, call)
		require.Equal(t, c.after, string(after), c.before)
	}
}
