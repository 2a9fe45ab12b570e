package ledger

import (
	"fmt"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A peer that got level in format 5 has sent only its records, and those may have expired or lack their proofs. It has kept the
// proofs of unfinished commits all the same. So once it has switched, the root asks it about each tree that is still in doubt.

// testifiedPrefix is followed by a serial, and a peer that has answered for that tree.
const testifiedPrefix = "#lt/"

func (v peerLosses) testifiedKey(serial uint64) string {
	return fmt.Sprintf("%s%016x/%s", testifiedPrefix, serial, v.Peer())
}

// owesTestimony reports whether the peer has been heard since this ledger's cut, but without its unfinished commits.
func (v peerLosses) owesTestimony() bool {
	return v.l.charter.Cuts > 0 && v.heard() && !v.Done.GetSentUnfinished() && !v.Expelled && v.has(rule.CommitsDenied)
}

// mayBeAsked keeps a faulty holder's questions from filling the peer's stream.
func (v peerLosses) mayBeAsked() bool { return !v.absent() && v.Backlog() <= v.Window/2 }

func (v levelling) inquire(doubt *ledgerpb.Doubt) {
	if v.owesTestimony() && v.mayBeAsked() {
		inquiry := &ledgerpb.Doubt{Tree: &ledgerpb.Commit{Serial: doubt.Tree.Serial}, StartedMs: doubt.StartedMs}
		v.say(&ledgerpb.Levelling{Inquiry: inquiry})
	}
}

// testify says nothing of a tree that may have committed here, and whose proof has not been kept.
func (v levelling) testify(inquiry *ledgerpb.Doubt) {
	if inquiry.Tree == nil || v.Cuts == 0 || v.l.withholds(v.peer) {
		return
	}
	if inquiry.WantsCertificate {
		v.showCertificate(inquiry.Tree.Serial)
		return
	}
	known := v.l.fateOf(&wire.FateRequest{Root: v.Peer()}, inquiry.Tree.Serial)
	if len(known.CommitProof) > 0 || known.Fate != wire.Fate_FATE_COMMITTED && v.fates.ForgotMs < inquiry.StartedMs {
		v.say(&ledgerpb.Levelling{Testimony: &ledgerpb.Commit{Serial: inquiry.Tree.Serial, Proof: known.CommitProof}})
	}
}

func (v levelling) takeTestimony(commit *ledgerpb.Commit) {
	if commit.Certified != nil {
		v.checkCertificate(commit.Serial, commit.Certified)
		return
	}
	if !v.owesTestimony() {
		return
	}
	if len(commit.Proof) > 0 {
		v.takeUnfinished(&ledgerpb.Record{Commits: []*ledgerpb.Commit{commit}})
	}
	v.l.store.Set(v.testifiedKey(commit.Serial), []byte{1})
}
