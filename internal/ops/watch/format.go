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
	noSeatIsReady := len(h.NotUpgraded) == len(replies)
	for _, o := range h.Observers {
		switch {
		case o.newestFormat >= limits.Format:
		case h.Format < limits.Format:
			h.NotUpgraded = append(h.NotUpgraded, o.Name)
		case o.Answers:
			h.Warnings = append(h.Warnings, fmt.Sprintf("observer %s needs a newer binary: it takes no blocks of format %d, "+
				"and ships none to a backup", o.Name, h.Format))
		}
	}
	names := strings.Join(h.NotUpgraded, ", ")
	switch {
	case h.Format >= limits.Format && names != "":
		h.problem("the ledger is in format %d, and needs a newer binary on %s", h.Format, names)
	case h.Format >= limits.Format, noSeatIsReady && !losesCommits(h.Format):
	case !rule.FitToRun.In(h.Format) && names != "":
		h.problem("the ledger takes no calls in format %d, and its switch to format %d waits for %s", h.Format, limits.Format, names)
	case !rule.FitToRun.In(h.Format):
		h.problem("the ledger takes no calls in format %d: switch it with `propose format`", h.Format)
	case losesCommits(h.Format) && names == "":
		h.Warnings = append(h.Warnings, fmt.Sprintf("every validator is ready for format %d, and until its switch %s: "+
			"enact `propose format` now", limits.Format, exposure))
	case losesCommits(h.Format):
		h.Warnings = append(h.Warnings, fmt.Sprintf("format %d waits for %s, and until that switch %s", limits.Format, names, exposure))
	case names == "":
		h.Warnings = append(h.Warnings, fmt.Sprintf("every validator is ready for format %d: see `propose format`", limits.Format))
	default:
		h.Warnings = append(h.Warnings, fmt.Sprintf("format %d waits for %s", limits.Format, names))
	}
}

const exposure = "the ledger can lose or hold up the commits of a peer that has a port and has not switched either"

// losesCommits reports whether a format both writes and drops batches that are dense with asks.
func losesCommits(format uint32) bool {
	return rule.Ports.In(format) && !rule.MessagesReadApart.In(format)
}

// compareExposure makes that a problem of a ledger that could switch now, and that has such a peer. While its validators are
// being upgraded it stays a warning, since operators wait for a healthy ledger between one restart and the next.
func compareExposure(report []Health) {
	for i, h := range report {
		for _, peer := range report {
			if peer.Ledger != h.Ledger && losesCommits(h.Format) && losesCommits(peer.Format) && len(peer.Ports) > 0 &&
				len(h.NotUpgraded) == 0 {
				report[i].problem("in format %d it can lose or hold up the commits of %s, which has a port: switch it with "+
					"`propose format`", h.Format, peer.Ledger)
			}
		}
	}
}
