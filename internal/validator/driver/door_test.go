package driver

import (
	"testing"
	"testing/synctest"
	"time"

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
