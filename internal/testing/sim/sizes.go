package sim

import (
	"fmt"

	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// In a sized world, each ledger has a size of its own, and most grow and shrink amid the other faults.

// size is how many seats a ledger has once its queued decrees are enacted, and the fewest that it will ever have.
type size struct{ seats, fewest int }

func (w *world) drawSize() size {
	if !w.sized {
		return size{limits.DefaultSeats, limits.DefaultSeats}
	}
	seats := pick(w, 4, 4, 4, 5, 5, 6, 6, 7, 7, 8, 9, 10, 13)
	if w.chance(2) {
		seats = limits.FewestSeats + w.IntN(limits.MostSeats-limits.FewestSeats+1)
	}
	return size{seats, min(max(seats-pick(w, 0, 1, 3), limits.FewestSeats), limits.MostSeats-1)}
}

// addResizes leaves the worlds that measure one kind of waste as they are.
func (w *world) addResizes() {
	switch {
	case !w.sized || w.trial || w.siege || w.chance(25):
	case w.keys != nil && !w.quiet() && w.chance(50):
		w.faults = append(w.faults, func() {
			n := pick(w, w.nodes...)
			w.fleet.Ambush(n.Name, milliseconds(w.faultMs()))
			n.resize()
		})
	default:
		w.faults = append(w.faults, func() { pick(w, w.nodes...).resize() })
	}
}

// resize adds or removes a few seats in a row.
func (n *node) resize() {
	w := n.world
	grows := w.chance(50)
	for range pick(w, 1, 1, 2, 3) {
		var rotation *wire.Rotation
		if n.seats == n.fewest || grows && n.seats < limits.MostSeats {
			rotation = &wire.Rotation{Seat: uint32(n.seats), Newcomer: w.newcomer()}
			n.seats++
		} else {
			rotation = &wire.Rotation{Seat: uint32(pick(w, 0, n.seats-1, w.IntN(n.seats)))}
			n.seats--
		}
		rotation.Seats = uint32(n.seats)
		n.decree(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: rotation}})
	}
}

func (w *world) newcomer() *wire.Validator {
	w.tally["newcomers"]++
	name := fmt.Sprintf("newcomer-%d", w.tally["newcomers"])
	if w.fleet == nil {
		return testbed.Validator(name)
	}
	member, _ := w.keys.Member(name)
	return member
}

// nextDecree signs the first that is queued. Who has a seat that is to be removed is known only now.
func (n *node) nextDecree() []byte {
	proposal := proto.CloneOf(n.decrees[0])
	if rotation := proposal.GetRotation(); rotation.Resizes() && rotation.Newcomer == nil {
		rotation.Leaver = n.View().Validators.Validators[rotation.Seat].NodeKey
	}
	return n.Decree(n.withBystander(proposal))
}

// readiness returns the readings that a rotation waits for. Those for a change of size are sometimes one too few.
func (n *node) readiness(rotation *wire.Rotation) (readings []*wire.Reading) {
	if rotation.Resizes() {
		next := n.View().Validators.After(rotation)
		for _, validator := range next.Validators[next.Seats()-next.Quorum()+pick(n.world, 0, 0, 1):] {
			readings = append(readings, n.Reading(validator, n.readingMs))
		}
		return readings
	}
	return []*wire.Reading{n.Reading(rotation.Newcomer, n.clockMs())}
}

func (n *node) noteEpoch(set *wire.ValidatorSet) {
	switch before := n.epochs[len(n.epochs)-1]; {
	case set.Seats() > before.Seats():
		n.world.tally["seats added"]++
	case set.Seats() < before.Seats():
		n.world.tally["seats removed"]++
	}
	n.epochs = append(n.epochs, set)
	n.world.tally["handovers"]++
}

// checkSizes demands that every change of size has taken place.
func (w *world) checkSizes() {
	for _, n := range w.nodes {
		if seats := n.View().Validators.Seats(); seats != n.seats {
			w.violate(Liveness, "%s has %d seats, and should have %d", n.Name, seats, n.seats)
		}
	}
}
