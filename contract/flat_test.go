package contract

import (
	"reflect"
	"slices"
	"strings"
	"testing"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/verbatim"
)

// FuzzFlat holds readFlat to the reader: whatever it takes, the reader takes too, with the same values and the same charge.
func FuzzFlat(f *testing.F) {
	const whole = `{"night":"may-1","budget":-200,"a":0,"é":"ü"}`
	if readFlat(whole) == nil {
		f.Fatal("a flat object was given up")
	}
	for i := range len(whole) {
		f.Add(whole[:i])
		f.Add(whole[:i] + whole[i+1:])
		for _, extra := range []string{" ", "0", `"`, ",", ":", "}", `\`, "-", ".5", "e1", "\xff", `"a":1,`, strings.Repeat("9", 18)} {
			f.Add(whole[:i] + extra + whole[i:])
		}
	}
	f.Fuzz(func(t *testing.T, text string) {
		flat := readFlat(text)
		if flat == nil {
			return
		}
		r := reader{tokens: tokens{text: []byte(text)}}
		want, err := readAs[map[string]any](&r, layoutOf(reflect.TypeFor[map[string]any]()))
		if err != nil || len(want) != len(flat.Members) || r.steps != mapSteps {
			t.Fatalf("%q is flat, but the reader found %v for %d steps, and %v", text, want, r.steps, err)
		}
		for _, m := range flat.Members {
			number, isNumber := want[m.Name].(json.Number)
			integer, err := number.Int64()
			if m.IsText && want[m.Name] != m.Text || !m.IsText && (!isNumber || err != nil || integer != m.Integer) {
				t.Errorf("in %q, %+v is %v to the reader", text, m, want[m.Name])
			}
		}
		if !slices.IsSortedFunc(flat.Members, func(a, b verbatim.Member) int { return strings.Compare(a.Name, b.Name) }) {
			t.Errorf("the members of %q are out of order", text)
		}
	})
}
