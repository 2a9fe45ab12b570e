package watch

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"harbourline.example/calltree/wire"
)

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
		h.Warnings = append(h.Warnings, fmt.Sprintf("history is missing before block %d on %s, and no other validator has it",
			from, strings.Join(lacking[from], ", ")))
	}
}
