package watch

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestAnotherLedgersValidatorIsNoReadyObserver(t *testing.T) {
	for _, serves := range []string{"cash", "title"} {
		h := Health{Ledger: "cash"}
		h.judgeObserver(&wire.Validator{Name: "standby"}, &wire.HealthResponse{Ledger: serves, Ready: true})
		if h.Observers[0].Ready != (serves == "cash") {
			t.Errorf("one that serves %s is shown as %+v, with %q", serves, h.Observers[0], h.Warnings)
		}
	}
}
