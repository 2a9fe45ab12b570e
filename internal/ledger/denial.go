package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A root presumes that a tree which it does not have has aborted. After a cut it cannot: a lost block may have committed the
// tree, and may have registered, or let back, the only participant that was told.
//
// So a tree that has voted before its root's cut aborts only once every ledger that may have taken part has denied the commit.
// The holder says who those are, since it has lost nothing: the founders and the tree's latecomers. The root says whether it has
// heard them all since its cut. Each has fenced the old validators by then, and has sent the proof of every commit that some
// participant may still hold. Unlike records, those never expire.
//
// Expelling a ledger does not stand for its denial, unless the root had done so when the tree began and the holder has too. The
// tree says so itself, since the root may have lost that ledger's return. If another never answers, a settlement ends the tree.
//
// Having the root choose whom to hear would be simpler, but it would choose from the state that it has gone back to.

// predatesCut reports whether a block that a foreign root has lost may have committed a tree.
func (l *losses) predatesCut(p *presence) bool {
	return p.RootCuts < p.forest.root.Cuts && l.has(rule.CommitsDenied) && p.mayHaveCommitted()
}

// awaitsDenial is predatesCut for a root that can say whom it has heard.
func (l *losses) awaitsDenial(p *presence) bool {
	return l.predatesCut(p) && p.forest.root.has(rule.CommitsDenied)
}

func (l *trees) onAbort(root *peer, serial uint64) {
	if p := root.trees.bySerial.Get(serial); p != nil && l.awaitsDenial(p) {
		l.askNow(p)
		return
	}
	l.onDecision(root, serial, 0, nil)
}

// askNow has a holder ask its root for the decision without waiting for the usual time.
func (l *trees) askNow(p *presence) {
	p.AskAtMs = l.clock.ActiveMs
	l.setAlarm(p)
}

func (l *peering) sayDoubt(root *peer, p *presence) {
	ledgers := slices.Clone(p.Tree.Latecomers)
	for _, founder := range l.config.Genesis.Ledgers {
		ledgers = append(ledgers, founder.Validators.Ledger)
	}
	ledgers = slices.DeleteFunc(ledgers, func(name string) bool { return name == l.name || name == root.Peer() })
	doubt := p.doubt()
	for _, name := range ledgers {
		if l.disowns(name) && slices.Contains(p.Tree.Expelled, name) {
			doubt.Expelled = append(doubt.Expelled, name)
		} else {
			doubt.Ledgers = append(doubt.Ledgers, name)
		}
	}
	l.sayOfCut(root, &ledgerpb.Levelling{Doubt: doubt})
}

// shutOut names the ledgers that can have no part in a tree which begins here now.
func (l *losses) shutOut() (names []string) {
	for _, other := range l.peers {
		if other.Expelled && l.has(rule.TreesNameExpelled) && len(names) < limits.Latecomers {
			names = append(names, other.Peer())
		}
	}
	return names
}

func (p *presence) doubt() *ledgerpb.Doubt {
	return &ledgerpb.Doubt{Tree: commitOf(p.Tree), StartedMs: p.Tree.StartedMs, KeptByCut: p.KeptByCut}
}

// disowns reports whether this ledger's own operators have expelled another.
func (l *losses) disowns(name string) bool {
	if other := l.streams[name]; other != nil {
		return other.Expelled && !slices.ContainsFunc(l.charter.Cut.GetAdopted(), isExpulsionOf(name))
	}
	return slices.Contains(l.charter.Barred, name)
}

// staysInDoubt reports whether an answer that proves no commit falls short of a denial.
func (v peerLosses) staysInDoubt(p *presence, answer *ledgerpb.Followed) bool {
	unproved := slices.ContainsFunc(answer.Proofs, func(proof []byte) bool { return len(proof) == 0 })
	if !v.l.awaitsDenial(p) {
		stays := unproved && v.l.predatesCut(p) && !p.KeptByCut
		if stays { // The proof may be too long for format 5, so the root must switch.
			v.Unheard = []string{v.Peer()}
		}
		return stays
	}
	if len(answer.Unheard) > 0 {
		v.Unheard = soundNames(answer.Unheard)
	}
	return !answer.AllHeard || unproved && !p.provable()
}

// soundNames keeps of some ledgers' names what a sound peer could have sent.
func soundNames(names []string) []string {
	names = slices.DeleteFunc(names, func(name string) bool { return !request.ValidName(name) })
	return slices.Clone(names[:min(len(names), limits.Latecomers)])
}

// answerDoubt says nothing until the holder has been sent all the records that it lacks. It asks again.
func (v levelling) answerDoubt(doubt *ledgerpb.Doubt) {
	l, tree := v.l, doubt.Tree
	if tree == nil || len(v.sound([]*ledgerpb.Commit{tree})) == 0 || l.charter.Cuts == 0 || l.closed() ||
		v.Restart != nil && v.Restart.DoneIn == 0 || l.rooted.bySerial.Get(tree.Serial) != nil || l.withholds(v.peer) {
		return
	}
	used := l.lookUp(tree.Signers[0], tree.Id)
	if doubt.KeptByCut && used != nil && slices.Contains(used.outcome.DroppedBy, v.Peer()) {
		// Its parties have been told to put it right. With no proof, the holder names it as split too.
		v.say(&ledgerpb.Levelling{Followed: &ledgerpb.Followed{Serial: tree.Serial, Proofs: [][]byte{nil}, AllHeard: true}})
		return
	}
	answer, shown := &ledgerpb.Followed{Serial: tree.Serial}, l.shownCommits(tree.Serial)
	for _, commit := range shown {
		answer.Proofs = append(answer.Proofs, commit.Proof)
		// If its record has expired, only the holder knows the id.
		if commit.Id == "" && !v.Expelled && l.lacks(tree) && v.believesID(tree, commit.by) {
			tree.Proof = commit.Proof
			l.levellingWith(l.streams[commit.by]).nameLostAtRoot(tree)
		}
	}
	slices.SortFunc(answer.Proofs, slices.Compare)
	answer.Proofs = slices.CompactFunc(answer.Proofs, slices.Equal)
	expelled := slices.DeleteFunc(doubt.Expelled, func(name string) bool { return l.didWithout(name, doubt.StartedMs) })
	answer.Unheard = slices.DeleteFunc(append(doubt.Ledgers, expelled...), func(name string) bool {
		other := l.streams[name]
		return other != nil && (other.isStranger() || l.lossesWith(other).hasShownAll(doubt, shown))
	})
	for _, other := range l.peers {
		if slices.Contains(answer.Unheard, other.Peer()) {
			l.levellingWith(other).inquire(doubt)
		}
	}
	for _, other := range l.peers { // The holder may have expelled one that this ledger is about to hear.
		awaited := !other.Expelled && !other.isStranger() && !l.lossesWith(other).heard()
		if awaited && !slices.Contains(answer.Unheard, other.Peer()) {
			answer.Unheard = append(answer.Unheard, other.Peer())
		}
	}
	v.l.certify(v.peer, answer, shown)
	answer.AllHeard, answer.Unheard = len(answer.Unheard) == 0, soundNames(answer.Unheard)
	v.say(&ledgerpb.Levelling{Followed: answer})
}

// heard reports whether the peer has sent all that it has since this ledger's latest cut.
func (v peerLosses) heard() bool {
	return !v.Outdated(v.l.charter.Cuts) && (!v.Restart.GetOwnCut() || v.Restart.HeardAll)
}

// hasShownAll reports whether the peer would have shown the proof, had it committed the tree. One in format 5 has none for a
// commit that every participant has applied. A holder that may have applied it in lost blocks therefore does without,
// and names the deal as split.
func (v peerLosses) hasShownAll(doubt *ledgerpb.Doubt, shown []shownCommit) bool {
	if !v.heard() || v.Done.GetSentUnfinished() && v.Done.ForgotMs < doubt.StartedMs {
		return v.heard()
	}
	if v.l.store.Get(v.testifiedKey(doubt.Tree.Serial)) != nil {
		return true
	}
	unlisted := func(u *wire.Unlisted) bool {
		return u.Peer == v.Peer() && doubt.StartedMs <= u.UntilMs-u.GraceMs+limits.ClockLeadMs
	}
	unproved := func(commit shownCommit) bool { return commit.by == v.Peer() && len(commit.Proof) == 0 }
	return !slices.ContainsFunc(v.l.charter.Cut.Unlisted, unlisted) && (doubt.KeptByCut || !slices.ContainsFunc(shown, unproved))
}

// unfinished returns, in order, the serials of the commits that a peer which has been cut has yet to be shown.
func (v peerLosses) unfinished() []uint64 {
	r := v.Restart
	if !r.Theirs.OwnCut {
		return nil
	}
	sent := func(serial uint64) bool { return r.LastUnfinished != nil && serial <= *r.LastUnfinished }
	serials := slices.Collect(v.fates.applied.Keys())
	for _, settled := range v.fates.Settled {
		if len(settled.Proof) > 0 {
			serials = append(serials, settled.Serial)
		}
	}
	slices.Sort(serials)
	return slices.DeleteFunc(serials, sent)
}

// nextUnfinished returns a step with the first few of those, or nil if there are none.
func (v peerLosses) nextUnfinished(serials []uint64) (_ *ledgerpb.Levelling, rest []uint64) {
	if len(serials) == 0 {
		return nil, nil
	}
	record := new(ledgerpb.Record)
	for size := 0; len(serials) > 0 && size < limits.RecordBytes; serials = serials[1:] {
		commit := &ledgerpb.Commit{Serial: serials[0], Proof: v.fates.proofOf(serials[0])}
		record.Commits, size = append(record.Commits, commit), size+commit.SizeVT()
		v.Restart.LastUnfinished = &commit.Serial
	}
	return &ledgerpb.Levelling{Unfinished: record}, serials
}

// takeUnfinished keeps the proofs for those who will ask. Some may be of commits that the cut has kept.
func (v peerLosses) takeUnfinished(record *ledgerpb.Record) {
	for _, commit := range record.Commits {
		if key := lostKey(commit.Serial) + v.Peer(); len(commit.Proof) <= limits.ProofBytes {
			shown := decodeStored(v.l.store.Get(key), &ledgerpb.Commit{})
			shown.Serial, shown.Proof = commit.Serial, commit.Proof
			v.l.store.Set(key, encode(shown))
		}
	}
}

// inspectDoubts says what a peer's cut has left in doubt.
func (l *cuts) inspectDoubts(root *peer) (trees uint32, unheard []string) {
	if root.Cuts > 0 {
		root.trees.each(func(p *presence) {
			if l.predatesCut(p) {
				trees, unheard = trees+1, root.Unheard
			}
		})
	}
	return trees, unheard
}
