package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/pool"
)

// The engine replaces a leader that makes no blocks. A leader that does make them can fail in four more ways.
//
// It can propose a forgery, and one is enough, since an honest leader proposes only what it has checked.
//
// It can pad its blocks with old inputs, of which an honest leader lets only a few through (repeats.go).
//
// It can leave something out. Requests, other ledgers' batches, the time and the inputs of a rotation are all owed a
// block, and the one rule for them is that none may wait both too long and for too many blocks. Both must pass, so that
// neither slow links nor fast blocks look like censorship.
//
// It can waste time, which runs up a debt (debt.go). Every allowance follows from what this validator has measured itself, so
// machines that are all equally starved find no fault with each other. Two delays may befall an honest leader, but a liar can
// also bring them about: a large input that is old, and a certificate that nobody can make. Only trying another leader tells
// which it was. So those run up a second debt, with a larger allowance.
const (
	overduePatiences = 5
	overdueBlocks    = 8
	// Late certificates are no excuse for an input that so many blocks have left out.
	inexcusableBlocks = 8 * overdueBlocks

	// settledBlocks is more than a leader has under way, so after that many the blocks are the present leader's own.
	settledBlocks = 6
	// An honest leader proposes as soon as the first input ends a lull, so that block seldom has inputs from a crowd. A
	// lull past longestLull is an idle ledger, or else a leader that leaves things out.
	crowd       = 3
	longestLull = time.Second
)

// The reasons for a complaint, as they read in a log.
const (
	forging     = "it has proposed a forgery"
	censoring   = "it keeps leaving something out"
	dawdling    = "it keeps inputs waiting"
	replaying   = "it fills blocks with old inputs"
	withholding = "it withholds certificates"
	resigning   = "it is much slower than its followers"
	uncertified = "its blocks keep waiting for their certificates"
	plodding    = "it keeps taking long over old inputs"
	cutOff      = "it cannot reach a ledger that its followers reach"
	resigned    = "it has resigned"
	unlinked    = "its link has broken"
	replaced    = "its seat has gone to a newcomer"
)

type judge struct {
	// executedAt is when the last block was executed, and fedAt the last with fresh inputs.
	executedAt, fedAt time.Time
	// lag is how long after a quorum this validator has lately executed blocks, and lastLag how long for the last that was
	// certified. A certificate counts only once it is checked, or a leader could make its followers blame themselves.
	lag, lastLag time.Duration
	catchingUp   bool
	complainedAt time.Time
	// uncertifiedAt is when a certificate was last long overdue.
	uncertifiedAt time.Time

	// views has the ledger as it was before each of the last few blocks, by height.
	views [settledBlocks]*ledger.View

	// leader is that of the last block.
	leader        int
	debt, excused debt
	// resigned says that this validator is giving up its present term, and resignedAt is when it last said so.
	resigned     bool
	resignedAt   time.Time
	resignations resignations
	// A change of leader forgets these. Of the blocks, own were proposed by this validator, and the first few, the backlog,
	// were final already when it began to execute them.
	blocks, own, backlog int
	// warned is the delay that the leader's warnings have excused, since its last large input.
	warned time.Duration
	// The term began at a height. By the ledger's time, its padded blocks will be forgiven at forgivenMs.
	began      uint64
	forgivenMs int64
}

// remember takes the ledger as it was before a block, and returns it as it was settledBlocks earlier, or as early as is known.
func (j *judge) remember(before *ledger.View) (settled *ledger.View) {
	if j.views[0] == nil {
		j.views = [settledBlocks]*ledger.View(slices.Repeat([]*ledger.View{before}, settledBlocks))
	}
	place := &j.views[before.Height%settledBlocks]
	settled, *place = *place, before
	return settled
}

// past reports whether the present leader has had more than so many blocks.
func (j *judge) past(blocks int) bool { return j.blocks-j.backlog > blocks }

func (j *judge) newTerm(height uint64) {
	j.debt.endTerm()
	if j.excused.owed == 0 && j.own == 0 && j.past(inexcusableBlocks) { // The delays were an earlier leader's, then.
		j.excused.doublings = 0
	}
	j.excused.endTerm()
	j.fedAt, j.complainedAt, j.blocks, j.own, j.backlog, j.warned, j.resigned = time.Time{}, time.Time{}, 0, 0, 0, 0, false
	j.began, j.forgivenMs = height, 0
}

// inputs is what a block brought.
type inputs struct {
	// fresh counts the calls that started a tree, the batches that came next in their streams, the decrees that took their
	// numbers, and the new queries. stale counts the rest, of which staleBatches are batches.
	fresh, stale, staleBatches int
	// staleBytes is the size of the stale calls and queries, and of the batches that an earlier block had. It is part of bytes.
	staleBytes, bytes int
	// parties counts the submitters and the other ledgers, but no further than matters.
	parties int
	// deferred counts the stale batches that had to be delivered again, because the ledger had left some for later.
	deferred int
}

// countInputs is given the ledger as it was before the block, and before any that may have been under way with it.
func countInputs(b Block, before, settled *ledger.View) (in inputs) {
	if b.Result.Skipped {
		return in
	}
	offered, taken := len(b.Decoded.Calls)+len(b.Decoded.Decrees), b.Result.Started+int(b.Result.View.Enacted-before.Enacted)
	for _, delivery := range b.Decoded.Deliveries {
		in.staleBatches += len(delivery.GetBatches())
	}
	offered += in.staleBatches
	for name, peer := range before.Peers {
		after := b.Result.View.Peers[name]
		if batches := after.Received - peer.Received; batches > 0 {
			taken, in.staleBatches = taken+int(batches), in.staleBatches-int(batches)
			in.parties++
		}
	}
	in.fresh, in.stale = taken+len(b.Decoded.Queries), offered-taken
	if in.staleBytes, in.bytes = b.Result.RepeatedBytes, len(b.Payload); in.staleBatches > 0 {
		in.weighStaleBatches(b, before, settled)
	}
	submitters := make([]string, 0, crowd)
	for _, call := range b.Decoded.Calls {
		if len(submitters) < crowd && !slices.Contains(submitters, call.Signers[0]) {
			submitters = append(submitters, call.Signers[0])
		}
	}
	in.parties += min(len(submitters), b.Result.Started) // Anyone can send others' old calls again.
	return in
}

// lull is the longest that an honest leader leaves between two blocks while it has inputs.
func (m *Machine) lull() time.Duration {
	return leastPatience/4 + 2*(m.Stretch()+m.pace.trip+m.pace.effort)
}

// Lag returns how long after the others this validator executes blocks, if that is too long, and otherwise zero.
func (m *Machine) Lag() time.Duration {
	if m.judge.lag < leastPatience+3*m.Stretch() {
		return 0
	}
	return m.judge.lag
}

// review judges a block's leader.
func (m *Machine) review(b Block, in inputs) {
	j, lag := &m.judge, m.judge.lastLag
	if !m.caughtUp {
		return
	}
	// A validator that has fallen far behind fetches certificates late, so they do not show when the others were done.
	if j.catchingUp = b.Behind >= Window/2 || j.catchingUp && b.Behind > 1; j.catchingUp {
		lag = longestLull
	}
	// A block's ordering begins when it is seen, or when the block before it has been executed.
	lull, slow := b.Began.Sub(j.fedAt), min(b.Began.Sub(b.Seen), b.Began.Sub(j.executedAt))-b.Effort-m.lull()
	j.executedAt = m.now
	if j.lag += (min(lag, longestLull) - j.lag) / 8; in.fresh > 0 {
		j.fedAt = m.now
	}
	if m.leader == 0 && 0 < j.leader && j.leader < m.view.Validators.Seats()-1 {
		// The first seat has been given the lead back. A liar there would otherwise be allowed more waste each time.
		j.debt.doublings = 0
	}
	j.leader = m.leader
	if j.blocks++; slices.ContainsFunc(m.proposer.proposals, func(p proposal) bool { return bytes.Equal(p.payload, b.Payload) }) {
		j.own++
	}
	if j.blocks <= settledBlocks && b.Behind > 0 {
		// The last leader may have kept any number of blocks from it. Later arrears do not count, or this one could do the same.
		j.backlog = j.blocks + int(b.Behind)
	}
	if in.padded() && j.past(0) {
		j.forgivenMs = max(j.forgivenMs, m.view.TimeMs) + forgivePaddedMs
	}
	if in.parties >= crowd && lull <= longestLull {
		slow = max(slow, lull-m.lull())
	}
	switch {
	case m.inheritsLead(b):
		// Other ledgers link to a newcomer only once they have heard of it, so its streams would all take the slow path.
		m.complain(replaced)
	case m.leads() && j.own <= settledBlocks/2:
		// Its predecessor may have kept any number of blocks from it, and lag is that of a block or two ago.
	case m.leads():
		others := max(m.now.Sub(b.Seen)-lag, 0)
		m.charge(lag-leastPatience/4-m.Stretch()-others, resigning)
	case m.isForged(b.Decoded) && j.past(settledBlocks):
		m.complain(forging)
	case in.padded() && j.forgivenMs > m.view.TimeMs+mostPadded*forgivePaddedMs:
		m.complain(replaying)
	case lag > 0:
		// The others were served sooner, so the delay was this validator's own.
	default:
		m.charge(slow, dawdling)
		allowed := 2 * (m.Stretch() - m.usualStretch())
		j.warned += max(min(slow+allowed, allowed), 0)
	}
}

// inheritsLead reports whether a block hands the leader's seat to a newcomer. A term's first blocks may be the last leader's, and
// others may have executed them before the election. Then the newcomer alone decides, or else only some would complain, and
// liars could join those at any time.
func (m *Machine) inheritsLead(b Block) bool {
	return b.Result.Header.GetNext() != nil && m.view.Previous.Seats() == m.view.Validators.Seats() &&
		keyOf(m.view.Previous, m.leader) != keyOf(m.view.Validators, m.leader) && (m.leads() || m.judge.past(1))
}

// isForged reports whether a block has something that no honest leader would have proposed. A decree may have been approved
// just before a handover.
func (m *Machine) isForged(block *ledger.Block) bool {
	return block.Forged || block.Format > m.view.Format || slices.ContainsFunc(block.Decrees, func(decree *request.Decree) bool {
		return !m.view.Answers(decree) && !decree.Approved(m.view.Previous)
	})
}

// charge adds waste to the leader's debt, and complains if that is more than is allowed.
func (m *Machine) charge(waste time.Duration, fault string) {
	j := &m.judge
	if m.now.Sub(j.uncertifiedAt) < m.patience() {
		waste = 0
	}
	if j.debt.charge(m.now, waste) {
		m.complain(fault)
	}
}

// chargeExcused is for a delay that need not be the leader's doing.
func (m *Machine) chargeExcused(delay time.Duration, fault string) {
	if m.caughtUp && !m.leads() && m.judge.past(settledBlocks) && m.judge.excused.charge(m.now, delay) {
		m.complain(fault)
	}
}

// reviewRound counts the wait for a certificate that was overdue. A leader and its accomplices can bring that about by keeping
// their shares back, and the block from f followers, who are too few to depose it.
func (m *Machine) reviewRound(r *round) {
	var delay time.Duration
	if r.asked && m.judge.lastLag == 0 && m.hasSeatsToSpare() {
		delay = m.now.Sub(r.at)
	}
	m.chargeExcused(delay, uncertified)
}

// hasSeatsToSpare reports whether fewer than f seats are down. Otherwise all the rest have voted for every final block, so a late
// share is its sender's own fault.
func (m *Machine) hasSeatsToSpare() bool {
	down := slices.DeleteFunc(m.otherSeats(), func(seat mesh.Key) bool { return m.Speaks(seat[:]) > 0 })
	return len(down) < m.view.Validators.Faulty()
}

// Lost reports that the link to a validator of this ledger has broken. That shows a crashed leader at once.
func (m *Machine) Lost(now time.Time, peer mesh.Key) {
	if m.now = now; m.caughtUp && m.isLeader(peer) {
		m.complain(unlinked)
	}
}

func (m *Machine) complain(fault string) {
	if m.view.OnlyObserves(m.Self[:]) {
		return
	}
	if m.out.Complain, m.out.Distrust = true, m.out.Distrust || fault == forging; m.leads() {
		m.resign()
	}
	if m.now.Sub(m.judge.complainedAt) >= longestLull {
		m.judge.complainedAt = m.now
		m.Log.Warn("asking for another leader", "leader", m.leader, "because", fault)
	}
}

// owed yields the wait of everything that a follower holds for a block.
func (m *Machine) owed(yield func(*pool.Wait) bool) {
	waits := []*pool.Wait{&m.clock.wait, &m.rotation.wait}
	for _, p := range m.peers {
		waits = append(waits, m.awaitStream(&p.in))
	}
	for _, wait := range m.pool.Oldest {
		waits = append(waits, wait)
	}
	for _, wait := range waits {
		if !wait.Since.IsZero() && !yield(wait) {
			return
		}
	}
}

// watchOwed has a follower's engine expect a block while one is owed, and complains if the oldest input is overdue.
func (m *Machine) watchOwed() {
	if m.leads() {
		return
	}
	m.spread()
	// A leader proposes only a few blocks ahead of the certificates, so a wait begins again when they have stayed away, as they
	// may after a restart. A leader with an accomplice can keep them away, so that excuse has a limit.
	if waiting := m.certifier.executed; len(waiting) > 0 && m.due(waiting[0].at.Add(2*m.patience()+m.queueing())) {
		m.judge.uncertifiedAt = m.now
	}
	var oldest *pool.Wait
	expected := m.expectsBlock()
	for wait := range m.owed {
		expected = expected || wait != &m.clock.wait
		if oldest == nil || wait.Since.Before(oldest.Since) {
			oldest = wait
		}
	}
	if expected {
		m.wake()
	}
	if oldest == nil || m.view.Height < oldest.Height+overdueBlocks || !m.caughtUp || m.Lag() > 0 {
		return
	}
	since := oldest.Since
	if m.view.Height < oldest.Height+inexcusableBlocks {
		since = later(since, m.judge.uncertifiedAt)
	}
	if m.due(since.Add(overduePatiences * m.patience())) {
		m.complain(censoring)
	}
}

func (m *Machine) beginWait() pool.Wait { return pool.Wait{Since: m.now, Height: m.view.Height} }
