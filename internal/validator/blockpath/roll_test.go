package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

func TestALaggardIsNotLevelOnOldAnswersOrOnTheWordOfTwoLiars(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(6)
	l.each(func(v *validator) { v.FirstUnlogged = 1 })
	level := func() (level bool) {
		v.step(func() { level = v.Level(w.now) })
		return level
	}
	answer := func(seat int, number uint64) {
		v.hearFrom(l.seat(seat), mesh.Shares, encode(&nodepb.Notice{RollAnswer: number, Unreached: 1}))
	}
	v.busy = true
	w.cross(time.Second)
	v.CallRoll(2)
	for seat := range 6 {
		answer(seat, 1)
	}
	answer(1, 2)
	answer(2, 2)
	w.tamper = func(_, to *validator, _ proto.Message) bool { return to != v }
	for range 2 {
		for range 10 {
			if w.run(100 * ms); level() {
				t.Fatalf("it is level at block %d of %d", v.view.Height, l.View().Height)
			}
		}
		w.tamper = nil
	}
	v.busy = false
	v.execute()
	w.until("it is level", time.Second, level)
}
