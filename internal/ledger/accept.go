package ledger

import (
	"slices"
	"sync/atomic"

	"harbourline.example/calltree/internal/ledger/hold"
)

// stands reports whether an input, if it were taken now, would do just what its trial did. If not, the trial is undone.
func (l *waves) stands(t *trial) bool {
	if t == nil {
		return false
	}
	l.trialCounts.Tried++
	if t.open && l.isAsRead(t) && l.hasRoomFor(t) && l.hasTimeFor(t) {
		l.trialCounts.Accepted++
		l.gained += inputSteps + t.steps
		return true
	}
	if t.open {
		t.undo()
	}
	l.store.known = nil
	l.gained -= inputSteps + t.steps
	l.wasted += max(t.steps-lightSteps, 0)
	return false
}

func (l *waves) isAsRead(t *trial) bool {
	p := t.tree
	if t.fresh && (p.forest.bySerial.Get(p.Tree.Serial) != nil || p.isRoot() && l.running.Get(p.key) != nil) {
		return false
	}
	return (!t.settles || len(l.ready) == 0 && l.holds.IsQuiet()) && l.store.confirm(t.reads)
}

func (l *waves) hasRoomFor(t *trial) bool {
	p, quota, bytes := t.tree, &t.tree.forest.quota, t.mostKept-t.kept
	if t.fresh {
		bytes += presenceBytes
	}
	switch {
	case t.mostKept > 0 && (!quota.HasRoom(hold.Bytes, bytes, l.holds.Caps) || !l.shareOrPoolHas(p.forest, bytes)),
		slices.ContainsFunc(p.peers, t.mayCrowd):
		return false
	case p.isRoot():
		return (!t.fresh || !l.lacksPlace(p.Tree.Signers[0], 1)) && l.holds.Admits(&p.owner, nil, t.claims)
	}
	return len(t.claims) == 0 || l.holds.Admits(&p.owner, quota, t.claims)
}

// mayCrowd reports whether a stream may get far enough for any rule to heed that.
func (t *trial) mayCrowd(to *peer) bool { return to != nil && to.Backlog()+t.sentBytes > to.Window/2 }

// hasTimeFor reports whether the meter would let each of a trial's jobs run at once, and to its end.
func (l *waves) hasTimeFor(t *trial) bool {
	ln, m, steps := t.lane, &l.meter, t.steps
	for i := range t.claims {
		steps += t.claims[i].MostWork()
	}
	switch {
	case ln == nil:
		return true
	case t.queues:
		return !l.prompt(ln) && !l.queueFull(ln)
	case steps > m.budget:
		return false
	case t.job != nil:
		return ln.OutlastedMs == t.outlastedMs
	case t.prompts == 1:
		return l.prompt(ln) && t.stepsBefore < l.promptSteps()
	}
	steps += jobSteps * t.prompts
	return l.prompt(ln) && steps < l.promptSteps() && ln.Served+int64(steps) <= int64(m.budget) && !t.mayCrowd(l.streams[ln.Source])
}

// accept carries out the notes of a trial that stands.
func (l *waves) accept(t *trial) {
	p := t.tree
	t.open, p.trial = false, atomic.Pointer[trial]{} // Store would wait until this core owned the memory.
	if !t.fresh {
		p.account.Charge(hold.Bytes, int(p.BytesKept)-t.kept)
	}
	for _, other := range p.peers[t.peers:] {
		other.Interest++
	}
	if p.touched && !t.touched {
		l.touched = append(l.touched, p)
	}
	l.random.turnTo(t.draws)
	var done note
	for _, n := range t.notes {
		l.meter.spent += int(n.steps - done.steps)
		l.leaves = append(l.leaves, t.leaves[done.leaves:n.leaves]...)
		for i := done.claims; i < n.claims; i++ {
			claim := &t.claims[i]
			claim.Grant(l.holds, &p.owner)
			if claim.Reserves() {
				l.noteRoom(&p.owner, claim.Key, claim.Amount)
			}
		}
		n.do(l.strand)
		done = n
	}
	if l.holds.IsQuiet() { // What the tree has released is still in the processor's cache.
		l.holds.Recycle()
	}
	l.store.known = nil
}
