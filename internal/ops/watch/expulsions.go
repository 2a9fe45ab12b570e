package watch

import (
	"fmt"
	"strings"
)

// compareExpulsions warns of a ledger that deals with one which others have expelled. Each decides that for itself, but one that
// has joined later, or has lost blocks, may never have been asked.
func compareExpulsions(report []Health) {
	for i, health := range report {
		for _, peer := range health.Inspection.GetPeers() {
			var by []string
			for _, other := range report {
				if peerOf(other.Inspection, peer.Ledger).GetExpelled() {
					by = append(by, other.Ledger)
				}
			}
			if len(by) > 0 && !peer.Expelled {
				report[i].Warnings = append(report[i].Warnings,
					fmt.Sprintf("still deals with %s, which is expelled on %s: see `propose expel`", peer.Ledger, strings.Join(by, ", ")))
			}
		}
	}
}
