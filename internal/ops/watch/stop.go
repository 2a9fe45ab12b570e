package watch

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/wire"
)

// Spare returns how many more seats could fail while one is stopped, or why the ledger would not go on without it. It counts on
// no relay, since that may be the very seat, and an earlier release relays nothing.
func (h *Health) Spare(stopped int) (int, error) {
	var left []int
	var lacking []string
	for seat, ready := range h.Seats {
		switch {
		case seat == stopped:
		case ready:
			left = append(left, seat)
		default:
			lacking = append(lacking, h.seatName(seat)+" is not ready")
		}
	}
	for {
		broken := func(a int) []int {
			return slices.DeleteFunc(slices.Clone(left), func(b int) bool { return !h.unlinked(a, b) && !h.unlinked(b, a) })
		}
		if !slices.ContainsFunc(left, func(seat int) bool { return len(broken(seat)) > 0 }) {
			break
		}
		worst := slices.MaxFunc(left, func(a, b int) int { return len(broken(a)) - len(broken(b)) })
		lacking = append(lacking, fmt.Sprintf("%s has no link to %s", h.seatName(worst), h.seatName(broken(worst)[0])))
		left = slices.DeleteFunc(left, func(seat int) bool { return seat == worst })
	}
	quorum := h.Validators.Quorum()
	if len(left) < quorum {
		return 0, fmt.Errorf("only %d of the others are ready and linked, and it takes %d: %s",
			len(left), quorum, strings.Join(lacking, "; "))
	}
	return len(left) - quorum, h.checkReach(stopped, left)
}

func (h *Health) seatName(seat int) string {
	return fmt.Sprintf("%s (seat %d)", h.Validators.Validators[seat].GetName(), seat)
}

func (h *Health) unlinked(from, to int) bool {
	name := h.Validators.Validators[to].GetName()
	return slices.Contains(h.reports[from].GetUnlinked(), name) ||
		slices.ContainsFunc(h.reports[from].GetLinks(), func(l *wire.LinkStatus) bool {
			return l.Ledger == h.Ledger && l.To == name && l.Via != ""
		})
}

// checkReach fails if a seat may be the only one that reaches another ledger.
func (h *Health) checkReach(stopped int, left []int) error {
	for _, peer := range h.reports[left[0]].GetUnreachable() {
		reaches := func(seat int) bool { return !slices.Contains(h.reports[seat].GetUnreachable(), peer) }
		if h.Up[stopped] && reaches(stopped) && !slices.ContainsFunc(left, reaches) {
			return fmt.Errorf("none of the others reaches %s", quotedIfOdd(peer))
		}
	}
	return nil
}
