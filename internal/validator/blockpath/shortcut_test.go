package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/relay/relaypb"
)

// Blocks come more often than once in a delay, so each shortcut overtakes the certified batches of the block before it.
func TestShortcutsWorkAgainAfterSomeWereLost(t *testing.T) {
	w := newWorld(t)
	w.delay = 40 * ms
	w.tamper = func(_, _ *validator, message proto.Message) bool {
		relayed, _ := message.(*relaypb.Message)
		return relayed.GetShare() == nil
	}
	w.cash.load(3*time.Second, "fx put")
	w.tamper = nil
	w.cash.load(time.Second, "fx put")
	id := w.cash.seat(0).submit("alice", "fx put")
	w.cash.load(time.Second, "fx put")
	outcome := w.cash.outcomes[id]
	if took := time.Duration(outcome.GetDecidedMs()-outcome.GetStartedMs()) * ms; outcome == nil || took > 9*w.delay {
		t.Errorf("two crossings took %v", took)
	}
}

func TestShareOfAnAnticipatedBlockIsRecordedAndGoesOnlyToTheOtherLedger(t *testing.T) {
	for name, c := range map[string]struct {
		prepare func(*validator)
		shares  int
	}{
		"usually":               {func(*validator) {}, 1},
		"while shares may wait": {func(v *validator) { v.replay.behind = true }, 0},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			w.delay = 40 * ms
			w.cross(time.Second)
			w.settle()
			v := w.cash.seat(3)
			w.cash.seat(0).submit("alice", "fx put")
			w.until("a block is proposed", time.Second, func() bool { return len(w.cash.blocks) > v.next })
			result, height := w.cash.blocks[v.next].Result, v.view.Height
			signed, err := v.Sign(result, v.view.Validators)
			w.must(err)
			c.prepare(v)
			v.Anticipated(w.now, []byte("id"), result, signed)
			if len(v.out.Sends) > 0 {
				t.Fatal("it sent its share before that was recorded")
			}
			v.Recorded(w.now, len(v.out.Signed))
			if len(v.out.Sends) != c.shares || len(v.out.Signed) != c.shares || v.view.Height != height {
				t.Fatalf("it sent %d messages, recorded %d, and is at height %d", len(v.out.Sends), len(v.out.Signed), v.view.Height)
			}
			if c.shares > 0 && (v.out.Sends[0].To != w.fx.seat(0).Self || string(v.out.Signed[0].Anticipated) != "id") {
				t.Errorf("it wrote to %s, and recorded %+v", w.byKey[v.out.Sends[0].To].peer.Name, v.out.Signed[0])
			}
		})
	}
}
