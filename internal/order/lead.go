package order

import (
	"slices"
	"time"

	"harbourline.example/calltree/wire"
)

// Cause says why a seat has the lead. Its numbers are sent between validators.
type Cause uint32

// The causes. From SteppedDown on they are the word of the leader before.
const (
	Unchanged Cause = iota
	Replaced
	SteppedDown
	StoodAside
	BetterPlaced
	FirstSeat
	LessCrowded
	Causes
)

func (c Cause) String() string {
	return [Causes]string{
		"unknown", "last_failed", "last_was_slow", "last_stepped_down", "better_placed", "first_seat", "less_crowded",
	}[c]
}

// Lead is what an engine knows of how its leader came to lead.
type Lead struct {
	Cause Cause
	// Reach is the mean round trip between the leader and its nearest quorum, or 0 if that is not known.
	Reach time.Duration
	// Heirless says that no other seat is up and willing to lead, or that too few are up to follow one.
	Heirless bool
	// Placing says that a new ledger has yet to move its first leader to a better placed seat, or to find that there is none.
	Placing bool
}

// Planner is an Engine that can change its leader without losing a block.
type Planner interface {
	// StandAside keeps this validator from leading, until it is called with Unchanged. If it leads, it hands over to a well-placed
	// seat, and gives that cause. It still leads if no other seat can.
	StandAside(Cause)
	Lead() Lead
}

// Neighbours is what a validator knows of where the other ledgers are. Calls do not overlap.
type Neighbours interface {
	// Distance is the mean round trip to the nearest quorum of each, or 0 if that is not known.
	Distance() time.Duration
	// Crowds weighs, for each seat of a set, the other ledgers' leaders on its host for which this ledger should make room.
	Crowds(*wire.ValidatorSet) []int
}

// MeanOfNearest returns the mean of the shortest few of some round trips, which it sorts.
func MeanOfNearest(trips []time.Duration, few int) time.Duration {
	slices.Sort(trips)
	var sum time.Duration
	for _, trip := range trips[:few] {
		sum += trip
	}
	return sum / time.Duration(few)
}
