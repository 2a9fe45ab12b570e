package ledger

import (
	"bytes"
	"fmt"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// What becomes of a commit that a cut has lost.
//
// A participant that still has the tree, with the votes that were counted, commits it. Otherwise the deal is split: the
// participant says so in its history, and tells the root, which says so too.
//
// A root's own part cannot be made again, so a deal whose decision it has lost is always split. The root keeps the id as
// committed, so that the call never runs twice. Other participants may still be in doubt, and healthy ledgers must not differ. So
// the root answers their questions with the proofs that it has been shown. When they may commit is in claims.go, when they may
// abort is in denial.go, and lost_commits.go finds those that have lost the deal too.

// lostPrefix is followed by a serial and a peer. The value is a Commit, with the proof that the peer showed. From format 6 it has
// the id too, if that is known.
const lostPrefix = "#l/"

// announcedPrefix is followed by the root and the serial of a deal whose part this ledger has named as lost. From format 6.
const announcedPrefix = "#la/"

// lostSerialPrefix is followed by the key of a lost commit's id. The value is a Commit, with its serial. From format 6.
// From format 8 it is Unsure instead, if no peer has shown the commit.
const lostSerialPrefix = "#lu/"

func lostKey(serial uint64) string { return fmt.Sprintf("%s%016x/", lostPrefix, serial) }

// sound drops the commits that no sound ledger sends.
func (v peerLosses) sound(commits []*ledgerpb.Commit) []*ledgerpb.Commit {
	misnamed := func(member string) bool { return !request.ValidName(member) }
	cannotSign := func(signer string) bool {
		return misnamed(signer) && (!v.l.has(rule.Timers) || !request.ValidSubmitter(signer))
	}
	return slices.DeleteFunc(commits, func(c *ledgerpb.Commit) bool {
		return len(c.Signers) == 0 || len(c.Signers) > limits.Signers || !request.ValidID(c.Id) || len(c.Proof) > limits.ProofBytes ||
			slices.ContainsFunc(c.Signers, cannotSign) || len(c.Parties) > limits.Parties || slices.ContainsFunc(c.Parties, misnamed)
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
	var dropped, confirmed []*ledgerpb.Commit
	v.takenLog.turnTo(min(record.Sequence, v.Received))
	for _, commit := range v.unrecorded(record) {
		switch {
		case commit.Unsure && v.hasNoTrace(commit.Serial):
		case !v.makeGood(commit):
			if v.l.has(rule.SplitsMended) {
				commit.Sequence = record.Sequence
			}
			dropped = append(dropped, commit)
		case commit.Unsure:
			confirmed = append(confirmed, commit)
		}
	}
	v.takenLog.turnTo(v.Received)
	if len(confirmed) > 0 {
		v.tell(&ledgerpb.Record{Mended: confirmed})
	}
	v.tellDropped(dropped...)
	for _, commit := range v.sound(record.Dropped) {
		// Only an old record has a number. This ledger had the commit when that was made, but may have lost it since.
		if record.Sequence > 0 && v.l.has(rule.LostCommitsSent) && v.l.lacks(commit) {
			v.nameLostAtRoot(commit)
		}
		v.noteDropped(commit)
	}
	for _, commit := range v.sound(record.Mended) {
		v.noteMended(commit)
	}
}

// unrecorded leaves out the commits that this ledger has applied. It may have had a part of a batch, or of an earlier levelling,
// and the root may have said since that those trees are finished.
func (v levelling) unrecorded(record *ledgerpb.Record) []*ledgerpb.Commit {
	commits := v.sound(record.Commits)
	if len(commits) == 0 || v.Restart == nil || !v.l.has(rule.OwnRecordsCount) {
		return commits
	}
	applied := v.takenLog.serials(record.Sequence)
	return slices.DeleteFunc(commits, func(commit *ledgerpb.Commit) bool { return applied[commit.Serial] })
}

// tellDropped keeps a record too, since the root may lose this news in a cut of its own.
func (v levelling) tellDropped(dropped ...*ledgerpb.Commit) {
	if len(dropped) == 0 {
		return
	}
	if !v.l.has(rule.LostCommitsSent) {
		for _, commit := range dropped {
			commit.Proof = nil
		}
	}
	v.tell(&ledgerpb.Record{Dropped: dropped})
	v.sentLog.write(&ledgerpb.Record{Sequence: v.Filling(), Dropped: dropped}, dropped[0].Serial)
}

// tell sends news of a split. A closed ledger opens only once the peer has acted on it.
func (v levelling) tell(record *ledgerpb.Record) {
	v.say(&ledgerpb.Levelling{Sent: record})
	if v.l.has(rule.LostCommitsSent) {
		v.ToldIn = v.Filling()
	}
}

// makeGood applies a commit of one of the peer's trees, and returns false if it never will be.
func (v levelling) makeGood(commit *ledgerpb.Commit) bool {
	p, fate := v.trees.bySerial.Get(commit.Serial), v.fates.of(commit.Serial)
	byProof := commit.Counted == 0 && v.l.has(rule.LostCommitsSent)
	switch {
	case p != nil && commit.Dropped: // Its parties have been told to put it right.
		v.l.leave(p, 0)
	case p != nil && byProof && v.l.has(rule.LostCommitsCertified): // The proof is a third ledger's word.
		v.noteClaim(p, commit.Proof)
		v.l.askNow(p)
		return true
	case p != nil && byProof:
		v.follow(&ledgerpb.Followed{Serial: commit.Serial, Proofs: [][]byte{commit.Proof}})
		return true
	case p != nil && p.Fenced && v.l.has(rule.CutTreesSettled):
		p.holdCommit(commit.Proof)
		return true
	case p != nil && p.Votes >= commit.Counted:
		v.l.onDecision(v.peer, commit.Serial, commit.Counted, commit.Proof)
		return true
	case p != nil: // The rest of its part here is lost, and no method is committed half run.
		v.l.leave(p, 0)
	case fate != wire.Fate_FATE_UNSPECIFIED:
		v.l.compareWithSettlement(v.peer, commit.Serial, true, commit.Proof)
		v.fates.dropped = nil // An acknowledgement says nothing to the root while it is levelling.
		return fate == wire.Fate_FATE_COMMITTED
	}
	v.announceLostPart(commit)
	return false
}

func (v peerLosses) announcedKey(serial uint64) string {
	return fmt.Sprintf("%s%s/%016x", announcedPrefix, v.Peer(), serial)
}

// announceLostPart is announceLoss for one of the peer's trees, of which a root that is cut again may tell twice.
func (v peerLosses) announceLostPart(commit *ledgerpb.Commit) {
	key := v.announcedKey(commit.Serial)
	if v.l.charter.Cuts == 0 {
		return
	}
	if v.l.has(rule.LostCommitsSent) {
		if v.l.store.Get(key) != nil {
			return
		}
		v.l.store.Set(key, []byte{1})
	}
	v.announceLoss(v.Peer(), commit)
}

// announceLoss says in the history of a deal's signers that this ledger has lost its part.
func (v peerLosses) announceLoss(root string, commit *ledgerpb.Commit) {
	state := v.l.changeCut()
	state.Splits++
	height := decodeStored(state.Header, &wire.Header{}).Height
	data := fmt.Appendf(nil, `{"dropped_by":%q,"cut":%d,"says":%q}`, v.l.name, height, v.Peer())
	v.l.emitEvent(treeOfCommit(root, commit), &ledgerpb.Emitted{Name: request.SplitEvent, Data: data})
}

// noteDropped takes the peer's word that it will never apply a commit of this ledger's in which it had a part.
func (v levelling) noteDropped(commit *ledgerpb.Commit) {
	l, key := v.l, idKey(commit.Signers[0], commit.Id)
	v.restoreForgotten(key)
	used := l.lookUp(commit.Signers[0], commit.Id)
	if used == nil || used.outcome.Status != wire.Status_STATUS_COMMITTED || slices.Contains(used.outcome.DroppedBy, v.Peer()) {
		return
	}
	if proof := used.outcome.Nonce; len(proof) > 0 && !slices.Contains(request.LedgersOfProof(proof), v.Peer()) {
		return
	}
	if l.isAnotherRun(used, commit) {
		return
	}
	c := l.unapplied.Get(key)
	if c != nil {
		c.DroppedBy = append(c.DroppedBy, v.Peer())
	} else {
		c = &committed{Committed: &ledgerpb.Committed{Submitter: commit.Signers[0], Id: commit.Id}}
		l.store.Set(droppedPrefix+key, encode(&wire.Applied{DroppedBy: append(used.outcome.DroppedBy, v.Peer())}))
	}
	l.announceSplit(c.Committed, v.peer, firingOf(commit))
	v.keepNews(&ledgerpb.Record{Dropped: []*ledgerpb.Commit{commit}}, commit.Serial)
}

// takeTaken takes a record of this ledger's own stream. It keeps a copy, since the peer may lose those commits in a later cut.
func (v levelling) takeTaken(record *ledgerpb.Record) {
	v.restate(v.sound(slices.Concat(record.Dropped, record.Mended)))
	commits := slices.DeleteFunc(v.sound(record.Commits), func(commit *ledgerpb.Commit) bool {
		return v.l.isUnapplied(commit) && v.l.has(rule.CutsNamed) // Only its acknowledgement is lost.
	})
	for _, commit := range commits {
		v.nameLostAtRoot(commit)
		if v.l.has(rule.SplitsMended) { // The peer has a record only of what it has applied.
			commit.Sequence = record.Sequence
			v.noteMended(commit)
		}
	}
	sequence := record.Sequence
	if len(commits) == 0 || sequence >= v.Sent || !v.l.has(rule.LostCommitsSent) {
		return
	}
	if sequence == 0 && v.has(rule.LostCommitsSent) { // It was settled. A peer that loses the settlement loses the next batch too.
		v.Open(0)
		sequence = v.Filling()
	}
	v.sentLog.write(&ledgerpb.Record{Sequence: sequence, Commits: commits}, commits[0].Serial)
}

// nameLostAtRoot takes the peer's word that it has had a commit of this ledger's which the cut has lost.
func (v levelling) nameLostAtRoot(commit *ledgerpb.Commit) {
	l, told := v.l, lostKey(commit.Serial)+v.Peer()
	shown := &ledgerpb.Commit{Serial: commit.Serial, Proof: commit.Proof}
	if l.has(rule.LostCommitsSent) {
		shown.Id = commit.Id
	}
	if before := l.store.Get(told); before != nil && (shown.Id == "" || decodeStored(before, &ledgerpb.Commit{}).Id != "") {
		return
	}
	listed := slices.ContainsFunc(l.shownCommits(commit.Serial), func(other shownCommit) bool {
		return other.Id == commit.Id && bytes.Equal(other.Proof, commit.Proof)
	})
	l.store.Set(told, encode(shown))
	switch used := l.lookUp(commit.Signers[0], commit.Id); {
	case used.undecided() && !v.believes(commit):
		return
	case used.undecided():
		l.keepAsSplit(commit, used)
		v.announceLoss(l.name, commit)
	case slices.Contains(used.outcome.DroppedBy, l.name):
	case used.outcome.Height > decodeStored(l.charter.Cut.Header, &wire.Header{}).Height || l.isAnotherRun(used, commit):
		v.announceLoss(l.name, commit) // The ledger opened without this peer, and the call has run again since.
	default:
		return
	}
	if !listed && l.has(rule.LostCommitsSent) {
		l.listLost(commit)
	}
}

// undecided reports whether a call with the id could still run. The id may be unknown.
func (u *usedID) undecided() bool {
	return u == nil || u.running != nil || u.outcome.Status == wire.Status_STATUS_REFUSED
}

// lacks reports whether a cut has surely lost a commit of this ledger's.
func (l *ids) lacks(commit *ledgerpb.Commit) bool {
	used := l.lookUp(commit.Signers[0], commit.Id)
	if l.charter.Cuts == 0 || used == nil && l.mayBeForgotten(commit.Signers[0], commit.Id) {
		return false
	}
	return used.undecided() || slices.Contains(used.outcome.DroppedBy, l.name)
}

// isAnotherRun reports whether an id has been decided for another tree than a commit's.
func (l *losses) isAnotherRun(used *usedID, commit *ledgerpb.Commit) bool {
	proof := used.outcome.Nonce
	return l.has(rule.LostCommitsSent) && (used.outcome.Status == wire.Status_STATUS_REJECTED ||
		len(proof) > 0 && len(commit.Proof) > 0 && !bytes.Equal(proof, commit.Proof))
}

// shownCommit is what one peer has said of a commit that this ledger may have lost.
type shownCommit struct {
	*ledgerpb.Commit
	by string
}

func (l *losses) shownCommits(serial uint64) (shown []shownCommit) {
	prefix := lostKey(serial)
	l.store.Scan(prefix, "", func(key string, value []byte) bool {
		shown = append(shown, shownCommit{decodeStored(value, &ledgerpb.Commit{}), strings.Clone(key[len(prefix):])})
		return true
	})
	return shown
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
		used = l.lookUp(commit.Signers[0], commit.Id)
	}
	if used != nil && used.memo != nil {
		l.dropBulk(key, used.memo.Memo)
	} else if used != nil {
		l.store.Delete(stubKey(commit.Signers[0], commit.Id))
	}
	l.remember(key, &ledgerpb.Memo{Leaf: l.emitOutcome(outcome)})
	l.store.Set(droppedPrefix+key, encode(&wire.Applied{DroppedBy: outcome.DroppedBy}))
	l.dropClaims(commit.Signers[0], commit.Id)
	agenda{l.state}.noteLostMarks(key, commit.TimerMarks)
	if l.has(rule.LostCommitsSent) {
		l.store.Set(lostSerialPrefix+key, encode(&ledgerpb.Commit{Serial: commit.Serial}))
	}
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
	followed, shown := &ledgerpb.Followed{Serial: serial}, l.shownCommits(serial)
	for _, commit := range shown {
		// A holder in format 5 would take a missing proof for an abort.
		misleads := len(commit.Proof) == 0 && l.has(rule.CommitsDenied) && !asker.has(rule.CommitsDenied)
		if len(commit.Proof) <= usualProofBytes && !misleads {
			followed.Proofs = append(followed.Proofs, commit.Proof)
		}
	}
	l.certify(asker, followed, shown)
	if len(followed.Proofs) > 0 && !l.withholds(asker) {
		l.sayOfCut(asker, &ledgerpb.Levelling{Followed: followed})
	}
	return len(shown) == 0 || len(followed.Proofs) == 0 && !l.has(rule.CommitsDenied)
}

// follow ends one of the peer's trees as the participants did that had its commit.
func (v levelling) follow(followed *ledgerpb.Followed) {
	l, p := v.l, v.trees.bySerial.Get(followed.Serial)
	if p == nil || v.heedsProofs(p, followed) || p.Fenced || v.staysInDoubt(p, followed) {
		return
	}
	// A ledger that has lost its last vote cannot check the proof, and no method is committed half run.
	counts := func(proof []byte) bool {
		return len(proof) == 0 && p.Votes > 0 || slices.Contains(request.LedgersOfProof(proof), l.name)
	}
	if l.has(rule.LostCommitsSent) && l.charter.Cuts > 0 && slices.ContainsFunc(followed.Proofs, counts) {
		v.nameLostPart(p)
	}
	l.onDecision(v.peer, followed.Serial, 0, nil)
}

// nameLostPart tells the signers and the root that this ledger lacks a deal, for which it has held until now.
func (v levelling) nameLostPart(p *presence) {
	v.announceLostPart(commitOf(p.Tree))
	v.tellDropped(commitOf(p.Tree))
}

// commitOf names a tree. It shares no memory with it.
func commitOf(t *ledgerpb.Tree) *ledgerpb.Commit {
	commit := &ledgerpb.Commit{Serial: t.Serial, Signers: t.Signers, Id: t.Id, Parties: t.Firing.GetParties()}
	return decodeStored(encode(commit), &ledgerpb.Commit{})
}

// treeOfCommit is the reverse of commitOf.
func treeOfCommit(root string, commit *ledgerpb.Commit) *ledgerpb.Tree {
	return &ledgerpb.Tree{Root: root, Serial: commit.Serial, Id: commit.Id, Signers: commit.Signers, Firing: firingOf(commit)}
}
