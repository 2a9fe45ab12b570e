package blockpath

import (
	"cmp"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/wire"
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
	w.wantShortcuts()
}

func (w *world) wantShortcuts() {
	w.t.Helper()
	w.cash.load(time.Second, "fx put")
	id := w.cash.seat(0).submit("alice", "fx put")
	w.cash.load(time.Second, "fx put")
	outcome := w.cash.outcomes[id]
	if took := time.Duration(outcome.GetDecidedMs()-outcome.GetStartedMs()) * ms; outcome == nil || took > 9*w.delay {
		w.t.Errorf("two crossings took %v", took)
	}
}

func TestShortcutsFindALeaderWhoseAnnouncementWasLost(t *testing.T) {
	w := newWorld(t)
	w.delay = 40 * ms
	w.tamper = func(_, _ *validator, message proto.Message) bool {
		relayed, _ := message.(*relaypb.Message)
		return relayed.GetPosition() == nil
	}
	w.fx.elect(1)
	w.run(time.Second)
	w.tamper = nil
	w.cash.load(leaderKnownFor, "fx put")
	w.wantShortcuts()
}

// onlyShortcuts loses every certified delivery from cash to fx, and shows each share to a function before it arrives.
func (w *world) onlyShortcuts(see func(from, to *validator, message *relaypb.Message) bool) {
	w.delay = 40 * ms
	w.cross(time.Second)
	w.settle()
	w.tamper = func(from, to *validator, message proto.Message) bool {
		relayed, _ := message.(*relaypb.Message)
		if from.l != w.cash || relayed.GetShare() == nil {
			return from.l != w.cash || relayed.GetDelivery() == nil
		}
		return see(from, to, relayed)
	}
}

func TestALargeDeliveryTakesTheShortcut(t *testing.T) {
	w, largest := newWorld(t), 0
	w.onlyShortcuts(func(_, _ *validator, message *relaypb.Message) bool {
		largest = max(largest, proto.Size(message))
		return true
	})
	var id string
	w.cash.seat(0).links.room = requestBytes
	for range 40 {
		id = w.cash.seat(0).submit("alice", "fx put "+strings.Repeat("x", 10_000))
	}
	w.cash.await(id, 2*time.Second)
	if largest <= mesh.Shares.Limit() {
		t.Errorf("the largest delivery had only %d bytes", largest)
	}
}

func TestOnlyAFalseShareHasShortcutsCheckedOneByOne(t *testing.T) {
	for name, lies := range map[string]bool{"all are honest": false, "one seat lies": true} {
		t.Run(name, func(t *testing.T) {
			w, alone := newWorld(t), 0
			w.onlyShortcuts(func(from, to *validator, message *relaypb.Message) bool {
				if !lies || from != w.cash.seat(1) {
					return true
				}
				to.hearFrom(from, mesh.Relay, encode(&relaypb.Message{
					Share: &relaypb.Share{Digest: message.GetShare().GetDigest(), Signature: []byte("false")},
				}))
				return false
			})
			mark := w.fx.seat(w.fx.leader)
			gather := mark.Gather
			mark.Gather = func(set *wire.ValidatorSet, header []byte) Gathering {
				if set.GetLedger() == mark.name {
					return gather(set, header)
				}
				return checkedAlone{gather(set, header), &alone}
			}
			for range 3 {
				w.cross(time.Second)
			}
			if alone > 0 != lies || strings.Contains(w.log.String(), "does not check out") {
				t.Errorf("%d shares were checked as they were joined\n%s", alone, &w.log)
			}
		})
	}
}

type checkedAlone struct {
	Gathering
	shares *int
}

func (g checkedAlone) Add(seat int, share []byte) *wire.Certificate {
	*g.shares++
	return g.Gathering.Add(seat, share)
}

func TestALiarCannotSpoilTheShortcut(t *testing.T) {
	for name, lie := range map[string]func(honest *relaypb.Message) []*relaypb.Message{
		"with shares of headers that do not exist": func(honest *relaypb.Message) (lies []*relaypb.Message) {
			for n := range byte(2 * shortcuts) {
				digest := identity.Hash("", honest.GetShare().GetSignature(), []byte{n})
				lies = append(lies, &relaypb.Message{Share: &relaypb.Share{Digest: digest[:]}})
			}
			return lies
		},
		"with the true header and no batches": func(honest *relaypb.Message) []*relaypb.Message {
			if honest.GetDelivery() == nil {
				return nil
			}
			lie := proto.CloneOf(honest)
			lie.GetDelivery().Batches = nil
			return []*relaypb.Message{lie}
		},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t)
			liar := w.cash.seat(6)
			w.onlyShortcuts(func(from, to *validator, message *relaypb.Message) bool {
				for _, lie := range lie(message) {
					to.hearFrom(liar, mesh.Relay, encode(lie))
				}
				return from != liar
			})
			w.cross(time.Second)
		})
	}
}

func TestAFollowerBesideTheDestinationCarriesForADistantLeader(t *testing.T) {
	w := newWorld(t)
	trips := map[mesh.Key]time.Duration{w.fx.seat(0).Self: ms, w.cash.seat(0).Self: 200 * ms}
	w.cash.seat(3).RoundTrip = func(to mesh.Key) time.Duration { return cmp.Or(trips[to], 2*w.delay) }
	w.onlyShortcuts(func(from, _ *validator, message *relaypb.Message) bool {
		if message.GetDelivery() != nil && from.seat != 0 && from.seat != 3 {
			t.Errorf("seat %d carries too", from.seat)
		}
		return !from.leads()
	})
	w.cross(time.Second)
}
