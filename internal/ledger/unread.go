package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Nothing that a peer has certified is passed over in silence. A message that cannot be read is counted, and a batch whose
// commits cannot be read stops its stream: see stream/sift.go. A commit that finds no tree here is a stray. The batch that
// acknowledges it names it as dropped, so that its root calls the deal split, and never applied. None of this happens among
// sound ledgers.

// Unread is what a ledger has been unable to take from one peer.
type Unread struct {
	// Batch is the one at which the stream stands still, or 0.
	Batch uint64
	// Messages counts those that were left out, of which the latest came at MessageMs.
	Messages  uint64
	MessageMs int64
	// Strays counts the commits that found no tree. The latest had StraySerial, and came at StrayMs.
	Strays, StraySerial uint64
	StrayMs             int64
}

func (p *peer) unread() Unread {
	return Unread{p.Unreadable, p.Unread, p.UnreadMs, p.Strays, p.StraySerial, p.StrayMs}
}

// readCall returns nil for a call that is not sound.
func (l *strand) readCall(from *peer, batch *stream.Inbound, n int) *ledgerpb.Call {
	call := l.calls.Read(batch, n)
	if call == nil {
		l.noteUnread(from, 1)
	}
	return call
}

func (l *peering) noteUnread(from *peer, messages int) {
	if messages > 0 && l.has(rule.MessagesReadApart) {
		l.inTurn()
		from.Unread, from.UnreadMs = from.Unread+uint64(messages), l.clock.TimeMs
	}
}

// stopAtUnreadable fails the trees that need a peer, which from now on is absent. Leaders offer the batch again only now and
// then.
func (l *Ledger) stopAtUnreadable(from *peer, known bool) {
	from.WaitsUntilMs = l.latestStamp() + fenceRetryMs
	if !known {
		l.lose(from)
		l.settle()
	}
}

// straysIn returns the commits of a batch that will find no tree, and have neither been applied nor settled.
func (l *peering) straysIn(root *peer, batch *stream.Inbound) (strays []uint64) {
	// Commits with no proofs may be those that a root sends again as it leaves format 1, in which nobody remembered them.
	if !l.has(rule.StrayCommitsNamed) || len(batch.Proofs) == 0 {
		return nil
	}
	for i, serial := range batch.Commits {
		if batch.Counted[i] == 0 || root.trees.bySerial.Get(serial) != nil {
			continue
		}
		forgotten := i < int(root.EarlyCommits) && root.fates.weight >= limits.Unfinished
		if !forgotten && root.fates.of(serial) == wire.Fate_FATE_UNSPECIFIED {
			strays = append(strays, serial)
		}
	}
	return strays
}

// mayNameStrays reports whether the block's acknowledgement has room for what a batch may add to its dropped commits. One batch
// of commits and finishedTogether more fit in one list. A root that acknowledges nothing cannot make its backlog grow this way.
func (l *Ledger) mayNameStrays(root *peer, batch *stream.Inbound) bool {
	if !l.has(rule.StrayCommitsNamed) || len(batch.Commits) == 0 {
		return true
	}
	if root.Jammed() && len(l.straysIn(root, batch)) > 0 {
		root.WaitsUntilMs = l.latestStamp() + fenceRetryMs
		return false
	}
	return len(root.fates.dropped)+len(root.fates.strays) <= finishedTogether
}

func (l *peering) noteStrays(root *peer, batch *stream.Inbound) {
	if strays := l.straysIn(root, batch); len(strays) > 0 {
		root.fates.strays = append(root.fates.strays, strays...)
		root.Strays, root.StraySerial, root.StrayMs = root.Strays+uint64(len(strays)), strays[len(strays)-1], l.clock.TimeMs
	}
}

// WouldLoseCommits reports whether the ledger's format would acknowledge one of a peer's batches without reading its commits.
// Execution cannot refuse that batch, since the format's logs must replay, so validators keep it out of their blocks. The stream
// then waits for the ledger's switch.
func (v *View) WouldLoseCommits(batches [][]byte) bool {
	return slices.ContainsFunc(batches, func(batch []byte) bool { return stream.LosesCommits(v.Format, batch) })
}
