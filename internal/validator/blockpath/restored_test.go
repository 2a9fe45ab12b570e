package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

// A ledger is restored to a point that its peer has passed. Its lying leader keeps the time where the backup left it, with
// two liars' readings and one true one, so no time shows that the peer's position is from a lost history.
func TestALyingLeaderCannotMakeARestoredLedgerSign(t *testing.T) {
	for name, reachable := range map[string]bool{"its peer is cut off": false, "its peer answers": true} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			l := w.cash
			rollBack := l.rollBack()
			for range 30 {
				w.cross(crossing)
			}
			w.settle()
			rollBack()
			height, stopped := l.View().Height, l.View().TimeMs
			if !reachable {
				w.tamper = partition
			}
			l.censor = func(p *wire.Payload) {
				seats := l.View().Validators.GetValidators()
				p.Readings = []*wire.Reading{
					l.Reading(seats[0], stopped), l.Reading(seats[1], stopped), l.Reading(seats[2], w.now.UnixMilli()),
				}
			}
			l.restart(w.now.UnixMilli())
			l.seat(0).submit("alice", "put")
			if w.run(time.Second); l.View().Height == height || l.seat(4).certified > height || l.seat(4).confirmed {
				t.Fatalf("from height %d, it has ordered up to %d and certified up to %d", height, l.View().Height, l.seat(4).certified)
			}
		})
	}
}
