package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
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

func TestABusyLedgerSwitchesWithoutLosingABlockOrItsLeader(t *testing.T) {
	w := newWorldIn(t, limits.SharedFormat)
	l, speaks := w.cash, uint32(limits.SharedFormat)
	l.ordering = 60 * ms // Several proposals are then on their way at once.
	l.each(func(v *validator) { v.Speaks = func([]byte) uint32 { return speaks } })
	offer := encode(&nodepb.Offer{Height: l.View().Height, Decrees: [][]byte{l.Decree(testbed.UpgradeProposal())}})
	for _, speaks = range []uint32{limits.SharedFormat, limits.Format} {
		l.load(200*ms, "fx put")
		l.seat(l.leader).hearFrom(l.seat(3), mesh.Pool, offer)
		if l.load(500*ms, "fx put"); l.View().Format != speaks {
			t.Fatalf("with seats that know format %d, the ledger is in format %d", speaks, l.View().Format)
		}
	}
	w.settle()
	w.wantNoComplaint()
	for _, b := range l.blocks {
		if b.Result.Skipped {
			t.Errorf("block %d, of format %d, was skipped", b.Result.View.Height, b.Decoded.Format)
		}
	}
}
