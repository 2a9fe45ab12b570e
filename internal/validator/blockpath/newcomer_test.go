package blockpath

import (
	"errors"
	"slices"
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

// The lead reaches a seat just as it changes hands. Two followers see those in one order, and the rest in the other.
// A complaint lasts for the whole term, so one liar could join theirs at any time.
func TestNobodyComplainsOfANewcomerThatWasElectedAfterItsHandover(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	newcomer := l.approveNewcomer()
	l.pause = 0
	l.start(newcomer.GetName())
	w.until("the handover is ordered", 5*time.Second, func() bool { return l.View().Validators.Epoch == 1 })
	late := []*validator{l.seat(3), l.seat(5)}
	for _, v := range late {
		v.slow = 20 * ms
	}
	w.until("the rest have executed it", time.Second, func() bool {
		amiss := func(v *validator) bool { return (v.view.Validators.Epoch == 0) != slices.Contains(late, v) }
		return !slices.ContainsFunc(l.all, amiss)
	})
	l.elect(6)
	if w.run(50 * ms); l.complainers() > 0 || l.leader != 6 || late[0].view.Validators.Epoch != 1 {
		t.Errorf("seat %d leads, and %d complain\n%s", l.leader, l.complainers(), &w.log)
	}
}
