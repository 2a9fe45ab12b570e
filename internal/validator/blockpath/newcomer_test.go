package blockpath

import (
	"errors"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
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

// A newcomer takes its seat only with every earlier certificate, and the engine may wait as little as 120 ms for its vote.
func TestANewcomerSoonAsksForACertificateThatWasLeftOut(t *testing.T) {
	follow := func(leftOut bool) error {
		w := newWorld(t)
		l := w.cash
		name := l.approveNewcomer().GetName()
		w.run(time.Second)
		l.start(name)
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
	if err := follow(true); err != nil {
		t.Fatal(err)
	}
}
