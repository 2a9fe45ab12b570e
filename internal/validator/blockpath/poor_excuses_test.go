package blockpath

import (
	"errors"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
	"harbourline.example/calltree/wire"
)

// staysFor is the verdict on a first leader that ought to go.
func (l *toy) staysFor(length time.Duration, work func()) error {
	for began := l.w.now; l.changes == 0; work() {
		if l.w.now.Sub(began) > length {
			return errors.New("the leader stays")
		}
	}
	return nil
}

func TestAnOldLargeCallBuysALeaderNoTime(t *testing.T) {
	const bytes = 60_000
	for _, warns := range []bool{false, true} {
		w := newWorld(t)
		l := w.cash
		old, _ := l.call("alice", "put "+strings.Repeat("x", bytes))
		l.pause, l.censor = 130*ms, func(p *wire.Payload) { p.Calls = append(p.Calls, old.Raw) }
		verdict := l.staysFor(8*time.Second, func() {
			for seat := 1; warns && seat < 7; seat++ {
				l.seat(seat).hearFrom(l.seat(0), mesh.Clock, encode(&nodepb.Pulse{Large: bytes}))
			}
			l.load(l.pause+10*ms, "put")
		})
		w.must(verdict)
	}
}

// The leader's one accomplice is seat 1, whose shares never come. Seats 3 and 4 get no block for 0.8 s in every 2 s.
func TestALeaderThatKeepsBlocksFromTwoFollowersIsReplaced(t *testing.T) {
	w := newWorld(t)
	l := w.cash
	w.tamper = func(from, _ *validator, m proto.Message) bool {
		return from != l.seat(1) || sharesIn(m) == nil
	}
	w.must(l.staysFor(10*time.Second, func() {
		l.seat(3).busy, l.seat(4).busy = true, true
		l.load(800*ms, "put")
		for _, v := range []*validator{l.seat(3), l.seat(4)} {
			v.busy = false
			v.execute()
		}
		l.load(1200*ms, "put")
	}))
}
