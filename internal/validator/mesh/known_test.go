package mesh

import (
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// Each knows only the other's founders, who have all gone. A third ledger has followed both.
func TestTwoLedgersThatHaveReplacedAllTheirSeatsMeetAgain(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx, title := newHistory("cash", 7), newHistory("fx", 7), newHistory("title", 0)
		left := n.start(cash.seat(7, 0, fx.set(0), title.set(0)))
		n.start(fx.seat(7, 0, cash.set(0), title.set(0)))
		n.start(title.seat(0, 0, cash.set(7), fx.set(7)))
		var verdict error
		if time.Sleep(2 * time.Minute); left.Validators("fx").GetEpoch() < 7 {
			verdict = errors.New("they have not met")
		}
		knownbug.Expect(t, verdict, "they have not met")
	})
}
