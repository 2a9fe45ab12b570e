package delegation

import (
	"testing"

	"harbourline.example/calltree/internal/protocol/numbered"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

func TestTheLedgersOwnEventsGoWithTheirContractOrPort(t *testing.T) {
	timer := []byte(`{"contract":"repo","timer":"mature/1","id":"timer-1","due_ms":1}`)
	for _, event := range []*wire.Event{
		{Name: request.ScheduledEvent, Data: timer},
		{Name: request.UnscheduledEvent, Data: timer},
		{Name: numbered.Event, Data: []byte(`{"log":"repo/deals/2031","number":1}`)},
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

func TestEveryKeySeesWhatTakesASplitBack(t *testing.T) {
	for event, want := range map[*wire.Event]bool{
		{Name: request.MendedEvent, Data: []byte(`{"applied_by":"fx"}`)}:                  true,
		{Name: request.BookedEvent, Data: []byte(`{"port":"cash/core","repaired":true}`)}: true,
		{Name: request.BookedEvent, Data: []byte(`{"port":"cash/core"}`)}:                 false,
		{Contract: "bank", Name: request.BookedEvent, Data: []byte(`{"repaired":true}`)}:  false,
	} {
		scope := Scope{"cash", &wire.Delegate{Reads: []string{"cash/shop/"}}}
		if scope.SeesLeaf(&wire.Leaf{Statement: &wire.Leaf_Event{Event: event}}) != want {
			t.Errorf("it sees %v: %t", event, !want)
		}
	}
}
