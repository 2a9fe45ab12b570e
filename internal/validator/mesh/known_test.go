package mesh

import (
	"errors"
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// Each knows only the other's founders, who have all gone, and there is nobody to ask.
func TestTwoLedgersAloneMeetThoughEveryLeaverHasGone(t *testing.T) {
	simulate(t, func(t *testing.T, n *network) {
		cash, fx := newHistory("cash", 7), newHistory("fx", 7)
		left := n.start(cash.seat(7, 0, fx.set(0)))
		n.start(fx.seat(7, 0, cash.set(0)))
		var verdict error
		if time.Sleep(2 * time.Minute); left.Validators("fx").GetEpoch() < 7 {
			verdict = errors.New("they have not met")
		}
		knownbug.Expect(t, verdict, "they have not met")
	})
}
