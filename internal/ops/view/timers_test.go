package view

import (
	"encoding/json"
	"strings"
	"testing"

	"harbourline.example/calltree/wire"
)

func TestAHeldTimerIsListedWithItsCause(t *testing.T) {
	text, err := json.Marshal(ofTimerFault(&wire.Fault{Code: "unavailable", Cause: "timer_held"}))
	if err != nil || !strings.Contains(string(text), `"cause":"timer_held"`) {
		t.Errorf("got %s, and %v", text, err)
	}
}
