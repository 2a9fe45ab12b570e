package blockpath

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestAProposalWhoseHeightAnEmptyBlockTakesIsMadeAgainAtOnce(t *testing.T) {
	l := newWorld(t).cash
	l.censor = func(lost *wire.Payload) {
		lost.Reset()
		l.censor = func(*wire.Payload) {}
	}
	l.await(l.seat(0).submit("alice", "put"), 4*leastGap)
}
