package ledger

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/rule"
)

// A cut may keep batches that the peer never had, under numbers for which it had others: before a rollback, from a rival cut, or
// in the block that a liar has hidden. So the peer has had a commit from before the cut only if it acknowledged that batch, or
// shows the commit among its records. The root sends it the rest once it has heard them all.
//
// Sending those at once would be simpler. But the peer may have applied one under another number, and would call it lost.

// unshownPrefix is followed by a peer and a serial. The value is a Commit, whose Sequence is its place in the list from format 8.
// None outlasts the levelling.
const unshownPrefix = "#ln/"

func (v peerLosses) unshownKey(serial uint64) string {
	return fmt.Sprintf("%s%s/%016x", unshownPrefix, v.Peer(), serial)
}

// goesByNumbers reports whether the peer has answered in format 5, which shows no records under numbers that both have used.
func (v peerLosses) goesByNumbers() bool { return len(v.Restart.Theirs.Acknowledged) == 0 }

// noteUnshown follows the peer's standing. It lists the commits that only a batch's number says the peer has had.
func (v levelling) noteUnshown() {
	r := v.Restart
	if !v.l.has(rule.UnshownSent) {
		return
	}
	v.takeUnshown()
	if !r.OwnCut || v.goesByNumbers() && !v.l.has(rule.AppliedOnlyIfShown) {
		return
	}
	shared := sharedEnds(&ledgerpb.Standing{SentEnds: v.sentLog.Ends, Acknowledged: r.Acknowledged})
	next := func(after string) (string, *ledgerpb.Record) {
		return v.sentLog.next(after, shared, stream.StartOf(v.Sent))
	}
	var place uint64
	for key, record := next(""); record != nil; key, record = next(key) {
		for _, commit := range record.Commits {
			if record.Sequence <= endOf(r.Theirs.TakenEnds, record.Sequence) && v.l.isUnapplied(commit) {
				if v.l.has(rule.RecordsKeepOrder) {
					place++
					commit.Sequence = place
				}
				v.l.store.Set(v.unshownKey(commit.Serial), encode(commit))
			}
		}
	}
}

// noteShown takes a record of commits that the peer has applied.
func (v peerLosses) noteShown(record *ledgerpb.Record) {
	for _, commit := range v.sound(slices.Clone(record.Commits)) {
		v.markSure(commit)
	}
	for _, commit := range record.Commits {
		if key := v.unshownKey(commit.Serial); v.l.has(rule.UnshownSent) && v.l.store.Get(key) != nil {
			v.l.store.Delete(key)
		}
	}
}

// takeUnshown empties the list.
func (v peerLosses) takeUnshown() (commits []*ledgerpb.Commit) {
	var keys []string
	v.l.store.Scan(unshownPrefix+v.Peer()+"/", "", func(key string, value []byte) bool {
		keys, commits = append(keys, strings.Clone(key)), append(commits, decodeStored(slices.Clone(value), &ledgerpb.Commit{}))
		return true
	})
	for _, key := range keys {
		v.l.store.Delete(key)
	}
	if v.l.has(rule.RecordsKeepOrder) {
		slices.SortStableFunc(commits, func(a, b *ledgerpb.Commit) int { return cmp.Compare(a.Sequence, b.Sequence) })
		for _, commit := range commits {
			commit.Sequence = 0
		}
	}
	return commits
}

// sendUnshown follows the peer's Done. A peer that could not list all its commits may have applied these and forgotten that, so
// it is asked about them, as unsure.go says.
func (v levelling) sendUnshown(done *ledgerpb.Done) {
	if !v.l.has(rule.UnshownSent) {
		return
	}
	for _, commit := range v.takeUnshown() {
		unsure := done.UnlistedMs > 0 || v.goesByNumbers()
		if unsure && v.l.has(rule.AppliedOnlyIfShown) {
			v.markUnsure(commit)
			commit.Unsure = v.has(rule.AppliedOnlyIfShown)
		}
		if unsure && !commit.Unsure || v.hasDropped(commit) {
			continue
		}
		v.Open(0)
		record := &ledgerpb.Record{Sequence: v.Filling(), Commits: []*ledgerpb.Commit{commit}}
		v.tell(record)
		v.sentLog.writeAs(record, v.sentLog.nextPlace(commit.Serial), nil)
		if v.Restart.DoneIn > 0 { // None counts as applied before the peer has answered.
			v.Restart.DoneIn = v.Filling()
		}
	}
}

// isUnapplied reports whether a commit is one of this ledger's own that some participant has yet to acknowledge.
func (l *losses) isUnapplied(commit *ledgerpb.Commit) bool {
	own := l.unapplied.Get(idKey(commit.Signers[0], commit.Id))
	return own != nil && own.Serial == commit.Serial
}
