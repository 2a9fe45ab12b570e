package watch

import (
	"fmt"
	"strings"
)

// compareExpulsions warns of a ledger that deals with one which others have expelled. Each decides that for itself, but one that
// has joined later, or has lost blocks, may never have been asked. It also warns of one that refuses a founder until it is.
func compareExpulsions(report []Health) {
	for i, health := range report {
		for _, peer := range health.Inspection.GetPeers() {
			if peer.Unvouched && (peer.Received > 0 || peer.HeardBefore) {
				report[i].Warnings = append(report[i].Warnings, fmt.Sprintf("takes no calls from %s until it has enacted a proposal "+
					"that trusts it: `propose ledger` drafts one, if you give %s its own genesis", peer.Ledger, health.Ledger))
			}
			var by []string
			for _, other := range report {
				if peerOf(other.Inspection, peer.Ledger).GetExpelled() {
					by = append(by, other.Ledger)
				}
			}
			if len(by) > 0 && !peer.Expelled && !peer.Unvouched {
				report[i].Warnings = append(report[i].Warnings,
					fmt.Sprintf("still deals with %s, which is expelled on %s: see `propose expel`", peer.Ledger, strings.Join(by, ", ")))
			}
		}
	}
}
