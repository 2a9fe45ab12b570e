package watch

import (
	"fmt"
	"slices"
	"time"

	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/wire"
)

// addLeader goes by what most of the validators say. One that has started since the last change does not know its cause.
func (h *Health) addLeader(replies []reply[*wire.HealthResponse], answering []*wire.HealthResponse) {
	var leaders []int32
	for _, answer := range answering {
		leaders = append(leaders, answer.Leader)
	}
	leader := commonest(leaders)
	if leader < 0 || int(leader) >= len(replies) {
		return
	}
	var causes []order.Cause
	var reaches []uint32
	for _, answer := range answering {
		if answer.Leader != leader {
			continue
		}
		reaches = append(reaches, answer.LeaderReachMs)
		if cause := order.Cause(answer.LeaderCause); order.Unchanged < cause && cause < order.Causes {
			causes = append(causes, cause)
		}
	}
	h.Leader, h.LeaderCause, h.LeaderReachMs = replies[leader].from.Name, commonest(causes).String(), commonest(reaches)
	for _, reply := range replies {
		if left := time.Duration(reply.value.GetAsideSeconds()) * time.Second; left > 0 {
			h.Warnings = append(h.Warnings,
				fmt.Sprintf("%s keeps from leading for another %v, by its operator's order", reply.from.Name, left))
		}
	}
}

// commonest returns the zero value if there are none.
func commonest[T ~int32 | ~uint32](values []T) (most T) {
	counts := map[T]int{}
	for _, value := range slices.Sorted(slices.Values(values)) {
		counts[value]++
		if counts[value] > counts[most] {
			most = value
		}
	}
	return most
}
