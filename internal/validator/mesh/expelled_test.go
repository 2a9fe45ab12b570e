package mesh

import (
	"testing"
	"time"
)

func TestAnExpelledLedgersHandoversAreRationedUntilItIsLetBack(t *testing.T) {
	const epochs = 200
	cash, fx := newHistory("cash", 0), newHistory("fx", epochs)
	simulate(t, func(t *testing.T, n *network) {
		config := cash.seat(0, 0, fx.set(0))
		config.Roster.Expelled = []string{"fx"}
		a, b := n.start(config), n.start(fx.seat(epochs, 0, cash.set(0)))
		time.Sleep(time.Minute)
		if got := a.Validators("fx").GetEpoch(); got <= expelledHandovers || got > expelledHandovers+60 {
			t.Errorf("%d handovers were followed in a minute", got)
		}
		config.Roster.Expelled = nil
		a.Update(config.Roster)
		time.Sleep(2 * leisurelyRedialEvery)
		b.Send(a.self, Relay, []byte("back"))
		expect(t, a, "back")
	})
}

func TestAnExpelledLedgerThatKeepsHangingUpGetsFewConnectionsAndIsStillHeard(t *testing.T) {
	cash, fx := newHistory("cash", 0), newHistory("fx", 0)
	// Each end of the link takes its turn at being the one that chooses among connections.
	for _, ends := range [][2]history{{cash, fx}, {fx, cash}} {
		simulate(t, func(t *testing.T, n *network) {
			config := ends[0].seat(0, 0, ends[1].set(0))
			config.Roster.Expelled = []string{ends[1].set(0).Ledger}
			a, b := n.start(config), n.start(ends[1].seat(0, 0, ends[0].set(0)))
			near, far := a.link(id{b.ledger, b.self}), b.link(id{a.ledger, a.self})
			adopted := map[token]bool{}
			for range 1000 {
				time.Sleep(10 * time.Millisecond)
				adopted[near.lastToken()] = true
				far.mu.Lock()
				far.drop(far.current, errReplaced)
				far.mu.Unlock()
			}
			if len(adopted) > 22 {
				t.Errorf("%d connections were taken in 10 s", len(adopted))
			}
			time.Sleep(3 * expelledGreetEvery)
			b.Send(a.self, Relay, []byte("decision"))
			expect(t, a, "decision")
		})
	}
}
