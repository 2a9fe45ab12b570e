package watch

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/wire"
)

func TestHealthSaysWhyTwoLedgersCannotDeal(t *testing.T) {
	ledger := func(name string, format uint32, seats int, peers ...string) Health {
		h := Health{Ledger: name, Epoch: 1, Inspection: &wire.Inspection{Format: format}}
		h.Validators = &wire.ValidatorSet{Ledger: name, Validators: make([]*wire.Validator, seats)}
		for _, peer := range peers {
			h.Inspection.Peers = append(h.Inspection.Peers, &wire.PeerState{Ledger: peer})
		}
		return h
	}
	for want, b := range map[string]Health{
		"[b is in format 4":           ledger("b", 0, 7, "a"),
		"[] [b has not registered it": ledger("b", 6, 7),
		"[] []":                       ledger("b", 5, 7, "a"),
	} {
		report := []Health{ledger("a", 6, 8, "b"), b}
		Compare(report)
		if got := fmt.Sprint(report[0].Problems, report[0].Warnings); !strings.HasPrefix(got, want) {
			t.Errorf("got %s, want %s", got, want)
		}
	}
}
