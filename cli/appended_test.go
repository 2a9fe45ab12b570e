package cli

import (
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ops/view"
)

func TestAnEventOfNoContractIsShownByItsName(t *testing.T) {
	for contract, want := range map[string]string{"": "event appended ", "office": "event office.appended "} {
		if got := describeEntry(view.Entry{Event: &view.Event{Contract: contract, Name: "appended"}}); !strings.Contains(got, want) {
			t.Errorf("%q lacks %q", got, want)
		}
	}
}
