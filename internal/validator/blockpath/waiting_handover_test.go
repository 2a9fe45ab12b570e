package blockpath

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// approveNewcomer orders a rotation, after which the leader proposes nothing.
func (l *toy) approveNewcomer() *wire.Validator {
	newcomer, now := testbed.Validator("newcomer-"+l.Name), l.w.now.UnixMilli()
	rotation := &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: 6, Newcomer: newcomer}}}
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: l.Readings(now), Decrees: [][]byte{l.Decree(rotation)}}))
	l.pause = time.Hour
	return newcomer
}

// holdAtHandover has a restored ledger order a handover while it waits, and then restarts one of its five seats. As under a
// driver, they execute up to the block before the handover, whose certificate they wait for.
func (l *toy) holdAtHandover(restart func(seat int) *validator) {
	newcomer, now := l.approveNewcomer(), l.w.now.UnixMilli()
	v := restart(4)
	l.w.run(time.Second)
	l.each(func(v *validator) { v.busy = true })
	l.order(encode(&wire.Payload{Version: limits.Format, Readings: append(l.Readings(now), l.Reading(newcomer, now))}))
	handover := l.blocks[len(l.blocks)-1].Result
	if handover.Header.GetNext() == nil || v.view.Height != handover.View.Height-1 {
		l.w.t.Fatalf("it is at block %d, and block %d is to be a handover", v.view.Height, handover.View.Height)
	}
	v.FirstUnlogged = handover.View.Height + 1
	l.each(func(v *validator) { v.step(func() { v.HandsOver(l.w.now, handover.HeaderBytes) }) })
}

func TestTwoRestoredLedgersConfirmEachOtherAfterARestartAtAHandover(t *testing.T) {
	confirm := func(both bool) error {
		w := newWorld(t)
		w.tamper = partition
		known := map[string]*wire.ValidatorSet{"cash": w.cash.View().Validators, "fx": w.fx.View().Validators}
		restartCash, restartFX := w.cash.restoreFive(), w.fx.restoreFive()
		w.run(5 * time.Second)
		if w.cash.holdAtHandover(restartCash); both {
			w.fx.holdAtHandover(restartFX)
		}
		for _, l := range []*toy{w.cash, w.fx} {
			l.each(func(v *validator) { v.Validators = func(name string) *wire.ValidatorSet { return known[name] } })
		}
		w.tamper = nil
		if w.run(time.Minute); !w.cash.seat(0).confirmed && !w.fx.seat(0).confirmed {
			return errors.New("the ledgers wait for each other")
		}
		return nil
	}
	if err := confirm(false); err != nil {
		t.Fatalf("with only one of them at a handover, %v", err)
	}
	knownbug.Expect(t, confirm(true), "the ledgers wait for each other")
}

// A newcomer takes its seat only with every earlier certificate, and the engine may wait as little as 120 ms for its vote.
func TestANewcomerSoonAsksForACertificateThatWasLeftOut(t *testing.T) {
	follow := func(leftOut bool) error {
		w := newWorld(t)
		l := w.cash
		name := l.approveNewcomer().GetName()
		w.run(time.Second)
		l.start(name, 0)
		newcomer := l.all[len(l.all)-1]
		l.order(nil)
		w.run(time.Second)
		w.tamper = func(_, to *validator, _ proto.Message) bool { return !leftOut || to != newcomer }
		l.order(nil)
		w.run(3 * leastGap)
		w.tamper = nil
		l.order(nil)
		w.run(6 * leastGap)
		inTime := newcomer.certified >= l.View().Height-1
		w.until("the newcomer has every certificate", time.Second, func() bool { return newcomer.certified == l.View().Height })
		if !inTime {
			return errors.New("the newcomer waits before it asks")
		}
		return nil
	}
	if err := follow(false); err != nil {
		t.Fatalf("with no certificate left out, %v", err)
	}
	knownbug.Expect(t, follow(true), "the newcomer waits before it asks")
}
