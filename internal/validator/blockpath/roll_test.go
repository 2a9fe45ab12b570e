package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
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
		v.hearFrom(l.seat(seat), mesh.Shares, encode(&nodepb.Notice{RollAnswer: number}))
	}
	v.busy, l.seat(5).busy, l.seat(3).busy = true, true, true
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: l.Readings(w.now.UnixMilli()), Decrees: [][]byte{
		l.Decree(&wire.Proposal{Change: &wire.Proposal_Limits{Limits: &wire.Limits{}}}),
	}}))
	w.run(100 * ms)
	l.seat(3).FirstUnlogged = l.View().Height + 1 // It has restarted, and has yet to replay the proposal.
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
	l.each(func(v *validator) { v.busy = false; v.execute() })
	w.until("it is level", time.Second, level)
}
