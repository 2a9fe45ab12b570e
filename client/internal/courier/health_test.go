package courier

import (
	"testing"
	"time"

	"harbourline.example/calltree/wire"
)

func TestAValidatorThatTalksButReadsNothingIsLeft(t *testing.T) {
	for _, reads := range []bool{true, false} {
		var c Courier
		s := &session{greeted: true, hangUp: func() {}}
		c.seats.records[0].session = s
		for range 2 * deadSweeps {
			s.unsent = append(s.unsent, new(wire.Item))
			if c.listen(time.Time{}, s); reads {
				s.take()
			}
		}
		if kept := c.seats.records[0].session == s; kept != reads {
			t.Errorf("it reads: %v; its session is kept: %v", reads, kept)
		}
	}
}
