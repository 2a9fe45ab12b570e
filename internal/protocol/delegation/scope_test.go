package delegation

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestTheLedgersOwnEventsGoWithTheirContractOrPort(t *testing.T) {
	timer := []byte(`{"contract":"repo","timer":"mature/1","id":"timer-1","due_ms":1}`)
	for _, event := range []*wire.Event{
		{Name: request.ScheduledEvent, Data: timer},
		{Name: request.UnscheduledEvent, Data: timer},
		{Name: request.BookedEvent, Data: []byte(`{"port":"cash/repo","order":"01"}`)},
	} {
		sees := func(prefix string) bool {
			return Scope{"cash", &wire.Delegate{Reads: []string{prefix}}}.SeesLeaf(&wire.Leaf{Statement: &wire.Leaf_Event{Event: event}})
		}
		for prefix, want := range map[string]bool{"cash/repo/": true, "cash/repo/m": false, "cash/bank/": false, "fx/repo/": false} {
			if sees(prefix) != want {
				t.Errorf("a key for %s sees %s: %v", prefix, event.Name, !want)
			}
		}
		event.Contract = "bank"
		if sees("cash/repo/") {
			t.Errorf("another contract's event passes for the ledger's %s", event.Name)
		}
	}
}
