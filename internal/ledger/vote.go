package ledger

import (
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/warm"
)

// A root must know that every segment of a tree has finished before it commits, and it cannot take one ledger's word for
// another's. So each participant votes for itself, whenever it has no segment of the tree left.
//
// The root does not know in advance who takes part. Each call between two ledgers therefore carries a random share that
// only those two know. A vote is the exclusive or of the shares of the calls that the ledger has sent and received since
// its last vote. The root adds its own shares and all the votes in the same way. Each share then appears twice or not at
// all, and the tally is zero, exactly when both ends of every counted call have voted for it. A faulty ledger can cancel
// the shares of its own calls, but it cannot guess the share of a call between two others.
//
// The commit tells each participant how many of its votes were counted, and it applies nothing that it did afterwards.
// Whatever a faulty ledger hides, a call between two healthy ledgers is thus committed on both or on neither.
//
// Having each result list the ledgers beneath it is simpler, and lets any ledger on the way leave one out.

// touch notes that a tree may have something to tell its root at the end of the block.
func (l *presences) touch(p *presence) {
	if !p.touched && !p.isRoot() {
		p.touched = true
		if l.trial == nil { // Otherwise it is listed when the trial is accepted.
			l.touched = append(l.touched, p)
		}
	}
}

// report casts the block's votes. A tree that must wait sends a notice instead, so that an abort can find it.
// It follows the last settling, so it may end no hold and no wait: a checkpoint does not say whom that would wake.
func (l *trees) report() {
	for i, p := range l.touched {
		warm.Record(l.touched[min(i+partsLead, len(l.touched)-1)])
		root := p.forest.root
		if !p.left && !p.Failed && !p.unfinished() && l.behind(root) {
			l.failTree(p, l.leftBehind(root), nil)
		}
		switch p.touched = false; {
		case p.left:
			l.records.presences.Retire(p)
		case p.Failed || p.unfinished():
			if !p.Known {
				l.sendNotice(p)
			}
		case l.withholds(root):
			l.halt(p)
		default:
			vote := &ledgerpb.Vote{Serial: p.Tree.Serial, Tally: p.Tally, Trace: p.Trace}
			vote.UnjudgedDebit, vote.UnjudgedCredit, vote.Asks = p.UnjudgedDebit, p.UnjudgedCredit, p.asksSinceVote()
			vote.Appends = l.has(rule.CommitsHavePlaces) && root.has(rule.CommitsHavePlaces) && slices.ContainsFunc(p.events, isEntry)
			if l.has(rule.ProvableCommits) {
				vote.Secret = l.random.Uint64()
				p.Secrets = append(p.Secrets, vote.Secret)
			}
			l.mayDepend(root)
			root.SendVote(l.format(), vote)
			p.charge(-len(p.Trace))
			p.Votes++
			p.owner.Votes, p.Tally, p.Trace, p.Known = p.Votes, 0, nil, true
			l.parkSoon(p)
		}
	}
	clear(l.touched)
	l.touched = l.touched[:0]
}

func (l *trees) sendNotice(p *presence) {
	switch root := p.forest.root; {
	case l.withholds(root):
	case l.awaitsDenial(p):
		l.sayDoubt(root, p)
	default:
		p.notify()
	}
}

func (p *presence) notify() {
	batch := p.forest.root.Open(serialBytes)
	batch.Notices, p.Known = append(batch.Notices, p.Tree.Serial), true
}

// onNotice learns of a participant, and returns the tree if it is still undecided. A commit has been sent to all that it
// concerns already, so any other participant is told to abort.
func (l *trees) onNotice(from *peer, serial uint64) *presence {
	p := l.treeIn(l.rooted, serial)
	if p == nil {
		l.inTurn()
	}
	if l.closed() || p == nil && !l.presumesAbort(from, serial) {
		return nil
	}
	if p == nil {
		l.stampLateAbort(from, serial)
		l.sendAbort(from, serial)
		return nil
	}
	p.need(from)
	if from.absent() {
		l.abort(p, l.unavailable(from), nil)
		return nil
	}
	return p
}

func (l *trees) onVote(from *peer, vote *ledgerpb.Vote) {
	p := l.onNotice(from, vote.Serial)
	if p == nil {
		return
	}
	attempt := p.Attempt
	attempt.Votes = append(attempt.Votes, make([]uint32, len(p.peers)-len(attempt.Votes))...)
	voter := slices.Index(p.peers, from)
	attempt.Votes[voter]++
	if p.Tree.Provable {
		attempt.Secrets = append(attempt.Secrets, make([]uint64, len(p.peers)-len(attempt.Secrets))...)
		attempt.Secrets[voter] = vote.Secret
	}
	p.Tally ^= vote.Tally
	attempt.Appends = attempt.Appends || vote.Appends && l.has(rule.CommitsHavePlaces)
	if p.Tree.DryRun && l.has(rule.HiddenNotJudged) {
		p.noteUnjudged(from.Peer(), vote.UnjudgedDebit, vote.UnjudgedCredit)
	}
	if len(vote.Asks) > 0 && l.has(rule.Ports) && !p.noteOrders(from.Peer(), vote.Asks) {
		l.abort(p, l.fault(contract.Failed, reason.TooManyAsks, limits.PortAsks), nil)
		return
	}
	if longer := extendTrace(p.Trace, vote.Trace); l.keep(p, len(longer)-len(p.Trace)) {
		p.Trace = longer
	}
	l.conclude(p)
}

// counted returns how many votes the root has had from one of the tree's peers.
func (p *presence) counted(peer int) uint32 {
	if peer < len(p.Attempt.Votes) {
		return p.Attempt.Votes[peer]
	}
	return 0
}

// commitProof returns nil for a tree that began before format 4.
func (l *trees) commitProof(p *presence) []byte {
	if !p.Tree.Provable {
		return nil
	}
	names, secrets := make([]string, 0, usual), make([]uint64, 0, usual)
	for i, other := range p.peers {
		if p.counted(i) > 0 {
			names, secrets = append(names, other.Peer()), append(secrets, p.Attempt.Secrets[i])
		}
	}
	if p.Attempt.Appends {
		l.inTurn()
		return request.PlacedCommitProof(names, secrets, l.chain.Commits)
	}
	return request.CommitProof(names, secrets)
}
