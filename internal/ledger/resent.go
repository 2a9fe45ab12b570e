package ledger

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Records outlast a peer's outage, and ids do not. So a root notes the commits that it sends a peer again, and can still name
// the splits if it has forgotten their ids.

// resentPrefix is followed by a peer and an id's key. The value is a Commit, with the signers and the id.
const resentPrefix = "#ls/"

func (v peerLosses) noteResent(commit *ledgerpb.Commit) {
	if commit.Unsure { // The peer has lost the block in which it answered.
		v.markUnsure(commit)
	}
	if v.l.has(rule.LostCommitsSent) && v.Cuts > 0 {
		note := &ledgerpb.Commit{Signers: commit.Signers, Id: commit.Id}
		v.l.store.Set(resentPrefix+v.Peer()+"/"+idKey(commit.Signers[0], commit.Id), encode(note))
	}
}

// resent is nil unless the peer has been sent a record of the commit of an id.
func (v peerLosses) resent(key string) *ledgerpb.Commit {
	if stored := v.l.store.Get(resentPrefix + v.Peer() + "/" + key); stored != nil {
		return decodeStored(stored, &ledgerpb.Commit{})
	}
	return nil
}

// restoreForgotten gives a stub to an id that the peer has dropped. Like that of a lost commit, it has no intent.
func (v levelling) restoreForgotten(key string) {
	l, commit := v.l, v.resent(key)
	if commit != nil && l.lookUp(commit.Signers[0], commit.Id) == nil && l.mayBeForgotten(commit.Signers[0], commit.Id) {
		l.writeStub(&wire.Outcome{Signers: commit.Signers, Id: commit.Id, Status: wire.Status_STATUS_COMMITTED, Height: l.chain.Height})
	}
}
