package view_test

import (
	"encoding/json"
	"strings"
	"testing"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/internal/ops/view"
)

func TestArgumentsThatWouldBreakAReaderAreLeftOut(t *testing.T) {
	nested := func(depth int) string { return strings.Repeat("[", depth) + strings.Repeat("]", depth) }
	for value, shown := range map[string]bool{
		nested(32): true, nested(33): false, nested(9000): false, "9007199254740993": true, strings.Repeat("9", 5000): false,
		"1e9": true, "1e999": false, "-" + strings.Repeat("9", 400): false,
	} {
		args := json.RawMessage(`{"a":` + value + "}")
		call := client.Call{Method: "cash/bank.pay", Args: args, Signers: []client.Signer{{Name: "alice"}}}
		draft, err := client.Prepare(make([]byte, 32), call)
		if err != nil {
			t.Fatal(err)
		}
		if got, err := view.OfDraft(draft); err != nil || (got.Args != nil) != shown {
			t.Errorf("%.40s, of %d bytes: shown is %v (%v)", value, len(value), got.Args != nil, err)
		}
	}
}
