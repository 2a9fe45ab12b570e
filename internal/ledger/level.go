package ledger

import (
	"bytes"
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// When either of two ledgers has had a cut, their streams restart, and all that was in flight is thrown away. Calls, results and
// votes need not survive, since each end fails the trees that need the other. Nor need aborts, since a holder asks again. Only
// commits must, and for each direction the two ends have records of those that are prefixes of one list. So each end
//
//  1. says where its records end,
//  2. sends those that the other lacks, and
//  3. says that it is done.
//
// Nothing in this depends on which of the two was cut, so both may be, even in the middle of it. Acting twice on a record does
// no harm, and a ledger counts the other's records as its own only once it has had them all.
//
// Until it is level a peer counts as absent, and no commit as applied there. A ledger presumes no abort for it before step 3.
//
// Going on with the old streams would be simpler. But acknowledged batches are gone, and a call that is delivered again would
// cast a vote that its root may have counted already.

// levelling is the ledger's end of that, with one peer.
type levelling struct {
	l *cuts
	peerLosses
}

func (l *cuts) levellingWith(p *peer) levelling { return levelling{l, l.lossesWith(p)} }

// peerLosses is the part of levelling that only keeps and reads notes, and so may be used beneath the trees.
type peerLosses struct {
	l *losses
	*peer
}

func (l *losses) lossesWith(p *peer) peerLosses { return peerLosses{l, p} }

// restartStreams comes first in a block.
func (l *cuts) restartStreams() {
	var restarted []*peer
	for _, p := range l.peers {
		l.beginCommitLogs(p)
		if p.Outdated(l.charter.Cuts) {
			l.levellingWith(p).restart()
			restarted = append(restarted, p)
		}
	}
	if l.closed() {
		l.freeze()
	} else {
		l.dateDoubts()
	}
	for _, p := range restarted {
		l.lose(p)
	}
	l.beginTags()
}

// level comes after a block's deliveries and proposals.
func (l *cuts) level() {
	for _, p := range l.peers {
		l.advanceLine(p)
		if p.Restart != nil {
			l.levellingWith(p).advance()
		}
	}
	for _, p := range l.peers {
		l.levellingWith(p).sendLostCommits()
		l.levellingWith(p).sendList()
	}
	l.adoptOnceAnswered()
	l.openIfLevel()
	l.makeDeposits()
}

func (v levelling) restart() {
	c := v.l.charter
	v.sentLog.flush()
	v.sentLog.reach(v.Sent)
	v.takenLog.reach(v.Received)
	before := v.Restart
	v.Restart = &ledgerpb.Restart{OwnCut: before.GetOwnCut() || v.OwnCuts() < c.Cuts}
	v.Restart.Stranger = before.GetStranger() && v.OwnCuts() == c.Cuts
	if !before.GetHeardAll() {
		v.Restart.Acknowledged = before.GetAcknowledged()
	}
	v.noteHeard(before)
	v.Restart.KeptDeposit = c.Deposit.GetVersion()
	if before.GetOwnCut() {
		v.Restart.KeptDeposit = before.KeptDeposit
	}
	if v.l.has(rule.CutsNamed) {
		v.Restart.Acknowledged = append(v.Restart.Acknowledged, v.Acknowledged())
	}
	if v.OwnCuts() < c.Cuts && c.Cut.Loss && v.l.has(rule.CommitsDenied) {
		v.trees.each(func(p *presence) { p.KeptByCut = true })
	}
	v.StartAgain(c.Cuts, v.l.clock.ActiveMs)
	v.Deposited, v.Forges = 0, false
	standing := &ledgerpb.Standing{
		SentEnds: v.sentLog.Ends, TakenEnds: v.takenLog.Ends, Fenced: v.Fenced, RetiredKeys: c.RetiredKeys,
		HeardHeight: v.Restart.HeardHeight, HeardEpoch: v.Restart.HeardEpoch,
		Acknowledged: v.Restart.Acknowledged, Missed: v.OwnMissed, Deposit: v.Deposit, Tokens: v.fates.Tokens,
	}
	if v.l.has(rule.CutsNamed) {
		standing.Cut = v.Cut
	}
	standing.OwnCut = v.Restart.OwnCut && v.l.has(rule.CommitsDenied)
	standing.AwaitsList = v.l.has(rule.PaidCallsWait) && (v.Restart.OwnCut || v.isUntold())
	v.namePeers(standing)
	v.say(&ledgerpb.Levelling{Standing: standing})
}

func (v levelling) say(step *ledgerpb.Levelling) (bytes int) { return v.l.sayOfCut(v.peer, step) }

func (l *peering) sayOfCut(to *peer, step *ledgerpb.Levelling) (bytes int) {
	l.mayDepend(to)
	to.Ask()
	return to.Send(&ledgerpb.Batch{Levelling: [][]byte{encode(step)}}, messageBytes)
}

// isHeldBack reports whether the peer's batches must be left unconsumed. What an expelled ledger says of a cut is not believed,
// and must not be lost either, since it may be let back.
func (v levelling) isHeldBack() bool {
	return v.Restart != nil && (v.Expelled || v.Restart.ForRival || v.l.objects(v.peer) || v.awaitsDeposits() || v.awaitsReopening())
}

// waits is isHeldBack for a batch in hand, which the leader is to offer again later.
func (v levelling) waits(batch *stream.Inbound) bool {
	waits := v.isHeldBack() || len(batch.Commits) > 0 && v.holdsCommits()
	if waits {
		v.WaitsUntilMs = v.l.latestStamp() + fenceRetryMs
	}
	return waits
}

// standsUnheard reports whether the peer has yet to take this ledger's standing.
func (v levelling) standsUnheard() bool {
	return v.Restart != nil && v.Acknowledged() == stream.StartOf(v.Sent)
}

// advance sends no record before the peer has taken this ledger's standing, to which it may object.
func (v levelling) advance() {
	r := v.Restart
	switch {
	case r.Theirs == nil || v.standsUnheard() || v.Expelled || v.l.objects(v.peer) || v.holdsCommits():
	case r.DoneIn == 0:
		v.sendRecords()
	case r.HeardAll && v.Acknowledged() >= r.DoneIn:
		v.Restart = nil
		v.l.onAcknowledged(v.peer, nil)
		v.trees.each(func(p *presence) {
			p.AskAtMs = v.l.clock.ActiveMs
			v.l.setAlarm(p)
		})
	}
}

func (v levelling) sendRecords() {
	r, unfinished := v.Restart, v.unfinished()
	for room := limits.LevelledBytes; room > 0 && v.Backlog() <= v.Window/2; {
		step := v.nextRecord()
		if step == nil {
			step, unfinished = v.nextUnfinished(unfinished)
		}
		if step == nil {
			v.reportSettled()
			v.reportAborted()
			unlistedMs := max(v.sentLog.unlistedMs(r.Theirs.TakenEnds), v.takenLog.unlistedMs(sharedEnds(r.Theirs)))
			done := &ledgerpb.Done{UnlistedMs: unlistedMs, Missed: v.missed(), ListFollows: v.promiseList()}
			if done.Missed != nil {
				v.addMissed(done.Missed)
			}
			if r.Theirs.OwnCut {
				done.SentUnfinished, done.ForgotMs = true, v.fates.ForgotMs
			}
			v.say(&ledgerpb.Levelling{Done: done})
			r.DoneIn = v.Filling()
			return
		}
		room -= v.say(step)
	}
}

// nextRecord adds the proofs to a record of format 5. They are kept elsewhere for as long as any participant may be in doubt.
func (v levelling) nextRecord() *ledgerpb.Levelling {
	r := v.Restart
	if key, record := v.sentLog.next(r.Cursor, r.Theirs.TakenEnds, stream.StartOf(v.Sent)); record != nil {
		for _, commit := range record.Commits {
			if c := v.l.unapplied.Get(idKey(commit.Signers[0], commit.Id)); c != nil && len(c.Proof) <= usualProofBytes {
				commit.Proof = c.Proof
			}
			commit.Dropped = v.hasDropped(commit)
			v.noteResent(commit)
		}
		v.noteListed(record)
		r.Cursor = key
		return &ledgerpb.Levelling{Sent: record}
	}
	if key, record := v.takenLog.next(r.Cursor, sharedEnds(r.Theirs), stream.StartOf(v.Received)); record != nil {
		for _, commit := range record.Commits {
			if proof := v.fates.applied.Get(commit.Serial).proof; proof != "" && len(proof) <= usualProofBytes {
				commit.Proof = []byte(proof)
			}
		}
		r.Cursor = key
		return &ledgerpb.Levelling{Taken: record}
	}
	return nil
}

// sharedEnds returns how far the peer's batches are surely those that this ledger has taken.
func sharedEnds(theirs *ledgerpb.Standing) []uint64 {
	unsure := func(end uint64) bool {
		return slices.ContainsFunc(theirs.Acknowledged, func(last uint64) bool { return stream.StartOf(last) == stream.StartOf(end) })
	}
	return append(slices.DeleteFunc(slices.Clone(theirs.SentEnds), unsure), theirs.Acknowledged...)
}

// usualProofBytes is enough for a tree on sixteen ledgers with long names, and keeps a record with its proofs inside a batch.
const usualProofBytes = 1200

// reportSettled sends the commits that no batch brought, and that the root has not confirmed since.
func (v levelling) reportSettled() {
	for _, settled := range v.fates.Settled {
		if settled.Commit && (!settled.Answered || settled.Denied) && settled.Submitter != "" {
			commit := &ledgerpb.Commit{Serial: settled.Serial, Signers: []string{settled.Submitter}, Id: settled.Id, Proof: settled.Proof}
			if settled.Tree != nil {
				tree := decodeStored(settled.Tree, &ledgerpb.Commit{})
				commit.Signers, commit.Parties = tree.Signers, tree.Parties
				if v.l.has(rule.LostCommitsCertified) {
					commit.Counted = tree.Counted // If a cut loses the settlement, the root gives back a decision and not a claim.
				}
			}
			v.say(&ledgerpb.Levelling{Taken: &ledgerpb.Record{Commits: []*ledgerpb.Commit{commit}}})
		}
	}
}

// hear takes one of the peer's steps. One that is malformed or out of turn is passed over.
func (v levelling) hear(encoded []byte) {
	if v.l.has(rule.LevellingCharged) {
		v.l.meter.spent += operationSteps + len(encoded)/bytesPerStep
	}
	step, r := new(ledgerpb.Levelling), v.Restart
	if stream.ReadStep(v.l.format(), encoded, step) != nil {
		return
	}
	switch {
	case v.holdsCommits() && (step.Followed != nil || step.Sent != nil): // A sound root sends neither in its first batch.
	case step.Followed != nil:
		v.follow(step.Followed)
	case step.Doubt != nil:
		v.answerDoubt(step.Doubt)
	case step.Deposit != nil:
		v.keepDeposit(step.Deposit)
	case step.StillHeld != nil:
		v.takeStillHeld(step.StillHeld)
	case step.CarriedOut != nil:
		v.takeList(step.CarriedOut)
	case step.Inquiry != nil:
		v.testify(step.Inquiry)
	case step.Testimony != nil:
		v.takeTestimony(step.Testimony)
	case r == nil && step.Sent != nil && v.l.has(rule.LostCommitsSent):
		v.takeLate(step.Sent)
	case r == nil:
	case r.Theirs == nil:
		v.hearStanding(step.Standing)
	case step.Sent != nil:
		v.takeSent(step.Sent)
	case r.HeardAll:
	case step.Taken != nil:
		v.noteShown(step.Taken)
		v.noteKept(step.Taken)
		if v.l.charter.Cuts > 0 {
			v.takeTaken(step.Taken)
		}
	case step.Unfinished != nil && r.OwnCut:
		v.takeUnfinished(step.Unfinished)
	case len(step.Aborted) > 0:
		v.takeAborted(step.Aborted)
	case step.Done != nil:
		v.hearDone(step.Done)
	}
}

func (v levelling) hearStanding(theirs *ledgerpb.Standing) {
	if theirs == nil || len(theirs.SentEnds)+len(theirs.TakenEnds) > 4*limits.Cuts || len(theirs.RetiredKeys) > limits.RetiredKeys {
		return
	}
	v.Restart.Stranger, v.Restart.ForRival = false, len(theirs.Cut) > 0 && !bytes.Equal(theirs.Cut, v.l.cutDigest)
	if v.Restart.ForRival {
		return
	}
	v.Restart.Theirs = &ledgerpb.Standing{
		SentEnds: theirs.SentEnds, TakenEnds: theirs.TakenEnds, OwnCut: theirs.OwnCut, HeardHeight: theirs.HeardHeight,
		HeardEpoch: theirs.HeardEpoch, Acknowledged: theirs.Acknowledged[:min(len(theirs.Acknowledged), 2*limits.Cuts)],
		AwaitsList: theirs.AwaitsList,
	}
	v.noteUnshown()
	if v.Restart.OwnCut {
		v.l.checkFenced(v.peer, theirs.Fenced)
		v.regainMissed(theirs.Missed)
		v.regainDeposit(theirs)
		v.l.regainTokens(slices.Concat(theirs.Tokens, theirs.Deposit.GetTokens()))
	}
	// Liars among its signers can hide blocks from a whole cut.
	if v.Restart.OwnCut && (v.l.charter.Cut.Loss || v.l.has(rule.WholeCutsDoubted)) {
		v.l.barKeys(theirs.RetiredKeys, v.Peer())
		v.notePeers(theirs)
	}
}

func (v levelling) hearDone(done *ledgerpb.Done) {
	r := v.Restart
	r.HeardAll = true
	v.awaitList(done.ListFollows)
	if r.OwnCut && v.l.has(rule.CommitsDenied) {
		v.Done = done
		if done.Missed != nil && len(v.OwnMissed) < limits.Cuts {
			v.OwnMissed = append(v.OwnMissed, done.Missed)
			v.sayStillHeld()
		}
	}
	for _, end := range r.Theirs.SentEnds {
		if end < stream.StartOf(v.Received) {
			v.takenLog.reach(end)
		}
	}
	for _, end := range r.Theirs.TakenEnds {
		if end < stream.StartOf(v.Sent) {
			v.sentLog.reach(end)
		}
	}
	if r.OwnCut {
		v.noteUnlisted(done.UnlistedMs)
		v.sendUnshown(done)
	}
}
