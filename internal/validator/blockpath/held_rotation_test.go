package blockpath

import (
	"testing"
	"time"

	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// No block would end the wait, so every leader in turn would be blamed for it.
func TestNoLeaderIsTimedForARotationThatIsHeld(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	l.order(nil)
	w.run(time.Second)
	v, newcomer := l.seat(1), testbed.Validator("newcomer")
	set := v.view.Validators
	for _, change := range []*wire.Rotation{{Seat: 6, Newcomer: newcomer}, set.Growth(newcomer), set.Shrinkage(6)} {
		for _, held := range []bool{false, true} {
			view := *v.view
			if view.Rotation, view.RotationHeld = change, held; change.Resizes() {
				view.ResizingFrom = view.Height
			}
			v.view, v.rotation = &view, rotation{core: &v.core, resize: resize{from: view.ResizingFrom}}
			v.rotation.newcomer = l.Reading(newcomer, w.now.UnixMilli())
			for seat, validator := range set.Validators {
				h := &v.rotation.resize.bySeat[seat]
				h.Reading, h.at = l.Reading(validator, w.now.UnixMilli()), v.now
				copy(h.from.Key[:], validator.NodeKey)
			}
			if v.rotation.followRotation(); v.rotation.pending() == held {
				t.Errorf("%v is held: %t, and is awaited: %t", change, held, held)
			}
		}
	}
}
