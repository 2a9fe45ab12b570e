package script

import (
	"strings"
	"testing"

	"github.com/segmentio/encoding/json"

	"harbourline.example/calltree/contract/internal/verbatim"
)

func TestAFlatObjectBecomesTheSameDictAsAMapForTheSameSteps(t *testing.T) {
	long := strings.Repeat("n", 100)
	flat := &verbatim.Flat{Members: []verbatim.Member{{Name: "a", Integer: -7}, {Name: long, Text: long, IsText: true}}}
	object := map[string]any{long: long, "a": json.Number("-7")}
	for budget := range 100 {
		x, y := newMachine(budget), newMachine(budget)
		got, gotErr := x.fromJSON(flat)
		want, wantErr := y.fromJSON(object)
		if x.spent() != y.spent() || (gotErr == nil) != (wantErr == nil) || gotErr == nil && got.String() != want.String() {
			t.Fatalf("with %d steps, got %v and %v for %d, and not %v and %v for %d",
				budget, got, gotErr, x.spent(), want, wantErr, y.spent())
		}
		if budget == 99 && gotErr != nil {
			t.Fatal(gotErr)
		}
	}
}
