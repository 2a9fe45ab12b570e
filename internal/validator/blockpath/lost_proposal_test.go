package blockpath

import (
	"testing"

	"harbourline.example/calltree/wire"
)

// The slot of a new leader's first proposal is often skipped, and the engine then orders an empty block at that height.
func TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce(t *testing.T) {
	l := newWorld(t).cash
	l.censor = func(lost *wire.Payload) {
		lost.Reset()
		l.censor = func(*wire.Payload) {}
	}
	l.await(l.seat(0).submit("alice", "put"), 4*leastGap)
}
