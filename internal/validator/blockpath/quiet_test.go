package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/seven"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

func distantWorld(t *testing.T, format uint32) *world {
	w := newWorldIn(t, format)
	w.delay = 10 * ms
	w.cash.load(300*ms, "fx put")
	return w
}

func TestDistantSharesGoOnlyToTheLeaderFromFormat8(t *testing.T) {
	const all = seven.Seats * (seven.Seats - 1)
	for format, want := range map[uint32][2]int{7: {all - 2, all + 2}, limits.Format: {seven.Seats - 1, seven.Seats + 2}} {
		w, shares := distantWorld(t, format), 0
		w.tamper = func(from, _ *validator, message proto.Message) bool {
			if notice, _ := message.(*nodepb.Notice); from.l == w.cash && notice.GetReading() != nil {
				shares++
			}
			return true
		}
		before := len(w.cash.blocks)
		w.cash.load(time.Second, "put")
		if each := shares / (len(w.cash.blocks) - before); each < want[0] || each > want[1] {
			t.Errorf("in format %d a block has %d shares sent", format, each)
		}
	}
}

func TestANewLeaderIsSentTheSharesOfBlocksThatWereAnticipatedBeforeIt(t *testing.T) {
	v, b := proposedAfar(t, limits.Format)
	b.ID = []byte("id")
	b.Signed = *v.Anticipated(v.now, b.ID, b.Result, b.Signed)
	v.effects()
	v.Follow(v.now, 1, true)
	v.out = Output{}
	v.Executed(v.now, b)
	if got := v.effects(); got.own == 0 || got.recorded > 0 {
		t.Errorf("%+v", got)
	}
}

func TestASeatThatTheCertificatesOutpaceSendsNoShortcutsUntilItIsNeeded(t *testing.T) {
	w, sent := distantWorld(t, limits.Format), 0
	slow := w.cash.seat(6)
	w.tamper = func(from, _ *validator, message proto.Message) bool {
		if relayed, _ := message.(*relaypb.Message); from == slow && relayed.GetShare() != nil {
			sent++
		}
		return true
	}
	slow.slow = 15 * ms
	w.cash.load(time.Second, "fx put")
	sent = 0
	if w.cash.load(300*ms, "fx put"); sent > 0 {
		t.Errorf("it sent %d shares that came too late", sent)
	}
	w.cash.seat(4).dead, w.cash.seat(5).dead = true, true
	if w.cash.load(time.Second, "fx put"); sent == 0 {
		t.Error("it sent none once every quorum needed it")
	}
}
