package mesh

import (
	"errors"
	"slices"
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

// Each knows only the other's founders, who have all gone. A third ledger has followed both.
func TestTwoLedgersThatHaveReplacedAllTheirSeatsMeetAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx, title := newHistory("cash", 7), newHistory("fx", helloHandovers+7), newHistory("title", 0)
		last := len(fx.handovers)
		left := n.start(cash.seat(7, 0, fx.set(0), title.set(0)))
		right := n.start(fx.seat(last, 0, cash.set(0), title.set(0)))
		n.startWith(title.seat(0, 3, cash.set(7), fx.set(last)), &fixedWitness{ended: fx.handovers})
		for range 2 {
			if err := left.Seek(t.Context(), "fx", "title", 3); err != nil {
				t.Fatal(err)
			}
		}
		time.Sleep(5 * time.Second)
		right.Send(left.self, Relay, []byte("commit"))
		time.Sleep(time.Second)
		expect(t, left, "commit")
	})
}

func TestAThirdLedgerCannotMakeUpAnothersValidators(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx, title := newHistory("cash", 0), newHistory("fx", 9), newHistory("title", 0)
		forged := fx.committees[9].Seal(consortium, &wire.Header{Next: fx.set(2)})
		forged.Header = fx.handovers[1].Header
		left := n.start(cash.seat(0, 0, fx.set(0), title.set(0)))
		shown := slices.Concat(fx.handovers[:1], []*wire.Certificate{forged}, fx.handovers[2:])
		n.startWith(title.seat(0, 0, cash.set(0), fx.set(9)), &fixedWitness{ended: shown})
		if err := left.Seek(t.Context(), "fx", "title", 0); err == nil || left.Validators("fx").GetEpoch() != 1 {
			t.Errorf("it has followed fx to epoch %d: %v", left.Validators("fx").GetEpoch(), err)
		}
		if left.Followed("fx", 0) == nil || left.Followed("fx", 1) != nil {
			t.Error("it has not kept just the genuine handover")
		}
	})
}

func TestTheLastHandoversThatWereFollowedAreKept(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", 0), newHistory("fx", helloHandovers+2)
		v := n.start(cash.seat(0, 0, fx.set(0)))
		for _, handovers := range [][]*wire.Certificate{fx.handovers[:3], fx.handovers, fx.handovers} {
			if err := v.Follow("fx", handovers); err != nil {
				t.Fatal(err)
			}
		}
		for epoch, handover := range fx.handovers {
			if kept := v.Followed("fx", uint64(epoch)) == handover; kept != (epoch >= 2) {
				t.Errorf("the handover of epoch %d is kept: %t", epoch, kept)
			}
		}
	})
}

func TestASeekerSaysNothingToAServerThatIsNoLeaver(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", 0), newHistory("fx", 0)
		left := n.start(cash.seat(0, 0, fx.set(0)))
		n.start(fx.seat(0, 0, cash.set(0)))
		if err := left.SeekAtLeaver(t.Context(), "fx", 0); !errors.Is(err, errNoSignpost) {
			t.Error("it ended with", err)
		}
	})
}
