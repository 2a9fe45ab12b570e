package blockpath

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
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
	w := newWorldIn(t, limits.Format-1)
	l, speaks := w.cash, uint32(limits.Format-1)
	l.ordering = 60 * ms // Several proposals are then on their way at once.
	l.each(func(v *validator) { v.Speaks = func([]byte) uint32 { return speaks } })
	offer := encode(&nodepb.Offer{Height: l.View().Height, Decrees: [][]byte{l.Decree(testbed.UpgradeProposal())}})
	for _, speaks = range []uint32{limits.Format - 1, limits.Format} {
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

func TestALeaderThatOffersItsInputsAgainStillWaitsForItsSwitch(t *testing.T) {
	for cause, arrange := range map[string]func(l *toy){
		"the switch is overdue": func(l *toy) { l.ordering = (overduePatiences + 1) * l.seat(l.leader).patience() },
		"an empty block takes the place of an earlier proposal": func(l *toy) {
			l.ordering, l.censor = 80*ms, (*wire.Payload).Reset
			l.load(5*ms, "fx put")
			l.w.run(40 * ms)
			l.censor = nil
		},
	} {
		w := newWorldIn(t, limits.Format-1)
		l := w.cash
		l.each(func(v *validator) { v.Speaks = func([]byte) uint32 { return limits.Format } })
		offer := encode(&nodepb.Offer{Height: l.View().Height, Decrees: [][]byte{l.Decree(testbed.UpgradeProposal())}})
		arrange(l)
		l.seat(l.leader).hearFrom(l.seat(3), mesh.Pool, offer)
		w.run(2 * l.ordering)
		l.ordering = 0
		l.load(50*ms, "fx put")
		w.settle()
		for _, b := range l.blocks {
			if b.Result.Skipped && len(b.Payload) > 0 {
				t.Errorf("when %s, block %d, of format %d, is skipped", cause, b.Result.View.Height, b.Decoded.Format)
			}
		}
		if !slices.ContainsFunc(l.blocks, func(b *Block) bool { return b.Decoded.Format == limits.Format }) {
			t.Errorf("when %s, no block follows in the new format", cause)
		}
	}
}

// The seat that offers them stands for one of an earlier release, whose clients were not turned away.
func TestALeaderTakesNoOfferThatItsFormatMustSwitchFor(t *testing.T) {
	for format, want := range map[uint32]struct{ calls, decrees int }{5: {0, 0}, 6: {1, 0}, 7: {1, 1}} {
		w := newWorldIn(t, format)
		l := w.cash
		before := len(l.blocks)
		call, _ := l.call(members[0], "fx put")
		fence := l.Decree(&wire.Proposal{Change: &wire.Proposal_Fence{Fence: &wire.Fence{Root: "fx", Serial: 1}}})
		offer := &nodepb.Offer{Height: l.View().Height, Calls: [][]byte{call.Raw}, Decrees: [][]byte{fence}}
		l.seat(l.leader).hearFrom(l.seat(3), mesh.Pool, encode(offer))
		w.run(time.Second)
		calls, decrees := 0, 0
		for _, b := range l.blocks[before:] {
			calls, decrees = calls+len(b.Decoded.Calls), decrees+len(b.Decoded.Decrees)
		}
		if calls != want.calls || decrees != want.decrees {
			t.Errorf("in format %d, the blocks have %d calls and %d decrees", format, calls, decrees)
		}
	}
}
