package validator

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
)

// unreadWarnedFor is short, since a message that is left out only makes its tree fail.
const unreadWarnedFor = time.Hour

// streamWarnings says what the ledger has been unable to take from its peers. Expelling the peer is the end of that.
func streamWarnings(view *ledger.View) (warnings []string) {
	for _, name := range slices.Sorted(maps.Keys(view.Peers)) {
		unread := view.Peers[name].Unread
		if view.Peers[name].Expelled {
			continue
		}
		if unread.Batch != 0 {
			warnings = append(warnings, fmt.Sprintf("the commits in batch %d from %s cannot be read, so nothing more is taken from "+
				"that ledger, and its deals stay in doubt: it is faulty, and must be cut or expelled", unread.Batch, name))
		}
		if unread.Strays > 0 && view.TimeMs-unread.StrayMs < clashWarnedFor.Milliseconds() {
			warnings = append(warnings, fmt.Sprintf("a tree is split: %s has committed its tree %016x, of which this ledger has "+
				"nothing, so its parties must put it right; such trees so far: %d", name, unread.StraySerial, unread.Strays))
		}
		if unread.Messages > 0 && view.TimeMs-unread.MessageMs < unreadWarnedFor.Milliseconds() {
			warnings = append(warnings, fmt.Sprintf(reason.UnreadMessages+"%s has sent %d that could not be read, and whose trees "+
				"have failed", name, unread.Messages))
		}
	}
	return warnings
}
