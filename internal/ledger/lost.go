package ledger

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// What becomes of a commit that a cut has lost.
//
// A participant that still has the tree, with the votes that were counted, commits it. Otherwise the deal is split: the
// participant says so in its history, and tells the root, which says so too.
//
// A root's own part cannot be made again, so a deal whose decision it has lost is always split. The root keeps the id as
// committed, so that the call never runs twice. Other participants may still be in doubt, and healthy ledgers must not differ. So
// the root answers their questions with the proofs that it has been shown, and each commits if one of those counts its vote.

// lostPrefix is followed by a serial and a peer. The value is a Commit, with the proof that the peer showed.
const lostPrefix = "#l/"

func lostKey(serial uint64) string { return fmt.Sprintf("%s%016x/", lostPrefix, serial) }

// sound drops the commits that no sound ledger sends.
func sound(commits []*ledgerpb.Commit) []*ledgerpb.Commit {
	return slices.DeleteFunc(commits, func(c *ledgerpb.Commit) bool {
		return len(c.Signers) == 0 || len(c.Signers) > limits.Signers || !request.ValidID(c.Id) || len(c.Proof) > limits.ProofBytes ||
			slices.ContainsFunc(c.Signers, func(signer string) bool { return !request.ValidSubmitter(signer) }) ||
			len(c.Parties) > limits.Parties || slices.ContainsFunc(c.Parties, func(party string) bool { return !request.ValidName(party) })
	})
}

// firingOf returns nil unless a commit is that of a timer with parties.
func firingOf(commit *ledgerpb.Commit) *wire.Firing {
	if _, _, ofContract := request.SplitContractSigner(commit.Signers[0]); !ofContract || len(commit.Parties) == 0 {
		return nil
	}
	return ownFiring(&wire.Firing{Parties: commit.Parties})
}

// takeSent takes a record of the peer's own stream.
func (v levelling) takeSent(record *ledgerpb.Record) {
	var dropped []*ledgerpb.Commit
	v.takenLog.turnTo(min(record.Sequence, v.Received))
	for _, commit := range sound(record.Commits) {
		if !v.makeGood(commit) {
			commit.Proof, dropped = nil, append(dropped, commit)
		}
	}
	v.takenLog.turnTo(v.Received)
	if len(dropped) > 0 {
		// The root may lose this news in a cut of its own.
		v.say(&ledgerpb.Levelling{Sent: &ledgerpb.Record{Dropped: dropped}})
		v.sentLog.write(&ledgerpb.Record{Sequence: v.Filling(), Dropped: dropped}, dropped[0].Serial, nil)
	}
	for _, commit := range sound(record.Dropped) {
		v.noteDropped(commit)
	}
}

// makeGood applies a commit of one of the peer's trees, and returns false if it never will be.
func (v levelling) makeGood(commit *ledgerpb.Commit) bool {
	p, fate := v.trees.bySerial.Get(commit.Serial), v.fates.of(commit.Serial)
	switch {
	case p != nil && p.Votes >= commit.Counted:
		v.l.onDecision(v.peer, commit.Serial, commit.Counted, commit.Proof)
		return true
	case p != nil: // The rest of its part here is lost, and no method is committed half run.
		v.l.leave(p, 0)
	case fate != wire.Fate_FATE_UNSPECIFIED:
		v.l.compareWithSettlement(v.peer, commit.Serial, true)
		v.fates.dropped = nil // An acknowledgement says nothing to the root while it is levelling.
		return fate == wire.Fate_FATE_COMMITTED
	}
	if v.l.charter.Cuts > 0 {
		v.announceLoss(v.Peer(), commit)
	}
	return false
}

// announceLoss says in the history of a deal's signers that this ledger has lost its part.
func (v levelling) announceLoss(root string, commit *ledgerpb.Commit) {
	state := v.l.changeCut()
	state.Splits++
	height := decodeStored(state.Header, &wire.Header{}).Height
	data := fmt.Appendf(nil, `{"dropped_by":%q,"cut":%d,"says":%q}`, v.l.name, height, v.Peer())
	v.l.emitEvent(&ledgerpb.Tree{Root: root, Id: commit.Id, Signers: commit.Signers, Firing: firingOf(commit)},
		&ledgerpb.Emitted{Name: request.SplitEvent, Data: data})
}

// noteDropped takes the peer's word that it will never apply a commit of this ledger's in which it had a part.
func (v levelling) noteDropped(commit *ledgerpb.Commit) {
	l, key := v.l, idKey(commit.Signers[0], commit.Id)
	used := l.lookUp(commit.Signers[0], commit.Id)
	if used == nil || used.outcome.Status != wire.Status_STATUS_COMMITTED || slices.Contains(used.outcome.DroppedBy, v.Peer()) {
		return
	}
	if proof := used.outcome.Nonce; len(proof) > 0 && !slices.Contains(request.LedgersOfProof(proof), v.Peer()) {
		return
	}
	c := l.unapplied.Get(key)
	if c != nil {
		c.DroppedBy = append(c.DroppedBy, v.Peer())
	} else {
		c = &committed{Committed: &ledgerpb.Committed{Submitter: commit.Signers[0], Id: commit.Id}}
		l.store.Set(droppedPrefix+key, encode(&wire.Applied{DroppedBy: append(used.outcome.DroppedBy, v.Peer())}))
	}
	l.announceSplit(c.Committed, v.peer)
}

// nameLostAtRoot takes the peer's word that it has applied a commit of this ledger's which the cut has lost.
func (v levelling) nameLostAtRoot(commit *ledgerpb.Commit) {
	l, told := v.l, lostKey(commit.Serial)+v.Peer()
	if l.store.Get(told) != nil {
		return
	}
	l.store.Set(told, encode(&ledgerpb.Commit{Serial: commit.Serial, Proof: commit.Proof}))
	used := l.recollect(commit.Signers[0], commit.Id)
	switch {
	case used == nil || used.running != nil || used.outcome.Status == wire.Status_STATUS_REFUSED:
		l.keepAsSplit(commit, used)
		v.announceLoss(l.name, commit)
	case used.outcome.Height > decodeStored(l.charter.Cut.Header, &wire.Header{}).Height &&
		!slices.Contains(used.outcome.DroppedBy, l.name):
		v.announceLoss(l.name, commit) // The ledger opened without this peer, and the call has run again since.
	}
}

// keepAsSplit decides an id as committed everywhere but here. Nobody but its signers knows what the call was.
func (l *trees) keepAsSplit(commit *ledgerpb.Commit, used *usedID) {
	key := idKey(commit.Signers[0], commit.Id)
	outcome := &wire.Outcome{
		Signers: commit.Signers, Id: commit.Id, Status: wire.Status_STATUS_COMMITTED, DroppedBy: []string{l.name}, Brief: true,
		DecidedMs: l.clock.TimeMs, Height: l.chain.Height, Firing: firingOf(commit),
	}
	if used != nil && used.running != nil {
		agenda{l.state}.rewind(used.running)
		l.leave(used.running, 0)
		used = l.recollect(commit.Signers[0], commit.Id)
	}
	if used != nil && used.memo != nil {
		l.dropBulk(key, used.memo.Memo)
	} else if used != nil {
		l.store.Delete(stubKey(commit.Signers[0], commit.Id))
	}
	l.remember(key, &ledgerpb.Memo{Leaf: l.emitOutcome(outcome)})
	l.store.Set(droppedPrefix+key, encode(&wire.Applied{DroppedBy: outcome.DroppedBy}))
}

// presumesAbort reports whether a tree that is not here has aborted, as far as the peer's part goes. Otherwise it has given
// another answer, or the peer must ask again.
func (l *trees) presumesAbort(asker *peer, serial uint64) bool {
	if asker.Restart != nil && asker.Restart.DoneIn == 0 {
		return false
	}
	if l.charter.Cuts == 0 {
		return true
	}
	followed := &ledgerpb.Followed{Serial: serial}
	l.store.Scan(lostKey(serial), "", func(_ string, value []byte) bool {
		if proof := decodeStored(value, &ledgerpb.Commit{}).Proof; len(proof) <= usualProofBytes {
			followed.Proofs = append(followed.Proofs, proof)
		}
		return true
	})
	if len(followed.Proofs) > 0 && !l.withholds(asker) {
		l.sayOfCut(asker, &ledgerpb.Levelling{Followed: followed})
	}
	return len(followed.Proofs) == 0
}

// follow ends one of the peer's trees as the participants did that had its commit.
func (v levelling) follow(followed *ledgerpb.Followed) {
	p := v.trees.bySerial.Get(followed.Serial)
	if p == nil || p.Fenced {
		return
	}
	var counted uint32
	var proof []byte
	for _, shown := range followed.Proofs {
		if counted == 0 && len(shown) <= usualProofBytes {
			counted, proof = v.l.provedVotes(p, shown), shown
		}
	}
	v.l.onDecision(v.peer, followed.Serial, counted, proof)
}
