package blockpath

import (
	"testing"
	"time"
)

func TestOnlyASlowFollowerThatItsLedgerWaitsForIsNeeded(t *testing.T) {
	w := newWorld(t)
	needed := func(seat int) bool { return w.cash.seat(seat).Needed() }
	w.cash.seat(6).slow, w.cash.seat(5).slow = time.Second, time.Second
	w.cash.load(3*time.Second, "put")
	if needed(4) || needed(5) {
		t.Errorf("with two slow followers, a quick one is needed: %t, and a slow one: %t", needed(4), needed(5))
	}
	w.cash.seat(4).slow = 100 * ms
	if w.cash.load(time.Second, "put"); !needed(4) {
		t.Error("the third slow follower is not needed")
	}
	w.cash.seat(4).slow = 0
	if w.cash.load(3*time.Second, "put"); needed(4) {
		t.Error("it is still needed once it is quick")
	}
}
