package driver

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/internal/budget"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/thread"
	"harbourline.example/calltree/internal/validator/mesh"
)

func TestAFloodIsReadSlowlyAndNothingOfItIsLost(t *testing.T) {
	for name, c := range map[string]struct {
		ledger             string
		channel            mesh.Channel
		bytes, least, most int
	}{
		"deliveries of another ledger": {"fx", mesh.Relay, 1 << 20, 64, 75},
		"empty ones":                   {"fx", mesh.Relay, 0, 1800, 2048},
		"proposals":                    {"cash", mesh.Order, 1 << 20, 110, 130},
		"questions for history":        {"cash", mesh.Archive, 10, 20, 140},
	} {
		synctest.Test(t, func(t *testing.T) {
			door, read := NewDoor("cash", thread.Runtime{}), 0
			for began := time.Now(); time.Since(began) < time.Second && read <= c.most; read++ {
				if !door.Admit(t.Context(), mesh.Peer{Ledger: c.ledger}, c.channel, c.bytes) {
					t.Fatalf("%s: one was refused", name)
				}
			}
			if read < c.least || read > c.most {
				t.Errorf("%s: %d were read in a second, want %d to %d", name, read, c.least, c.most)
			}
		})
	}
}

func TestAnExpelledLedgerIsReadSlowlyUntilItIsLetBack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var letBack atomic.Bool
		door, from, read := NewDoor("cash", thread.Runtime{}), mesh.Peer{Ledger: "fx"}, 0
		door.view = func() *ledger.View {
			return &ledger.View{Peers: map[string]*ledger.Peer{"fx": {Expelled: !letBack.Load()}}}
		}
		for began := time.Now(); time.Since(began) < time.Second && door.Admit(t.Context(), from, mesh.Relay, 0); {
			read++
		}
		if read < 90 || read > 110 {
			t.Errorf("%d messages were read in a second", read)
		}
		door.Charge(from, budget.Forgery)
		time.AfterFunc(time.Second/2, func() { letBack.Store(true) })
		began := time.Now()
		if !door.Admit(t.Context(), from, mesh.Relay, 0) || time.Since(began) > 3*time.Second || door.accounts.Owes(from.Key) {
			t.Errorf("once it was let back, a message waited for %v, or was dropped", time.Since(began))
		}
	})
}
