package watch

import (
	"slices"

	"harbourline.example/calltree/wire"
)

// addBrokenLinks names each pair of seats that are both running, and of which one does not hear the other. One end's word is
// enough: a link may be broken one way, and if that end is lying, the ledger has used up a fault all the same.
func (h *Health) addBrokenLinks(replies []reply[*wire.HealthResponse]) {
	for high, b := range replies {
		for low, a := range replies[:high] {
			if !a.value.Answers() || !b.value.Answers() {
				continue // That seat is named already.
			}
			sayer := "both say"
			switch byA, byB := slices.Contains(a.value.Unlinked, b.from.Name), slices.Contains(b.value.Unlinked, a.from.Name); {
			case !byA && !byB:
				continue
			case !byB:
				sayer = a.from.Name + " says"
			case !byA:
				sayer = b.from.Name + " says"
			}
			h.problem("the link between %s (seat %d) and %s (seat %d) is down, as %s: check routes and firewalls at both ends",
				a.from.Name, low, b.from.Name, high, sayer)
		}
	}
}
