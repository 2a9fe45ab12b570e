package mesh

import (
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

type fixedWitness struct {
	current atomic.Bool
	latest  *wire.Certificate
	ended   []*wire.Certificate
	shown   atomic.Pointer[wire.Certificate]
}

func (w *fixedWitness) Current() bool                          { return w.current.Load() }
func (w *fixedWitness) LatestOf(string) *wire.Certificate      { return w.latest }
func (w *fixedWitness) Shown(_ string, seen *wire.Certificate) { w.shown.Store(seen) }

func (w *fixedWitness) HandoverOf(_ string, epoch uint64) *wire.Certificate {
	if epoch < uint64(len(w.ended)) {
		return w.ended[epoch]
	}
	return nil
}

func (n *network) startWith(config Config, w Witness) *validator {
	config.Witness = w
	return n.start(config)
}

func TestALedgerThatSaysItHasNotRegisteredThisOneIsNotSilent(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, later, founder := newHistory("cash", 3), newHistory("later", 2), &fixedWitness{}
		founder.current.Store(true)
		b, a := n.startWith(cash.seat(3, 6), founder), n.start(later.seat(2, 0, cash.set(0)))
		a.Send(b.self, Relay, []byte("offer"))
		time.Sleep(time.Second)
		expect(t, b)
		if heard := a.Sound("cash", 6, time.Now().Add(-5*time.Second)); time.Since(heard) > 5*time.Second {
			t.Error("a ledger that answers counts as silent")
		}
		if !proto.Equal(a.Validators("cash"), cash.set(3)) {
			t.Error("it has not learnt whom else to ask")
		}
	})
}

func TestALedgerThatLostARegistrationIsShownWhatThePeerHasSeen(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, later, restored := newHistory("cash", 0), newHistory("later", 0), &fixedWitness{}
		lost := cash.committees[0].Seal(consortium, &wire.Header{Height: 9})
		n.startWith(cash.seat(0, 0), restored)
		n.startWith(later.seat(0, 0, cash.set(0)), &fixedWitness{latest: lost})
		if time.Sleep(5 * time.Second); !proto.Equal(restored.shown.Load(), lost) {
			t.Error("it was shown", restored.shown.Load())
		}
	})
}

func TestALedgerThatWasPutBackToRetiredKeysIsShownItsHandover(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx, putBack := newHistory("cash", 7), newHistory("fx", 0), &fixedWitness{}
		n.startWith(fx.seat(0, 0, cash.set(7)), &fixedWitness{latest: &wire.Certificate{}, ended: cash.handovers})
		n.startWith(cash.seat(0, 0, fx.set(0)), putBack)
		if time.Sleep(5 * time.Second); !proto.Equal(putBack.shown.Load(), cash.handovers[0]) {
			t.Error("it was shown", putBack.shown.Load())
		}
	})
}
