package contract_test

import (
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/testing/knownbug"
)

type decodesItself item

func (d *decodesItself) UnmarshalJSON(text []byte) error { return json.Unmarshal(text, (*item)(d)) }

func TestARecordThatIsCopiedOrDecodesItselfKeepsTheFieldsThatItsTypeLacks(t *testing.T) {
	const texts, decoded = contract.Records[json.RawMessage]("item/"), contract.Records[decodesItself]("item/")
	for key, write := range map[string]func(contract.Context){
		"copy": func(ctx contract.Context) {
			found, _ := items.Get(ctx, "k")
			found.N++
			items.Put(ctx, "copy", found)
		},
		"k": func(ctx contract.Context) {
			found, _ := decoded.GetForUpdate(ctx, "k")
			found.N++
			decoded.Put(ctx, "k", found)
		},
	} {
		var after json.RawMessage
		network := start(t, map[string]any{"c/item/k": json.RawMessage(`{"n":1,"frozen":true}`)}, methods{
			"run":  method(func(ctx contract.Context) none { write(ctx); return none{} }),
			"look": method(func(ctx contract.Context) none { after, _ = texts.Get(ctx, key); return none{} }),
		})
		require.True(t, network.Call("near/c.run", none{}, "alice").Committed())
		require.True(t, network.Call("near/c.look", none{}, "alice").Committed())
		require.Contains(t, string(after), `"n":2`)
		var verdict error
		if !strings.Contains(string(after), "frozen") {
			verdict = fmt.Errorf("a field is dropped, and %s has %s", key, after)
		}
		knownbug.Expect(t, verdict, "a field is dropped")
	}
}
