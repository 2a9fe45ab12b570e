package blockpath

import (
	"bytes"
	"slices"
	"time"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/order"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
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
// machines that are all equally starved find no fault with each other. Some delays may befall an honest leader, but a liar can
// also bring them about. No rule tells the two apart, and trying another leader does. So no excuse lasts for ever.
const (
	overduePatiences = 5
	overdueBlocks    = 8
	// Late certificates are no excuse for an input that so many blocks have left out.
	inexcusableBlocks = 8 * overdueBlocks

	// settledBlocks is more than a leader has under way, so after that many the blocks are the present leader's own. A distant
	// one has up to two round trips' more.
	settledBlocks = 6
	settledAfar   = settledBlocks + 2*order.BlocksPerTrip
	// testedBlocks are enough to show whether a leader wastes time.
	testedBlocks = 32
	// An honest leader proposes as soon as the first input ends a lull, so that block seldom has inputs from a crowd. A
	// lull past longestLull is an idle ledger, or else a leader that leaves things out.
	crowd       = 3
	longestLull = time.Second
)

// excuse says how well a delay is explained.
type excuse int

const (
	noExcuse   excuse = iota
	poorExcuse        // nobody could make the certificate, or the block had a large input that was old
	goodExcuse        // the block had a large input that was new
	excuses
)

func newDebts() [excuses]debt {
	return [excuses]debt{
		noExcuse: {least: 400 * time.Millisecond}, poorExcuse: {least: 2 * time.Second}, goodExcuse: {least: 30 * time.Second},
	}
}

// The reasons for a complaint, as they read in a log.
const (
	forging     = "it has proposed a forgery"
	censoring   = "it keeps leaving something out"
	dawdling    = "it keeps inputs waiting"
	replaying   = "it fills blocks with old inputs"
	withholding = "it withholds certificates"
	uncertified = "its blocks keep waiting for their certificates"
	plodding    = "it keeps taking long over large inputs"
	resigning   = "it is much slower than its followers"
	cutOff      = "it cannot reach a ledger that its followers reach"
	resigned    = "it has resigned"
	unlinked    = "its link has broken"
	replaced    = "its seat has gone to a newcomer"
)

// tenure is what the judge has counted that lower parts need too.
type tenure struct {
	// executedAt is when the last block was executed since this validator caught up.
	executedAt time.Time
	// Of the present leader's blocks the first few, the backlog, were final already when this validator began to execute them.
	blocks, backlog int
}

// past reports whether the present leader has had more than so many blocks.
func (t *tenure) past(blocks int) bool { return t.blocks-t.backlog > blocks }

type judge struct {
	*core
	intake    *intake
	proposer  *proposer
	links     *links
	clock     *clock
	rotation  *rotation
	certifier *certifier
	carrier   *carrier

	*tenure

	// fedAt is when the last block with fresh inputs was executed.
	fedAt time.Time
	// lag is how long after a quorum this validator has lately executed blocks, and lastLag how long for the last that was
	// certified. A certificate counts only once it is checked, or a leader could make its followers blame themselves.
	lag, lastLag time.Duration
	trailing     bool
	complainedAt time.Time
	// uncertifiedAt is when a certificate was last long overdue.
	uncertifiedAt time.Time
	// heardAt is when each seat last sent shares, or answered a question about them.
	heardAt [limits.MostSeats]time.Time
	// returnedAt is when this validator last kept up again after an absence, in which the leader could not have had its inputs.
	returnedAt time.Time

	// views has the ledger as it was before each of the last few blocks, by height.
	views [settledAfar]*ledger.View

	debts [excuses]debt
	// resigned says that this validator is giving up its present term, and resignedAt is when it last said so.
	resigned     bool
	resignedAt   time.Time
	resignations resignations
	// own counts the blocks of this term that this validator has proposed.
	own int
	// The term began at a height. By the ledger's time, its padded blocks will be forgiven at forgivenMs.
	began      uint64
	forgivenMs int64
}

// remember takes the ledger as it was before a block, and returns it as it was settledBlocks earlier, or as early as is known.
func (j *judge) remember(before *ledger.View) (settled *ledger.View) {
	if j.views[0] == nil {
		j.views = [settledAfar]*ledger.View(slices.Repeat([]*ledger.View{before}, settledAfar))
	}
	settled = j.views[(before.Height+uint64(settledAfar-j.pace.settled()))%settledAfar]
	j.views[before.Height%settledAfar] = before
	return settled
}

func (j *judge) newTerm(height uint64) {
	for with := range j.debts {
		j.debts[with].endTerm(j.past(testedBlocks) && j.own == 0)
	}
	j.fedAt, j.complainedAt, j.blocks, j.own, j.backlog, j.resigned = time.Time{}, time.Time{}, 0, 0, 0, false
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
	in.staleBytes, in.bytes = b.Result.RepeatedBytes, len(b.Payload)
	if in.staleBatches > 0 {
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

func (j *judge) excessLag() time.Duration {
	if j.lag < leastPatience+3*j.stretch() {
		return 0
	}
	return j.lag
}

// followRound takes a round that has been certified.
func (j *judge) followRound(r *round) {
	j.lastLag = 0
	if !r.quorumAt.IsZero() {
		j.lastLag = max(r.ranAt().Sub(r.quorumAt), 0)
	}
	// A leader with an accomplice can hold certificates up by keeping its blocks from f followers, who are too few to depose it.
	waited := j.now.Sub(r.at)
	if waited >= j.patience() && j.lastLag == 0 && !j.leads() && j.past(j.pace.settled()) && j.hasSeatsToSpare() {
		j.owe(poorExcuse, waited, uncertified)
	}
	if j.caughtUp && !j.leads() && r.asked && !r.fromLeader && !j.pace.far() && j.past(settledBlocks) {
		j.charge(j.patience(), withholding)
	}
}

func (j *judge) takeNotice(from mesh.Peer, notice *nodepb.Notice) {
	if seat := j.view.Validators.Seat(from.Key[:]); seat >= 0 {
		j.heardAt[seat] = j.now
	}
	if notice.GetResigns() { // The engine may have moved the lead already.
		j.noteResignation(from.Key)
	}
	if notice.GetResigns() && j.isLeader(from.Key) {
		j.complain(resigned)
	}
}

// silences returns how long ago each other seat was heard.
func (j *judge) silences() (silences [limits.MostSeats]time.Duration) {
	for seat, at := range j.heardAt[:j.view.Validators.Seats()] {
		if seat != j.seat {
			silences[seat] = j.now.Sub(at)
		}
	}
	return silences
}

// hasSeatsToSpare reports whether fewer than f followers are down. Otherwise all the rest have voted for every final block, so a
// late share is its sender's own fault. A lying leader does not count, so its accomplices alone are too few to excuse it.
func (j *judge) hasSeatsToSpare() bool {
	set, down := j.view.Validators, 0
	for seat, validator := range set.GetValidators() {
		if seat != j.seat && (j.Speaks(validator.GetNodeKey()) == 0 || j.pace.away[seat] && seat != j.leader) {
			down++
		}
	}
	return down < set.Faulty()
}

// review judges a block's leader.
func (j *judge) review(b Block, in inputs) {
	lag := j.lastLag
	if !j.caughtUp {
		return
	}
	// A validator that has fallen far behind fetches certificates late, so they do not show when the others were done.
	j.trailing = b.Behind >= Window/2 || j.trailing && b.Behind > 1
	if j.trailing {
		lag = longestLull
	}
	// A block's ordering begins when it is seen, or when the block before it has been executed.
	lull, slow := b.Began.Sub(j.fedAt), min(b.Began.Sub(b.Seen), b.Began.Sub(j.executedAt))-b.Effort-j.lull()
	if j.now.Sub(j.executedAt) > heartbeatEvery+overduePatiences*j.patience() {
		j.returnedAt = j.now
	}
	j.executedAt = j.now
	j.lag += (min(lag, longestLull) - j.lag) / 8
	if in.fresh > 0 {
		j.fedAt = j.now
	}
	j.blocks++
	if slices.ContainsFunc(j.proposer.proposals, func(p proposal) bool { return bytes.Equal(p.payload, b.Payload) }) {
		j.own++
	}
	if j.blocks <= j.pace.settled() && b.Behind > 0 {
		// The last leader may have kept any number of blocks from it. Later arrears do not count, or this one could do the same.
		j.backlog = j.blocks + int(b.Behind)
	}
	if in.padded() && j.past(0) {
		j.forgivenMs = max(j.forgivenMs, j.view.TimeMs) + forgivePaddedMs
	}
	if in.parties >= crowd && lull <= longestLull {
		slow = max(slow, lull-j.lull())
	}
	switch {
	case j.inheritsLead(b):
		// Other ledgers link to a newcomer only once they have heard of it, so its streams would all take the slow path.
		j.complain(replaced)
	case j.leads() && j.own <= settledBlocks/2:
		// Its predecessor may have kept any number of blocks from it, and lag is that of a block or two ago.
	case j.leads():
		others := max(j.now.Sub(b.Seen)-lag, 0)
		j.charge(lag-leastPatience/4-j.stretch()-others, resigning)
	case j.isForged(b.Decoded) && j.past(j.pace.settled()), b.Decoded.Forged && j.isLeader(b.Proposer) && b.Proposer != mesh.Key{}:
		j.complain(forging)
	case in.padded() && j.forgivenMs > j.view.TimeMs+mostPadded*forgivePaddedMs:
		j.complain(replaying)
	case lag > 0:
		// The others were served sooner, so the delay was this validator's own.
	default:
		j.charge(slow, dawdling)
		j.chargeWarned(slow, in)
	}
}

// inheritsLead reports whether a block hands the leader's seat to a newcomer. A term's first blocks may be the last leader's, and
// others may have executed them before the election. Then the newcomer alone decides, or else only some would complain, and
// liars could join those at any time.
func (j *judge) inheritsLead(b Block) bool {
	return b.Result.Header.GetNext() != nil && j.view.Previous.Seats() == j.view.Validators.Seats() &&
		keyOf(j.view.Previous, j.leader) != keyOf(j.view.Validators, j.leader) && (j.leads() || j.past(1))
}

// isForged reports whether a block has something that no honest leader would have proposed. A decree may have been approved
// just before a handover.
func (j *judge) isForged(block *ledger.Block) bool {
	return block.Forged || block.Format > j.view.Format || slices.ContainsFunc(block.Decrees, func(decree *request.Decree) bool {
		return !j.view.Answers(decree) && !decree.Approved(j.view.Previous)
	})
}

// charge holds a delay against the leader, unless it may have been waiting for certificates.
func (j *judge) charge(waste time.Duration, fault string) {
	if j.now.Sub(j.uncertifiedAt) < j.patience() {
		waste = 0
	}
	j.owe(noExcuse, waste, fault)
}

func (j *judge) owe(with excuse, waste time.Duration, fault string) {
	over := j.debts[with].charge(j.now, waste)
	if over {
		j.complain(fault)
	}
}

// chargeWarned counts the delay of a block that the leader's warning has excused.
func (j *judge) chargeWarned(slow time.Duration, in inputs) {
	var waste [excuses]time.Duration
	with, allowed := goodExcuse, 2*(j.stretch()-j.pace.usualStretch())
	if in.staleBytes > pool.LeastRoom {
		with = poorExcuse
	}
	waste[with] = min(slow+allowed, allowed)
	j.owe(poorExcuse, waste[poorExcuse], plodding)
	j.owe(goodExcuse, waste[goodExcuse], plodding)
}

func (j *judge) complain(fault string) {
	if j.view.OnlyObserves(j.Self[:]) {
		return
	}
	j.out.Complain, j.out.Distrust = true, j.out.Distrust || fault == forging
	if j.leads() {
		j.resign()
	}
	if j.now.Sub(j.complainedAt) >= longestLull {
		j.complainedAt = j.now
		j.Log.Warn("asking for another leader", "leader", j.leader, "because", fault)
	}
}

// owed yields the wait of everything that a follower holds for a block.
func (j *judge) owed(yield func(*pool.Wait) bool) {
	waits := []*pool.Wait{&j.clock.wait, &j.rotation.wait}
	for _, p := range j.carrier.peers {
		waits = append(waits, j.carrier.awaitStream(&p.in))
	}
	for _, wait := range j.pool.Oldest {
		waits = append(waits, wait)
	}
	for _, wait := range waits {
		if !wait.Since.IsZero() && !yield(wait) {
			return
		}
	}
}

// watchOwed has a follower's engine expect a block while one is owed, and complains if the oldest input is overdue.
func (j *judge) watchOwed() {
	if j.leads() {
		return
	}
	j.intake.spread()
	// A leader proposes only a few blocks ahead of the certificates, so a wait begins again when they have stayed away, as they
	// may after a restart. A leader with an accomplice can keep them away, so that excuse has a limit.
	if waiting := j.certifier.executed; len(waiting) > 0 && j.due(waiting[0].at.Add(2*j.patience()+j.links.queueing())) {
		j.uncertifiedAt = j.now
	}
	var oldest *pool.Wait
	expected := j.proposer.expectsBlock()
	for wait := range j.owed {
		expected = expected || wait != &j.clock.wait
		if oldest == nil || wait.Since.Before(oldest.Since) {
			oldest = wait
		}
	}
	if expected {
		j.proposer.wake()
	}
	if oldest == nil || j.view.Height < oldest.Height+overdueBlocks || !j.caughtUp || j.excessLag() > 0 {
		return
	}
	since := later(oldest.Since, j.returnedAt)
	if j.view.Height < oldest.Height+inexcusableBlocks {
		since = later(since, j.uncertifiedAt)
	}
	if j.due(since.Add(overduePatiences * j.patience())) {
		j.complain(censoring)
	}
}

func (j *judge) resign() { j.send(j.otherSeats(), mesh.Shares, &nodepb.Notice{Resigns: true}) }
