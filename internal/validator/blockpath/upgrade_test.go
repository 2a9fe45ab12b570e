package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestAValidatorThatIsUpgradedEarlySignsNoReadingUntilFiveHaveLinked(t *testing.T) {
	for linked, want := range map[int]bool{2: false, 3: false, 4: true} {
		w := newWorld(t)
		early, liar := w.cash.seat(6), w.cash.seat(0)
		w.cash.each(func(v *validator) { v.dead = v != early })
		old := *early.view
		old.Format, early.view = limits.SharedFormat-1, &old
		early.RoundTrip = func(peer mesh.Key) time.Duration {
			if old.Validators.Seat(peer[:]) < linked {
				return ms
			}
			return 0
		}
		w.run(10 * ms)
		shown := false
		w.tamper = func(from, _ *validator, message proto.Message) bool {
			carrier, ok := message.(*nodepb.Pulse)
			shown = shown || from == early && ok && carrier.GetReading() != nil
			return false
		}
		early.hearFrom(liar, mesh.Clock, encode(&nodepb.Pulse{WantsReadings: true}))
		if w.run(5 * time.Second); shown != want {
			t.Errorf("with links to %d seats, it has shown a reading: %v", linked, shown)
		}
	}
}
