package mesh

import (
	"testing"
	"time"
)

func TestANewcomerDialsOtherLedgersOnlyOnceItHasItsSeat(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", 1), newHistory("fx", 0)
		seated, other := cash.seat(1, 0, fx.set(0)), n.start(fx.seat(0, 0, cash.set(0)))
		guest := seated
		guest.Roster.Validators, guest.Roster.Handovers = cash.set(0), nil
		newcomer := n.start(guest)
		newcomer.Send(other.self, Relay, []byte("early"))
		time.Sleep(time.Minute)
		newcomer.Update(seated.Roster)
		expect(t, other, "early") // A dial that failed would have dropped it.
	})
}
