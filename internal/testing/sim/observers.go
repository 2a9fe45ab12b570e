package sim

import (
	"fmt"

	"harbourline.example/calltree/wire"
)

// heirOf names the observer of a ledger that may be given a seat.
func heirOf(ledger string) string { return ledger + "-heir" }

func (w *world) heirs() (names []string) {
	for _, n := range w.nodes {
		names = append(names, heirOf(n.Name))
	}
	return names
}

// admitObservers gives each ledger a few. Later one may take a seat, and another be removed.
func (w *world) admitObservers() {
	for _, n := range w.nodes {
		admit := func(name string) *wire.Validator {
			observer, _ := w.keys.Member(name)
			n.decree(&wire.Proposal{Change: &wire.Proposal_Observer{Observer: observer}})
			return observer
		}
		for i := range pick(w, 1, 1, 3) {
			admit(fmt.Sprint(n.Name, "-observer-", i))
		}
		later := w.Int64N(w.calmMs - w.nowMs)
		switch {
		case w.chance(30):
			heir := admit(heirOf(n.Name))
			w.tally["newcomers"]++
			w.tally["observers that took a seat"]++
			seat := uint32(w.IntN(n.View().Validators.Seats()))
			w.after(later, func() {
				n.decree(&wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Seat: seat, Newcomer: heir}}})
			})
		case w.chance(20):
			w.tally["observers that were removed"]++
			w.after(later, func() {
				n.decree(&wire.Proposal{Change: &wire.Proposal_Observer{Observer: &wire.Validator{Name: n.Name + "-observer-0"}}})
			})
		}
	}
}
