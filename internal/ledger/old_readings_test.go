package ledger_test

import (
	"testing"

	"harbourline.example/calltree/wire"
)

// A leader carries only the three highest readings, so a seat whose clock has been put right may be in no later block.
func TestReadingsOfClocksThatWereOnceAheadDoNotAddUp(t *testing.T) {
	const hour = 3600_000
	for format, leaps := range map[uint32]bool{3: true, 4: false} {
		w := newWorld(t, "", nil)
		w.upgrade(format)
		a := w.ledger("a")
		seats := a.View().Validators.Validators
		for _, wrong := range seats[4:] {
			w.nowMs += 1000
			w.block(a, &wire.Payload{Readings: []*wire.Reading{
				a.Reading(wrong, w.nowMs+hour), a.Reading(seats[0], w.nowMs), a.Reading(seats[1], w.nowMs),
			}})
		}
		if ahead := a.View().TimeMs - w.nowMs; leaps && ahead < hour/2 || !leaps && ahead != 0 {
			t.Errorf("in format %d the time is %d ms ahead", format, ahead)
		}
	}
}
