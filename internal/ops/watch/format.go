package watch

import (
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// addFormat says which format the ledger is in, and whom a switch to the newest would strand.
func (h *Health) addFormat(set *wire.ValidatorSet, replies []reply[*wire.HealthResponse]) {
	var formats []uint32
	for _, reply := range replies {
		if reply.err == nil && reply.value.Answers() {
			formats = append(formats, limits.Written(reply.value.Format))
		}
	}
	if len(formats) == 0 {
		return
	}
	slices.Sort(formats)
	h.Format = formats[max(len(formats)-set.Witnesses(), 0)]
	for _, reply := range replies {
		switch {
		case reply.err != nil && h.Format >= limits.Format:
		case reply.err != nil || reply.value.NewestFormat < limits.Format:
			h.NotUpgraded = append(h.NotUpgraded, reply.from.Name)
		}
	}
	names := strings.Join(h.NotUpgraded, ", ")
	switch {
	case h.Format >= limits.Format && names != "":
		h.problem("the ledger is in format %d, and needs a newer binary on %s", h.Format, names)
	case h.Format >= limits.Format, len(h.NotUpgraded) == len(replies):
	case !rule.FitToRun.In(h.Format) && names != "":
		h.problem("the ledger takes no calls in format %d, and its switch to format %d waits for %s", h.Format, limits.Format, names)
	case !rule.FitToRun.In(h.Format):
		h.problem("the ledger takes no calls in format %d: switch it with `propose format`", h.Format)
	case names == "":
		h.Warnings = append(h.Warnings, fmt.Sprintf("every validator is ready for format %d: see `propose format`", limits.Format))
	default:
		h.Warnings = append(h.Warnings, fmt.Sprintf("format %d waits for %s", limits.Format, names))
	}
}
