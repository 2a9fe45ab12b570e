package ledger

import (
	"cmp"
	"slices"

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
	key   string
	owner hold.Owner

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
func (l *Ledger) newPresence(payer string) *presence {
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
func (l *Ledger) join(p *presence) {
	t := p.Tree
	p.segments, p.peers, p.events = p.room.segments[:0], p.room.peers[:0], p.room.events[:0]
	p.owner.Age = p.ownAge()
	p.owner.Priority = cmp.Or(p.LentPriority, t.Priority)
	p.owner.Private, p.owner.Votes, p.owner.JoinedMs = t.DryRun, p.Votes, p.JoinedMs
	l.forestOf(t.Root).add(p)
	l.setAlarm(p)
	p.account = p.forest.quota.Open(hold.Payer{Ledger: p.Payer, Member: t.Signers[0]})
	p.account.Charge(hold.Bytes, presenceBytes+int(p.BytesKept))
	switch {
	case p.isRoot():
		l.countUndecided(t.Signers[0], 1)
		if a := p.Attempt; !t.DryRun {
			p.key = idKey(t.Signers[0], t.Id)
			l.running[p.key] = p
		} else if len(a.Nonce) > 0 {
			p.key = dryRunKey(a.ExpiresMs, a.Intent, t.Id, t.SealingKey, a.Number) + string(a.Nonce)
			l.running[p.key] = p
		}
	case !t.DryRun:
		p.owner.Account = p.account
	}
}

// presenceBytes is about what a presence takes in memory when it has nothing else.
const presenceBytes = 768

// keep charges a tree for memory, unless its root's trees have too much already.
func (l *Ledger) keep(p *presence, bytes int) bool {
	fits := p.account.Fits(hold.Bytes, bytes, l.holds.Caps)
	if fits {
		p.charge(bytes)
	}
	return fits
}

func (p *presence) charge(bytes int) {
	p.BytesKept += uint32(bytes)
	p.account.Charge(hold.Bytes, bytes)
}

// need notes that a tree cannot commit without another ledger, so that it fails if that one goes missing.
func (p *presence) need(other *peer) {
	if !slices.Contains(p.peers, other) {
		p.peers = append(p.peers, other)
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
func (l *Ledger) halt(p *presence) {
	for _, s := range p.segments {
		if l.endSegment(s); s.job != nil {
			l.meter.remove(s.job)
		}
	}
	p.Failed, p.segments = true, nil
	l.holds.Cancel(&p.owner)
}

// leave ends a presence, and commits what the tree had done when it cast the last of the counted votes. Counting none is an
// abort. A root casts no votes, and counts one to commit everything.
func (l *Ledger) leave(p *presence, counted uint32) {
	t := p.Tree
	if t.DryRun {
		counted = 0
	}
	l.halt(p)
	l.unpark(p)
	l.postings.deal, l.commits = t, l.commits+uint64(min(counted, 1))
	if l.holds.Release(&p.owner, counted); counted > 0 {
		l.chargeCommit(p)
	}
	for _, e := range p.events {
		if e.Votes < counted {
			l.emitEvent(t, e)
		}
	}
	p.account.Charge(hold.Bytes, -presenceBytes-int(p.BytesKept))
	p.account.Close()
	p.forest.remove(p)
	for _, other := range p.peers {
		other.Interest--
	}
	if p.isRoot() {
		l.countUndecided(t.Signers[0], -1)
		delete(l.running, p.key)
	}
	if !p.touched {
		l.records.presences.Retire(p)
	}
}

func (l *Ledger) countUndecided(submitter string, change int) {
	if l.bySubmitter[submitter] += change; l.bySubmitter[submitter] == 0 {
		delete(l.bySubmitter, submitter)
	}
}

func (l *Ledger) undecided() int { return l.rooted.bySerial.Len() }
