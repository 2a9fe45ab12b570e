package ledger

import (
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/stream"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/untrusted"
	"harbourline.example/calltree/wire"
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
	*peer
}

// restartStreams comes first in a block.
func (l *cuts) restartStreams() {
	var restarted []*peer
	for _, p := range l.peers {
		l.beginCommitLogs(p)
		if p.Outdated(l.charter.Cuts) {
			levelling{l, p}.restart()
			restarted = append(restarted, p)
		}
	}
	if l.closed() {
		l.freeze()
	}
	for _, p := range restarted {
		l.lose(p)
	}
}

// level comes after a block's deliveries and proposals.
func (l *cuts) level() {
	for _, p := range l.peers {
		if p.Restart != nil {
			levelling{l, p}.advance()
		}
	}
	l.openIfLevel()
}

func (v levelling) restart() {
	c := v.l.charter
	v.sentLog.flush()
	// A peer that has said nothing may have had other batches under these numbers, from a rival cut. These ones had no commits.
	if v.Restart == nil || v.Restart.Theirs != nil {
		v.sentLog.reach(v.Sent)
	}
	v.takenLog.reach(v.Received)
	heard := decodeStored(v.Latest.GetHeader(), &wire.Header{}).Height
	if v.Restart != nil { // What it has heard since then was only levelling.
		heard = min(heard, v.Restart.HeardHeight)
	}
	v.Restart = &ledgerpb.Restart{OwnCut: v.Restart.GetOwnCut() || v.OwnCuts() < c.Cuts, HeardHeight: heard}
	v.StartAgain(c.Cuts, c.Validators.Branch, v.l.clock.ActiveMs)
	v.say(&ledgerpb.Levelling{Standing: &ledgerpb.Standing{
		SentEnds: v.sentLog.Ends, TakenEnds: v.takenLog.Ends, Fenced: v.Fenced, RetiredKeys: c.RetiredKeys, HeardHeight: heard,
	}})
}

func (v levelling) say(step *ledgerpb.Levelling) (bytes int) { return v.l.sayOfCut(v.peer, step) }

func (l *peering) sayOfCut(to *peer, step *ledgerpb.Levelling) (bytes int) {
	l.mayDepend(to)
	to.Ask()
	return to.Send(&ledgerpb.Batch{Levelling: [][]byte{encode(step)}}, messageBytes)
}

// waits reports whether the peer's batches must be left unconsumed. What an expelled ledger says of a cut is not believed, and
// must not be lost either, since it may be let back.
func (v levelling) waits() bool {
	waits := v.Restart != nil && (v.Expelled || v.l.objects(v.peer))
	if waits {
		v.WaitsUntilMs = v.l.latestStamp() + fenceRetryMs
	}
	return waits
}

// advance sends no record before the peer has taken this ledger's standing, to which it may object.
func (v levelling) advance() {
	r := v.Restart
	switch {
	case r.Theirs == nil || v.Acknowledged() == stream.StartOf(v.Sent) || v.Expelled || v.l.objects(v.peer):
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
	r := v.Restart
	for room := limits.LevelledBytes; room > 0 && v.Backlog() <= v.Window/2; {
		step := v.nextRecord()
		if step == nil {
			v.reportSettled()
			done := &ledgerpb.Done{RootsMs: v.takenLog.unlistedMs(r.Theirs.SentEnds), PartsMs: v.sentLog.unlistedMs(r.Theirs.TakenEnds)}
			if done.PartsMs > 0 {
				gap := &ledgerpb.Gap{AfterHeight: r.Theirs.HeardHeight, UntilHeight: v.l.chain.Height, UntilMs: done.PartsMs}
				v.sentLog.Gaps = append(v.sentLog.Gaps, gap)
			}
			v.say(&ledgerpb.Levelling{Done: done})
			r.DoneIn = v.Filling()
			return
		}
		room -= v.say(step)
	}
}

// nextRecord adds the proofs, which are kept elsewhere for as long as any participant may be in doubt.
func (v levelling) nextRecord() *ledgerpb.Levelling {
	r := v.Restart
	if key, record := v.sentLog.next(r.Cursor, r.Theirs.TakenEnds, stream.StartOf(v.Sent)); record != nil {
		for _, commit := range record.Commits {
			if c := v.l.unapplied.Get(idKey(commit.Signers[0], commit.Id)); c != nil && len(c.Proof) <= usualProofBytes {
				commit.Proof = c.Proof
			}
		}
		r.Cursor = key
		return &ledgerpb.Levelling{Sent: record}
	}
	if key, record := v.takenLog.next(r.Cursor, r.Theirs.SentEnds, stream.StartOf(v.Received)); record != nil {
		for _, commit := range record.Commits {
			if proof := v.fates.applied.Get(commit.Serial).proof; len(proof) <= usualProofBytes {
				commit.Proof = []byte(proof)
			}
		}
		r.Cursor = key
		return &ledgerpb.Levelling{Taken: record}
	}
	return nil
}

// usualProofBytes is enough for a tree on sixteen ledgers with long names, and keeps a record with its proofs inside a batch.
const usualProofBytes = 1200

// reportSettled sends the commits that no batch brought, and that the root has not confirmed since.
func (v levelling) reportSettled() {
	for _, settled := range v.fates.Settled {
		if settled.Commit && !settled.Answered && settled.Submitter != "" {
			commit := &ledgerpb.Commit{Serial: settled.Serial, Signers: []string{settled.Submitter}, Id: settled.Id, Proof: settled.Proof}
			v.say(&ledgerpb.Levelling{Taken: &ledgerpb.Record{Commits: []*ledgerpb.Commit{commit}}})
		}
	}
}

// hear takes one of the peer's steps. One that is malformed or out of turn is passed over.
func (v levelling) hear(encoded []byte) {
	v.l.meter.spent += operationSteps + len(encoded)/bytesPerStep
	step, r := new(ledgerpb.Levelling), v.Restart
	if (untrusted.Options{DiscardUnknown: true, SmallParts: limits.RecordBytes}).Unmarshal(encoded, step) != nil {
		return
	}
	switch {
	case step.Followed != nil:
		v.follow(step.Followed)
	case step.Doubted != nil && len(v.sentLog.GetGaps()) > 0:
		unlisted{v.l.ids}.noteDoubted(v.Peer(), step.Doubted.Commits)
	case r == nil:
	case r.Theirs == nil:
		v.hearStanding(step.Standing)
	case step.Sent != nil:
		v.takeSent(step.Sent)
	case r.HeardAll:
	case step.Taken != nil && v.l.charter.Cuts > 0:
		for _, commit := range sound(step.Taken.Commits) {
			v.nameLostAtRoot(commit)
		}
	case step.Done != nil:
		v.hearDone(step.Done)
	}
}

func (v levelling) hearStanding(theirs *ledgerpb.Standing) {
	if theirs == nil || len(theirs.SentEnds)+len(theirs.TakenEnds) > 4*limits.Cuts || len(theirs.RetiredKeys) > limits.RetiredKeys {
		return
	}
	v.Restart.Theirs = &ledgerpb.Standing{SentEnds: theirs.SentEnds, TakenEnds: theirs.TakenEnds, HeardHeight: theirs.HeardHeight}
	if v.Restart.OwnCut {
		v.l.checkFenced(v.peer, theirs.Fenced)
	}
	if v.Restart.OwnCut && v.l.charter.Cut.Loss {
		v.l.barKeys(theirs.RetiredKeys, v.Peer())
	}
}

func (v levelling) hearDone(done *ledgerpb.Done) {
	r := v.Restart
	r.HeardAll = true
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
		unlisted{v.l.ids}.note(v, done)
	}
}
