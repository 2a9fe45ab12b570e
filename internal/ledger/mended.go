package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut that supersedes a rival may keep blocks which that one gave up. A participant then has a commit that it has told the root
// it would never apply. It cannot undo that commit, since later ones may rest on it, so the root must take back its word.
//
// The root therefore keeps such news among its records of the participant's stream, for good. If the participant loses the batch
// that had the news, it gets the record back like any other, and says how the commit stands now.

// keepNews records what the peer has said of one commit, in the batch that is being consumed.
func (v levelling) keepNews(record *ledgerpb.Record, serial uint64) {
	record.Sequence = v.Received
	if v.l.has(rule.SplitsMended) && v.Cuts > 0 {
		v.takenLog.write(record, serial)
	}
}

// restate takes the commits of which this ledger has spoken in blocks that it no longer has. The root has sent it those that it
// lacks by now.
func (v levelling) restate(commits []*ledgerpb.Commit) {
	if !v.l.has(rule.SplitsMended) || !v.Restart.OwnCut {
		return
	}
	for _, commit := range commits {
		if v.l.store.Get(v.announcedKey(commit.Serial)) != nil {
			v.tellDropped(commit)
		} else if v.takenLog.serials(commit.Sequence)[commit.Serial] {
			mended := []*ledgerpb.Commit{commit}
			v.tell(&ledgerpb.Record{Mended: mended})
			v.sentLog.write(&ledgerpb.Record{Sequence: v.Filling(), Mended: mended}, commit.Serial)
		}
	}
}

// noteMended takes the peer's word that it has applied a commit of this ledger's, if it has said the opposite before.
func (v levelling) noteMended(commit *ledgerpb.Commit) {
	l, key := v.l, idKey(commit.Signers[0], commit.Id)
	v.markSure(commit)
	if v.Cuts < 2 || v.Restart == nil || !v.hasDropped(commit) {
		return
	}
	used := l.lookUp(commit.Signers[0], commit.Id)
	if used == nil || l.isAnotherRun(used, commit) {
		return
	}
	isPeer := func(name string) bool { return name == v.Peer() }
	stored := decodeStored(l.store.Get(droppedPrefix+key), &wire.Applied{})
	stored.DroppedBy = slices.DeleteFunc(stored.DroppedBy, isPeer)
	if c := l.unapplied.Get(key); c != nil {
		c.DroppedBy = slices.DeleteFunc(slices.Clone(c.DroppedBy), isPeer)
	} else if len(stored.DroppedBy) > 0 {
		l.store.Set(droppedPrefix+key, encode(stored))
	} else {
		l.store.Delete(droppedPrefix + key)
	}
	signers := slices.DeleteFunc(slices.Clone(commit.Signers), func(signer string) bool { return !l.hasSigned(signer, used) })
	l.emitEvent(&ledgerpb.Tree{Root: l.name, Id: commit.Id, Signers: signers, Firing: used.outcome.Firing},
		&ledgerpb.Emitted{Name: request.MendedEvent, Data: fmt.Appendf(nil, `{"applied_by":%q}`, v.Peer())})
	v.keepNews(&ledgerpb.Record{Mended: []*ledgerpb.Commit{commit}}, commit.Serial)
}
