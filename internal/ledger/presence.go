package ledger

import (
	"container/list"
	"slices"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/wire"
)

// presence is one undecided tree on this ledger: its segments, its holds, and at the root its attempt. Only the root's
// decision ends it, unless it has failed here with nothing held and no vote cast.
type presence struct {
	// The message's own segments, holds and waits are filled only while it is being saved.
	*ledgerpb.Presence
	owner    hold.Owner
	segments []*segment
	arrival  *list.Element
	account  *hold.Account
	// touched is set while it is on the ledger's list of that name.
	touched bool
	// key is the id's key, at the root.
	key string
}

func (p *presence) isRoot() bool { return p.Attempt != nil }

func (p *presence) segmentAt(path []byte) *segment {
	for _, s := range p.segments {
		if s.path == string(path) {
			return s
		}
	}
	return nil
}

// join begins a presence.
func (l *Ledger) join(state *ledgerpb.Presence) *presence {
	t := state.Tree
	p := &presence{Presence: state}
	p.owner.Age = tree.Age{Priority: t.Priority, ID: tree.ID{Root: t.Root, Serial: t.Serial}}
	p.owner.Private, p.owner.Votes = t.DryRun, p.Votes
	l.presences[p.owner.ID], p.arrival = p, l.arrivals.PushBack(p)
	for _, name := range p.Peers {
		l.streams[name].Interest++
	}
	quota := &l.quota
	if !p.isRoot() {
		quota = &l.streams[t.Root].quota
	}
	p.account = quota.Open(hold.Payer{Ledger: p.Payer, Member: t.Signers[0]})
	p.account.Charge(hold.Bytes, presenceBytes+int(p.BytesKept))
	switch {
	case p.isRoot():
		l.undecided++
		l.bySubmitter[t.Signers[0]]++
		if !t.DryRun {
			p.key = idKey(t.Signers[0], t.Id)
			l.running[p.key] = p
		}
	case !t.DryRun:
		p.owner.Account = p.account
	}
	return p
}

// presenceBytes is about what a presence takes in memory when it has nothing else.
const presenceBytes = 384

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
func (l *Ledger) need(p *presence, other *peer) {
	if !slices.Contains(p.Peers, other.Peer()) {
		if p.Peers == nil {
			p.Peers = make([]string, 0, 4)
		}
		p.Peers = append(p.Peers, other.Peer())
		other.Interest++
	}
}

// halt stops a tree's segments. Its holds stay.
func (l *Ledger) halt(p *presence) {
	for _, s := range p.segments {
		if p.charge(-int(s.BytesKept)); s.job != nil {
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
	l.holds.Release(&p.owner, counted)
	for _, e := range p.Events {
		if e.Votes < counted {
			event := &wire.Event{Root: t.Root, Signers: t.Signers, Id: t.Id, Contract: e.Contract, Name: e.Name, Data: e.Data}
			l.emit(&wire.Leaf{Statement: &wire.Leaf_Event{Event: event}})
		}
	}
	p.account.Charge(hold.Bytes, -presenceBytes-int(p.BytesKept))
	p.account.Close()
	delete(l.presences, p.owner.ID)
	l.arrivals.Remove(p.arrival)
	p.arrival = nil
	for _, name := range p.Peers {
		l.streams[name].Interest--
	}
	if p.isRoot() {
		l.undecided--
		l.bySubmitter[t.Signers[0]]--
		delete(l.running, p.key)
	}
}

// eachPresence visits the presences in the order in which they began. A visit may end any of them.
func (l *Ledger) eachPresence(wanted func(*presence) bool, visit func(*presence)) {
	var chosen []*presence
	for e := l.arrivals.Front(); e != nil; e = e.Next() {
		if p := e.Value.(*presence); wanted(p) {
			chosen = append(chosen, p)
		}
	}
	for _, p := range chosen {
		if p.arrival != nil {
			visit(p)
		}
	}
}

func every(*presence) bool { return true }
