package ledger

import (
	"strings"

	"harbourline.example/calltree/internal/ledger/hold"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// changeLogLeaf stands for every part of a change log in a Result, as postingLeaf does for postings.
var changeLogLeaf = &wire.Leaf{Statement: &wire.Leaf_ChangeLog{}}

// logDeal begins a tree's entry in the change log, just before its writes are applied. A commit from another ledger is in the
// batch that is being consumed. One that a settlement has decided counts as in the first, so that no mirror waits for it.
func (l *books) logDeal(p *presence) {
	if !p.isRoot() {
		l.changes.Deal(p.Tree, nil, max(p.forest.root.consuming, 1))
		return
	}
	l.changes.Deal(p.Tree, p.Attempt.Args, 0)
	for _, other := range p.peers {
		l.changes.Ledger(other.Peer())
	}
}

// lightRecordBytes is how large an old value the charge for an operation covers.
const lightRecordBytes = 256

func (l *books) logWrite(key string, before, after hold.Value, logHead bool) {
	if !l.changes.Full() {
		if before.IsShed() {
			before = l.store.Get(key)
		}
		if len(before) > lightRecordBytes && l.has(rule.ChangeLogs) {
			l.meter.spent += len(before) / bytesPerStep
		}
	}
	l.changes.Write(key, before, after, logHead)
}

// emitChangeLog comes once the block's batches are sealed. A ledger of format 6 gathers its log and drops it, so that the block
// which switches, and whose header has the new format, has one too.
func (l *books) emitChangeLog() {
	l.logRights()
	for _, p := range l.peers {
		if p.Used() || p.Received > 0 || p.Expelled {
			l.changes.Stream(&wire.StreamCount{
				Ledger: p.Peer(), Sent: p.Sent, Received: p.Received, Commits: p.lastCommits, Expelled: p.Expelled,
				Levelling: p.Restart != nil || p.holdsFencedCommit(),
			})
		}
		p.lastCommits = 0
	}
	for _, part := range l.changes.Close() {
		if l.has(rule.ChangeLogs) {
			l.leaves = append(l.leaves, Leaf{Leaf: changeLogLeaf, Bytes: part})
		}
	}
}

// holdsFencedCommit reports whether a settlement has yet to apply a commit, whose batch may count as received.
func (p *peer) holdsFencedCommit() (found bool) {
	if p.trees.fences > 0 {
		p.trees.each(func(tree *presence) { found = found || tree.Fenced && tree.CommitHeld })
	}
	return found
}

// Reader puts the ledger's own questions about who may read to the contracts and members of a view. It needs no store, and may
// run beside the ledger, on one goroutine.
type Reader struct {
	rules  *catalogue
	member string
}

// Reader returns one that asks for a member. It reports false if a later block has replaced one of the view's contracts.
func (v *View) Reader(member string) (Reader, bool) {
	programs := v.sources.programs.Load()
	if programs == nil {
		return Reader{}, false
	}
	return Reader{&catalogue{losses: &losses{&state{shared: &shared{
		version: v.Format, members: v.Members, charter: &ledgerpb.Charter{Contracts: v.sources.of, Cut: v.Cut}, programs: *programs,
	}}}}, member}, true
}

// MayRead asks the read rule about a key that has some value. It has not judged if it fails, or if its contract is stopped.
func (r Reader) MayRead(key string, value func() hold.Value) (allowed, judged bool) {
	return r.verdict(key, r.rules.askAbout(r.member, key, value))
}

// MaySeeStatement is MayRead for the statement rule.
func (r Reader) MaySeeStatement(key string) (allowed, judged bool) {
	return r.verdict(key, r.rules.maySeeStatement(r.member, key))
}

func (r Reader) verdict(key string, p permission) (allowed, judged bool) {
	name, _, _ := strings.Cut(key, "/")
	return p.allowed, p.allowed || p.failure == "" && !r.rules.isStopped(name)
}

// Steps is the work that the rules have done so far.
func (r Reader) Steps() int { return r.rules.meter.spent }
