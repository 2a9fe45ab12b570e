package watch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/wire"
)

// addHistory names the seats that are still copying history. That is a problem unless a quorum has all that any seat has, since
// the next disk to be replaced might hold the last copy. It is one too if more are copying than may lie, for they may all be
// waiting for a validator that has left.
func (h *Health) addHistory(replies []reply[*wire.HealthResponse]) {
	var copying []string
	var reaches []uint64
	for seat, reply := range replies {
		if from := reply.value.GetHistoryFrom(); from > 0 && reply.value.Answers() {
			reaches = append(reaches, from)
			if reply.value.HistoryCopying {
				copying = append(copying,
					fmt.Sprintf("%s (seat %d) is still copying the history below block %d", reply.from.Name, seat, from))
			}
		}
	}
	if len(copying) == 0 {
		return
	}
	slices.Sort(reaches)
	quorum := h.Validators.Quorum()
	if len(copying) <= h.Validators.Faulty() && len(reaches) >= quorum && reaches[quorum-1] == reaches[0] {
		h.ails(copying...)
	} else {
		h.Problems = append(h.Problems, copying...)
	}
}

// addLostHistory names the validators that want older history, and have asked all the others for it in vain. That is only a
// warning, since no wait or restart will mend it.
func (h *Health) addLostHistory(replies []reply[*wire.HealthResponse]) {
	lacking := map[uint64][]string{}
	for _, reply := range replies {
		if said := reply.value; said.GetHistoryFrom() > 1 && !said.HistoryWhole && !said.HistoryCopying {
			lacking[said.HistoryFrom] = append(lacking[said.HistoryFrom], reply.from.Name)
		}
	}
	for _, from := range slices.Sorted(maps.Keys(lacking)) {
		h.ails(fmt.Sprintf("history is missing before block %d on %s, and no other validator has it",
			from, strings.Join(lacking[from], ", ")))
	}
}
