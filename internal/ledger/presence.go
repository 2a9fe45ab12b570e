package ledger

import (
	"cmp"
	"slices"
	"sync/atomic"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
)

// presence is one undecided tree on this ledger: its segments, its holds, and at the root its attempt. Only the root's
// decision ends it, unless it has failed here with nothing held and no vote cast.
type presence struct {
	// The message's own segments, holds, waits, events and peers are filled only while it is being saved.
	*ledgerpb.Presence
	segments []*segment
	peers    []*peer
	events   []*ledgerpb.Emitted
	account  *hold.Account

	forest         *forest
	previous, next *presence
	// touched is set while it is on the ledger's list of that name, which then retires it, and left once it has ended.
	touched, left bool
	// key is the id's key, at the root.
	key string
	// trial is the one that has claimed the tree, until it is accepted or undone.
	trial atomic.Pointer[trial]
	// turns counts those that its segments have had in the block at turnsAt.
	turnsAt uint64
	turns   uint32
	owner   hold.Owner

	room struct {
		state    ledgerpb.Presence
		tree     ledgerpb.Tree
		segments [2]*segment
		peers    [usual]*peer
		events   [1]*ledgerpb.Emitted
		signers  [2]string
		secrets  [2]uint64
		keys     [2 * limits.FingerprintBytes]byte
		span     [48]byte
		finished [2 + usual*levelBytes]byte
	}
}

// newPresence returns a presence whose state and tree must be filled in before it joins.
func (l *presences) newPresence(payer string) *presence {
	p := l.records.presences.New()
	p.Presence = &p.room.state
	p.Tree, p.Trace, p.Payer, p.JoinedMs = &p.room.tree, p.room.span[:0], payer, l.clock.ActiveMs
	if l.has(rule.TreesKeepFormat) {
		p.Format = l.format()
	}
	p.Finished, p.Secrets = p.room.finished[:0], p.room.secrets[:0]
	return p
}

func (p *presence) isRoot() bool { return p.Attempt != nil }

// ownAge never changes. The holds go by any that has been lent to the tree.
func (p *presence) ownAge() tree.Age {
	return tree.Age{Priority: p.Tree.Priority, ID: tree.ID{Root: p.Tree.Root, Serial: p.Tree.Serial}}
}

func (p *presence) segmentAt(path []byte) *segment {
	for _, s := range p.segments {
		if s.path == string(path) {
			return s
		}
	}
	return nil
}

// join begins a presence.
func (l *presences) join(p *presence) {
	t := p.Tree
	p.segments, p.peers, p.events = p.room.segments[:0], p.room.peers[:0], p.room.events[:0]
	p.owner.Age = p.ownAge()
	p.owner.Priority = cmp.Or(p.LentPriority, t.Priority)
	p.owner.Private, p.owner.Votes, p.owner.JoinedMs, p.owner.RootCuts = t.DryRun, p.Votes, p.JoinedMs, p.RootCuts
	p.forest = l.forestOf(t.Root)
	switch a := p.Attempt; {
	case a == nil:
	case !t.DryRun:
		p.key = idKey(t.Signers[0], t.Id)
	case len(a.Nonce) > 0:
		p.key = dryRunKey(a.ExpiresMs, a.Intent, t.Id, t.SealingKey, a.Number) + string(a.Nonce)
	}
	if l.trial != nil {
		l.trial.begin(p)
		l.trial.later(func(l *strand) { l.enlist(p) })
	} else {
		l.enlist(p)
	}
}

// enlist gives a presence its place among the others.
func (l *presences) enlist(p *presence) {
	t := p.Tree
	p.forest.add(p)
	l.setAlarm(p)
	p.account = p.forest.quota.Open(hold.Payer{Ledger: p.Payer, Member: t.Signers[0]})
	p.account.Charge(hold.Bytes, presenceBytes+int(p.BytesKept))
	if p.key != "" {
		l.running.Set(p.key, p)
	}
	if p.isRoot() {
		l.countUndecided(t.Signers[0], 1)
		l.countInLine(p, 1)
	} else if !t.DryRun {
		p.owner.Account = p.account
	}
}

// presenceBytes is about what a presence takes in memory when it has nothing else.
const presenceBytes = 768

// keep charges a tree for memory, unless there is no room for it.
func (l *presences) keep(p *presence, bytes int) bool {
	fits := l.hasRoomToKeep(p, bytes)
	if fits {
		p.charge(bytes)
	}
	return fits
}

func (l *presences) hasRoomToKeep(p *presence, bytes int) bool {
	if t := l.trial; t != nil {
		t.mostKept = max(t.mostKept, int(p.BytesKept)+bytes, 1)
		return true
	}
	return l.mayKeep(p, bytes)
}

// charge leaves the account to be charged when a trial is accepted.
func (p *presence) charge(bytes int) {
	p.BytesKept += uint32(bytes)
	if p.trial.Load() == nil {
		p.account.Charge(hold.Bytes, bytes)
	}
}

// need notes that a tree cannot commit without another ledger, so that it fails if that one goes missing.
func (p *presence) need(other *peer) {
	if slices.Contains(p.peers, other) {
		return
	}
	p.peers = append(p.peers, other)
	if p.trial.Load() == nil { // Otherwise that is counted when the trial is accepted.
		other.Interest++
	}
}

func appendNames(names []string, peers []*peer) []string {
	for _, other := range peers {
		names = append(names, other.Peer())
	}
	return names
}

// halt stops a tree's segments. Its holds stay.
func (l *presences) halt(p *presence) {
	for _, s := range p.segments {
		l.endSegment(s)
		if s.job != nil {
			l.meter.remove(s.job)
		}
	}
	p.Failed, p.segments = true, nil
	if len(p.owner.Waiters()) > 0 {
		l.holds.Cancel(&p.owner)
	}
}

// leave ends a presence, and commits what the tree had done when it cast the last of the counted votes. Counting none is an
// abort. A root casts no votes, and counts one to commit everything.
func (l *presences) leave(p *presence, counted uint32) {
	t := p.Tree
	if t.DryRun {
		counted = 0
	}
	l.halt(p)
	l.unpark(p)
	if l.trial != nil {
		votes := counted
		l.trial.later(func(first *strand) { first.release(p, votes, &l.records) })
	} else {
		l.release(p, counted, &l.records)
	}
	if counted > 0 {
		l.chargeCommit(p)
	}
	for _, e := range p.events {
		switch {
		case e.Votes >= counted:
		case e.Log != "":
			l.inTurn()
			l.emitEvent(t, number(l.state, e))
		case e.OnlyParties:
			l.emitOfTimer(t, e)
		default:
			l.emitEvent(t, e)
		}
	}
}

// release ends a tree's holds, undoes enlist, and gives the presence back to some records.
func (l *presences) release(p *presence, counted uint32, to *records) {
	l.postings.deal, l.commits = p.Tree, l.commits+uint64(min(counted, 1))
	if counted > 0 {
		l.logDeal(p)
	}
	l.holds.Release(&p.owner, counted)
	porting{l.state}.listEndings(p, counted)
	p.account.Charge(hold.Bytes, -presenceBytes-int(p.BytesKept))
	p.account.Close()
	p.forest.remove(p)
	for _, other := range p.peers {
		other.Interest--
	}
	if p.isRoot() {
		l.countUndecided(p.Tree.Signers[0], -1)
		l.countInLine(p, -1)
		l.running.Delete(p.key)
	}
	if !p.touched {
		to.presences.Retire(p)
	}
}

func (l *state) countUndecided(submitter string, change int) {
	l.bySubmitter[submitter] += change
	if l.bySubmitter[submitter] == 0 {
		delete(l.bySubmitter, submitter)
	}
}

func (l *shared) undecided() int { return l.rooted.bySerial.Len() }
