package replica

import (
	"strings"
	"testing"
	"time"
)

// quietWorld returns a ledger at four sites that makes a block in every gap, and has settled on its core.
func quietWorld(sites string) *world {
	w := worldAt(sites)
	for _, n := range w.seats {
		n.gap, n.blockCost = 20*time.Millisecond, time.Millisecond
	}
	w.run(4 * time.Second)
	return w
}

func TestADistantBlockCostsThirtyMessagesAndOneSync(t *testing.T) {
	play(t, quietWorld("LLFFAVV"), func(w *world) {
		const blocks = 50
		n, unsynced := w.seats[3], 0
		w.meddle = func(at *node) { // The digest's own sync is free if the step has synced.
			if syncs := n.disk.syncs; at == n && n.replica.recording {
				w.after(0, func() { unsynced += max(syncs+1-n.disk.syncs, 0) })
			}
		}
		sent, syncs, files, height := w.sent, n.disk.syncs, len(n.disk.listed), len(w.chain)
		w.run(blocks * n.gap)
		if made := len(w.chain) - height; made != blocks || w.sent-sent != 30*blocks {
			t.Errorf("%d blocks took %d messages", made, w.sent-sent)
		}
		if got := n.disk.syncs - syncs - 2*(len(n.disk.listed)-files) + unsynced; got > blocks {
			t.Errorf("%d blocks took %d syncs", blocks, got)
		}
	})
}

// A validator of 356aa418 counts every vote itself, and its leader sends no certificate in their place.
func TestInFormat7EveryDistantSeatIsSentEveryVote(t *testing.T) {
	w := newWorldOf(1, 7)
	for seat, n := range w.seats {
		n.site, n.gap = "LLFFAVV"[seat], 20*time.Millisecond
	}
	w.format = 7
	w.startAll()
	play(t, w, func(w *world) {
		for range 3 * coreSlots {
			w.order()
		}
		links := map[[2]*node]bool{}
		w.filter = func(from, to *node, m *Message) *Message {
			if m.Notarize != nil {
				links[[2]*node{from, to}] = true
			}
			return m
		}
		w.order()
		if w.run(time.Second); len(links) != 7*6 {
			t.Errorf("votes crossed %d links", len(links))
		}
	})
}

func TestFarSeatsJoinTheCoreAsSoonAsTheyAreNeededAndLeaveItAfterwards(t *testing.T) {
	const sites = "LLFFAVV"
	play(t, quietWorld(sites), func(w *world) {
		core := func() (seats string) {
			for seat := range sites {
				if w.seats[4].replica.inCore(seat) {
					seats += sites[seat : seat+1]
				}
			}
			return seats
		}
		if core() != "LLFFA" {
			t.Errorf("the core is %s", core())
		}
		w.filter = apart(w.seats[2:4]...)
		if w.run(120 * time.Millisecond); !strings.HasSuffix(core(), "VV") {
			t.Errorf("a round trip after Frankfurt has gone, the core is %s", core())
		}
		if w.run(time.Second); core() != "LLAVV" || w.seats[4].replica.roundTrip() < 80*time.Millisecond {
			t.Errorf("without Frankfurt the core is %s, and the round trip %v", core(), w.seats[4].replica.roundTrip())
		}
		w.heal()
		if w.run(4 * time.Second); core() != "LLFFA" || w.seats[4].replica.roundTrip() > 20*time.Millisecond {
			t.Errorf("with Frankfurt back the core is %s, and the round trip %v", core(), w.seats[4].replica.roundTrip())
		}
	})
}

func TestTheLastBlockOfABurstIsFinalEverywhereWithoutANudge(t *testing.T) {
	w := newWorldOf(1, 7)
	for seat, n := range w.seats {
		n.site, n.gap = "LLFFAVV"[seat], 20*time.Millisecond
	}
	w.startAll()
	play(t, w, func(w *world) {
		for range 3 * coreSlots {
			w.order()
		}
		last := w.seats[0].replica.slot()
		w.filter = func(_, _ *node, m *Message) *Message {
			if m.Nudge.GetDue() == last {
				violate("a validator has had to nudge\n%s", w)
			}
			return m
		}
		w.order()
		if w.run(5 * time.Second); w.seats[3].replica.roundTrip() > 20*time.Millisecond {
			t.Errorf("the round trip is %v", w.seats[3].replica.roundTrip())
		}
	})
}
