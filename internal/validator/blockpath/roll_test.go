package blockpath

import (
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/pool"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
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
	v.CallRoll(w.now, 2)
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

func (v *validator) unread() (ledgers []string) {
	v.step(func() { ledgers = v.Unread(v.l.w.now) })
	return ledgers
}

// wantUnread checks that a validator of fx goes on waiting for cash.
func (v *validator) wantUnread(why string) {
	v.l.w.t.Helper()
	for range 50 {
		if v.l.w.run(100 * ms); !slices.Equal(v.unread(), []string{"cash"}) {
			v.l.w.t.Fatal("it does not wait for cash, although", why)
		}
	}
}

func TestAPeersBatchIsUnreadUntilItIsConsumedWhateverOldAnswersAndTwoLiarsSay(t *testing.T) {
	w := newWorld(t)
	v := w.fx.seat(6)
	answer := func(seat int, roll *relaypb.Roll) {
		v.hearFrom(w.cash.seat(seat), mesh.Relay, encode(&relaypb.Message{Body: &relaypb.Message_Roll{Roll: roll}}))
	}
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l == to.l }
	w.cash.seat(w.cash.leader).submit("alice", "fx put")
	w.run(100 * ms)
	v.CallRoll(w.now, 2)
	for seat := range seven.Seats {
		answer(seat, &relaypb.Roll{Answer: 1})
	}
	answer(1, &relaypb.Roll{Answer: 2})
	answer(2, &relaypb.Roll{Answer: 2, Sent: 1 << 40})
	v.wantUnread("it is out of touch")
	w.tamper = func(from, to *validator, message proto.Message) bool {
		relayed, _ := message.(*relaypb.Message)
		return from.l == to.l || relayed.GetRoll() != nil
	}
	v.wantUnread("a batch has not arrived")
	w.tamper = nil
	w.until("it has read the stream", 5*time.Second, func() bool { return len(v.unread()) == 0 })
}

func TestAPeerAnswersTheRollOnlyWhenItHasStoppedProbing(t *testing.T) {
	w := newWorld(t)
	v := w.fx.seat(6)
	w.cash.seat(w.cash.leader).submit("alice", "fx put")
	w.run(time.Second)
	w.registerLater(t)
	v.CallRoll(w.now, 2)
	w.until("it has read the stream", 10*time.Second, func() bool { return len(v.unread()) == 0 })
	read := v.view.Peers["cash"].Received
	w.run(10 * time.Second)
	if sent := w.cash.View().Peers["fx"].Sent; sent != read {
		t.Errorf("the roll ended after %d batches of %d", read, sent)
	}
}

func TestAPeerThatHasNotRegisteredTheLedgerMustSaySoAfterTheRollIsCalled(t *testing.T) {
	w := newWorld(t)
	v, askedAt := w.fx.seat(6), w.now
	v.Unregistered = func(_ string, _ mesh.Key, since time.Time) bool { return !askedAt.Before(since) }
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l == to.l }
	w.run(ms)
	v.CallRoll(w.now, 2)
	v.wantUnread("it may have registered fx since it last spoke")
	if askedAt = w.now; len(v.unread()) > 0 {
		t.Error("it waits for a ledger that cannot have sent it anything")
	}
}

func TestASilentPeerIsNotWaitedForOnceItIsExpelled(t *testing.T) {
	w := newWorld(t)
	v := w.fx.seat(6)
	w.tamper = func(from, to *validator, _ proto.Message) bool { return from.l == to.l }
	v.CallRoll(w.now, 2)
	v.wantUnread("it is silent")
	decree := w.fx.Decree(&wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: "cash"}})
	v.step(func() { v.Submit(w.now, []pool.Request{{Kind: pool.Decree, Raw: decree}}) })
	w.until("it waits no more", 5*time.Second, func() bool { return len(v.unread()) == 0 })
}
