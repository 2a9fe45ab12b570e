package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut may keep a commit that a peer had not acknowledged, from a time for which the peer has no records left. The peer may have
// applied it. Or it may have had other batches under the same numbers, and so may still hold the tree, or may have aborted it.
//
// So the root sends such a commit again, and calls it applied only once the peer has confirmed that. A peer that has no trace of
// the tree cannot tell, and says nothing. The deal then stays committed, and is called neither applied nor split.

// unsurePrefix is followed by an id's key. The value is a Doubt, with the commit's serial and the peers that have not spoken.
const unsurePrefix = "#lq/"

// unsureOf is nil unless some peer has yet to confirm the commit of an id.
func (l *losses) unsureOf(key string) *ledgerpb.Doubt {
	if l.charter.Cuts == 0 || !l.has(rule.AppliedOnlyIfShown) {
		return nil
	}
	if stored := l.store.Get(unsurePrefix + key); stored != nil {
		return decodeStored(stored, &ledgerpb.Doubt{})
	}
	return nil
}

func (v peerLosses) markUnsure(commit *ledgerpb.Commit) {
	key := idKey(commit.Signers[0], commit.Id)
	if peers := v.l.unsureOf(key).GetLedgers(); !slices.Contains(peers, v.Peer()) {
		doubt := &ledgerpb.Doubt{Tree: &ledgerpb.Commit{Serial: commit.Serial}, Ledgers: append(peers, v.Peer())}
		v.l.store.Set(unsurePrefix+key, encode(doubt))
	}
}

// markSure takes the peer's word that it has applied a commit.
func (v peerLosses) markSure(commit *ledgerpb.Commit) {
	key := idKey(commit.Signers[0], commit.Id)
	doubt := v.l.unsureOf(key)
	if doubt == nil || doubt.Tree.Serial != commit.Serial {
		return
	}
	doubt.Ledgers = slices.DeleteFunc(doubt.Ledgers, func(name string) bool { return name == v.Peer() })
	if len(doubt.Ledgers) > 0 {
		v.l.store.Set(unsurePrefix+key, encode(doubt))
	} else {
		v.l.store.Delete(unsurePrefix + key)
	}
}

// noteUnsure completes the outcome of a commit. If that is split already, it names the peers that may lack it too.
func (l *losses) noteUnsure(key string, outcome *wire.Outcome) {
	doubt := l.unsureOf(key)
	if doubt == nil {
		return
	}
	outcome.Applied = false
	if len(outcome.DroppedBy) > 0 {
		named := slices.Concat(outcome.DroppedBy, outcome.Standing.GetDroppedBy())
		more := slices.DeleteFunc(doubt.Ledgers, func(name string) bool { return slices.Contains(named, name) })
		outcome.Standing = mayHaveDropped(append(outcome.Standing.GetDroppedBy(), more...))
	}
}

// hasNoTrace reports whether this ledger neither holds one of the peer's trees nor remembers how it ended.
func (v peerLosses) hasNoTrace(serial uint64) bool {
	return v.trees.bySerial.Get(serial) == nil && v.fates.of(serial) == wire.Fate_FATE_UNSPECIFIED
}
