package courier

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/wire"
)

func TestALeaderWithACrowdIsGivenLongerButNotAsLongAsItLikes(t *testing.T) {
	for _, beatMs := range []uint32{500, 1 << 31} {
		c, now := greetedCourier(t)
		leader, scout := c.seats.records[0].session, c.seats.records[1].session
		c.heard(now, leader, &wire.Update{HeartbeatMs: beatMs}, nil)
		errand := c.Send(now, new(wire.Item), nil)
		var askedAfter, leftAfter time.Duration
		for waited := Tick; leftAfter == 0 && waited < 10*time.Second; waited += Tick {
			c.Sweep(now.Add(waited))
			if _, asked := scout.take(); asked && askedAfter == 0 {
				askedAfter = waited
			}
			if errand.holder != leader {
				leftAfter = waited
			}
		}
		require.Equal(t, limits.SlowHeartbeat+2*Tick, askedAfter)
		require.Equal(t, 3*limits.SlowHeartbeat+3*Tick, leftAfter)
	}
}

func TestOnlyTheSessionsThatAreNeededAreKept(t *testing.T) {
	c, now := greetedCourier(t)
	open := func() (seats []int) {
		for seat, record := range c.seats.records {
			if record.session != nil {
				seats = append(seats, seat)
			}
		}
		return seats
	}
	first, leader := c.seats.records[0].session, c.seats.records[1].session
	errand := c.Send(now, new(wire.Item), nil)
	c.heard(now, first, &wire.Update{Leader: 1}, nil)
	c.heard(now, leader, &wire.Update{Leader: 1}, nil)
	require.Len(t, open(), c.seats.set.Seats(), "they have only just been needed")

	now = now.Add(spareLife + Tick)
	c.heard(now, leader, &wire.Update{Leader: 1}, nil)
	require.Equal(t, []int{0, 1}, open(), "the first still owes an answer")
	c.End(errand)
	c.heard(now, first, &wire.Update{Leader: 1}, nil)
	require.Equal(t, []int{1}, open())
	require.False(t, c.seats.shunned(now, 0))
}

func TestACrowdDoesNotDialEveryValidatorAtItsFirstFailure(t *testing.T) {
	c, now := greetedCourier(t)
	require.True(t, c.hasFailedLongEnough(now))
	c.heard(now, c.seats.records[0].session, &wire.Update{HeartbeatMs: 500}, nil)
	require.False(t, c.hasFailedLongEnough(now))
	require.False(t, c.hasFailedLongEnough(now.Add(3*time.Second)))
	require.True(t, c.hasFailedLongEnough(now.Add(10*time.Second)))
	require.False(t, c.hasFailedLongEnough(now.Add(11*time.Second)))
}

func TestACrowdIsRememberedWhileItMovesToANewLeader(t *testing.T) {
	var c crowding
	now := time.Unix(1000, 0)
	c.noteBeat(now, &wire.Update{HeartbeatMs: 500})
	c.noteBeat(now.Add(crowdLife), new(wire.Update))
	require.Equal(t, 16, c.slack)
	c.noteBeat(now.Add(crowdLife+Tick), new(wire.Update))
	require.Zero(t, c.slack)
}
