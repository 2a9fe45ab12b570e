package blockpath

import (
	"encoding/binary"
	"math"
	"testing"

	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/relay/relaypb"
	"harbourline.example/calltree/internal/validator/throttle"
)

// All of fx's validators say, on every channel, that they are a minute behind and that they have received nothing.
func TestAnotherLedgersWordCannotLowerTheLimitOnCalls(t *testing.T) {
	claims := [][]byte{
		binary.BigEndian.AppendUint32(nil, 60e6),
		encode(&relaypb.Message{Body: &relaypb.Message_Position{Position: &relaypb.Position{
			Received: &relaypb.Progress{}, Offer: &relaypb.Progress{Sequence: math.MaxUint64}, Leader: math.MaxUint32,
		}}}),
	}
	loadAfter := func(claims [][]byte) Load {
		w := newWorld(t)
		door := w.cash.seat(w.cash.leader)
		for range 10 {
			for channel := range mesh.Channel(math.MaxUint8) {
				for _, claim := range claims {
					w.fx.each(func(liar *validator) { door.hearFrom(liar, channel, claim) })
				}
			}
			w.cash.load(throttle.Period, "put")
		}
		return door.Load()
	}
	if alone, told := loadAfter(nil), loadAfter(claims); told.Limit < alone.Limit || told.Strain > alone.Strain {
		t.Errorf("the load went from %+v to %+v", alone, told)
	}
}
