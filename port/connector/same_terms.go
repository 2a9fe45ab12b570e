package connector

import (
	"bytes"
	"encoding/json"
	"maps"
	"math/big"
	"slices"
)

// sameTerms allows for a system that keeps JSON in a form of its own, as PostgreSQL does, or lists it as text.
func sameTerms(kept, ordered []byte) bool {
	if bytes.Equal(kept, ordered) {
		return true
	}
	var values [2]any
	for i, text := range [][]byte{kept, ordered} {
		decoder := json.NewDecoder(bytes.NewReader(text))
		decoder.UseNumber()
		if !json.Valid(text) || decoder.Decode(&values[i]) != nil {
			return false
		}
	}
	text, isText := values[0].(string)
	return sameValue(values[0], values[1]) || isText && sameTerms([]byte(text), ordered)
}

// numberBits is enough for any amount that a chain can hold, with its decimals.
const numberBits = 512

func sameValue(x, y any) bool {
	switch x := x.(type) {
	case map[string]any:
		y, ok := y.(map[string]any)
		return ok && maps.EqualFunc(x, y, sameValue)
	case []any:
		y, ok := y.([]any)
		return ok && slices.EqualFunc(x, y, sameValue)
	case json.Number:
		y, _ := y.(json.Number)
		a, okA := new(big.Float).SetPrec(numberBits).SetString(string(x))
		b, okB := new(big.Float).SetPrec(numberBits).SetString(string(y))
		return x == y || okA && okB && a.Cmp(b) == 0
	}
	return x == y
}
