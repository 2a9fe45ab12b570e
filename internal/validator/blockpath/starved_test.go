package blockpath

import (
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// If two liars keep their shares to themselves, and their blocks from two followers, nothing is certified until those ask.
func TestAFollowerLooksForABlockThatOthersWantCertified(t *testing.T) {
	w := newWorld(t)
	v := w.cash.seat(5)
	w.cross(time.Second)
	w.run(2 * retryEvery)
	for ahead := range 2 {
		wakes := v.wakes
		v.hearFrom(w.cash.seat(2), mesh.Shares, encode(&nodepb.Notice{Wanted: v.view.Height + uint64(ahead)}))
		if v.wakes-wakes != ahead {
			t.Errorf("a question about a height %d past its own woke its engine %d times", ahead, v.wakes-wakes)
		}
	}
}

// A validator asks ever more rarely while it has no answer, and a new leader proposes nothing until it has had one.
func TestMissingCertificatesAreAskedForAgainInANewTerm(t *testing.T) {
	w := newWorld(t)
	l, v := w.cash, w.cash.seat(2)
	w.tamper = func(_, to *validator, message proto.Message) bool { return sharesIn(message) == nil || to.seat >= 5 }
	l.seat(0).submit("alice", "put")
	w.run(1500 * ms)
	askedAt := v.certifier.askedAt
	w.until("it has asked again", 2*time.Second, func() bool { return v.certifier.askedAt != askedAt })
	w.run(leastGap)
	l.seat(0).dead, l.seat(1).dead, w.tamper = true, true, nil
	l.elect(2)
	l.awaitCertificate(leastPatience, 2)
}
