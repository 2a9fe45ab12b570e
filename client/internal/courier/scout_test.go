package courier

import (
	"testing"

	"harbourline.example/calltree/wire"
)

func TestASeatThatFellSilentWithTheLeaderIsNotTriedNext(t *testing.T) {
	c, now := greetedCourier(t)
	leader, survivor := c.seats.records[0].session, c.seats.records[2].session
	c.heard(now, leader, &wire.Update{Leader: 0}, nil)
	errand := c.Send(now, new(wire.Item), nil)
	for range silentSweeps + 1 {
		c.Sweep(now)
		if _, asked := survivor.take(); asked {
			c.heard(now, survivor, &wire.Update{Leader: 0}, nil)
		}
	}
	if errand.holder != survivor {
		t.Error("the errand is with seat", errand.seat)
	}
}
