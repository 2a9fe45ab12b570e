package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A ledger may expel a peer in order to open after its cut. Until it has heard that peer, any tree from before the cut may have
// committed there, so it tells nobody that such a tree has aborted.
//
// A holder in format 5 asks only by a serial, which says neither when the tree began nor who may have taken part. After a loss,
// that may be a ledger which only lost blocks knew. So while there is such a holder, the ledger notes the trees that it has begun
// and aborted since its cut, and answers only for those. The others wait for the holder's switch.

// abortedPrefix is followed by the serial of such a tree.
const abortedPrefix = "#lb/"

func abortedKey(serial uint64) string { return fmt.Sprintf("%s%016x", abortedPrefix, serial) }

// didWithout reports whether this ledger has not heard another since its cut, and had no need to for a tree of some time.
func (l *losses) didWithout(name string, startedMs int64) bool {
	if other := l.streams[name]; other != nil && l.lossesWith(other).heard() {
		return false
	}
	return !slices.ContainsFunc(l.charter.Cut.Unlisted, func(period *wire.Unlisted) bool {
		return period.Peer == name && period.Unheard && startedMs <= period.UntilMs+limits.ClockLeadMs
	})
}

// mayMislead reports whether a holder would act on a presumed abort, although an unheard ledger may have committed.
func (l *losses) mayMislead(holder *peer) bool {
	return !holder.has(rule.CommitsDenied) &&
		(l.charter.HasLost || slices.ContainsFunc(l.charter.Cut.GetUnlisted(), (*wire.Unlisted).GetUnheard))
}

// noteAborted is for a tree that has begun since the cut.
func (l *losses) noteAborted(p *presence) {
	mayAsk := func(holder *peer) bool { return l.mayMislead(holder) && l.lossesWith(holder).heard() }
	if l.charter.Cuts > 0 && len(p.peers) > 0 && slices.ContainsFunc(l.peers, mayAsk) {
		l.store.Set(abortedKey(p.Tree.Serial), []byte{1})
	}
}

func (l *losses) keepsInDoubt(holder *peer, serial uint64) bool {
	return l.mayMislead(holder) && l.store.Get(abortedKey(serial)) == nil
}
