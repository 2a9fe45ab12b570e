package fleet

import (
	"bytes"
	"context"
	"log/slog"
	"slices"
	"sort"
	"time"

	"harbourline.example/calltree/internal/ledger"
	simplex "harbourline.example/calltree/internal/order/simplex/replica"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// Rule is something that validators must do, whatever their contracts.
type Rule string

// The rules. Those about time are checked only while no fault is under way, but liars and twins never stop.
const (
	OneHeader Rule = "all validators sign one header for each height, however often they restart"
	Certified Rule = "a validator publishes each block once, in order, with a true certificate"
	Genuine   Rule = "an honest validator proposes no forgery, and blames no honest one for any"
	Running   Rule = "nothing that others send stops an honest validator"
	TrueTime  Rule = "a ledger's time follows its honest clocks"
	Tenure    Rule = "an honest leader stays unless a machine or a link fails"
	Ousted    Rule = "a leader that forges, replays, dawdles, crawls or withholds certificates is replaced"
	Ordered   Rule = "a request is in a block in time"
	Carried   Rule = "a batch or a handover reaches its destination in time"
	InStep    Rule = "every honest validator has each block's certificate in time"
	Once      Rule = "a lost proposal does not make calls be ordered again and again"
	Frugal    Rule = "the bytes that are sent stay in proportion to those that are offered"
	Thrifty   Rule = "a validator reads its log only to execute a block or to send one"
	Prompt    Rule = "an honest member's call commits in time"
	Seated    Rule = "a newcomer has its seat in time"
)

// Usual bounds each step of a healthy ledger: a request into a block, a block to its certificate, or a batch into its
// destination's block. A burst must pass through the leader's uplink six times, and may take three and a half times as long.
func (f *Fleet) Usual() time.Duration {
	gap := max(f.leastGap, min(100*f.unit, 100*time.Millisecond))
	return 200*time.Millisecond + 3*gap + 20*f.near + 2*f.across + 300*f.unit + f.carrying(21*f.Burst)
}

// Calm reports whether nothing has gone wrong so far, and nobody lies.
func (f *Fleet) Calm() bool {
	return f.calmAt == 0 && !f.lies()
}

func (f *Fleet) lies() bool {
	return slices.ContainsFunc(f.groups, func(g *group) bool { return g.lied })
}

// overdue reports whether one step that has been owed since a time should be done by now.
func (f *Fleet) overdue(since time.Duration) bool { return f.Overdue(since, 1) }

// Overdue reports whether some steps that have been owed since a time should all be done by now.
func (f *Fleet) Overdue(since time.Duration, steps int) bool {
	const (
		// Two leaders in a row may each censor for as long as they can, and so may the two of another ledger.
		lyingSteps = 30
		// Liars that do not lead may cost next to nothing.
		followingSteps = 2
		// A validator may wait out the longest timeout twice, and give up on an epoch and then on a snapshot.
		recovery = 20 * time.Second
	)
	since = max(since, f.Usual())
	allowed := time.Duration(steps) * f.Usual()
	switch {
	case f.calmAt != 0:
		return f.Now() > max(since, f.calmAt)+max(lyingSteps*allowed, recovery)
	case !f.lies():
		return f.Now() > since+allowed
	case f.misledAt != 0:
		// What a liar has left behind takes the slow path, under a timeout that two changes of leader have doubled twice.
		slowPath := time.Second + 4*f.Usual()
		return f.Now() > min(since+lyingSteps*allowed, max(since, f.misledAt+slowPath)+followingSteps*allowed)
	default:
		return f.Now() > since+followingSteps*allowed
	}
}

func (r *replica) checkHeader(result *ledger.Result) {
	if height := result.View.Height; !bytes.Equal(result.HeaderBytes, r.chain[height].HeaderBytes) {
		r.Violate(OneHeader, "%s has another header for block %d", r.member.Name, height)
	}
}

func (r *replica) checkCertificate(height uint64, certificate *wire.Certificate) {
	b := r.chain[height]
	claim := certify.Claim{Set: r.sets[b.Header.Epoch], Certificate: certificate}
	if !bytes.Equal(certificate.GetHeader(), b.HeaderBytes) || !r.Keys.Certificates([]certify.Claim{claim})[0] {
		r.Violate(Certified, "%s published block %d with a false certificate", r.member.Name, height)
	}
	if b.certificate != nil {
		return
	}
	b.certificate = certificate
}

func (m *machine) checkForm(message mesh.Message) {
	if bytes.Equal(message.Bytes, m.decodable) {
		return
	}
	var wellFormed bool
	m.decodable = message.Bytes
	if message.Channel == mesh.Order {
		_, err := simplex.Decode(message.Bytes)
		wellFormed = err == nil
	} else {
		wellFormed = blockpath.Decode(message.Channel, message.Bytes) != nil
	}
	if !wellFormed || len(message.Bytes) > message.Channel.Limit() || Messages[message.Channel] == nil {
		m.Violate(Genuine, "%s sent a message on channel %d that cannot be decoded", m.member.Name, message.Channel)
	}
}

func (g *group) checkForgery(block *ledger.Block) {
	g.Tally["forged blocks"]++
	if g.honest[block.Hash] != nil {
		g.Violate(Genuine, "an honest leader of %s has proposed a forgery", g.name)
	}
}

// checkBlock demands that the time is never ahead, and that a calm ledger starts its trees on fresh readings.
func (g *group) checkBlock(block *ledger.Block, result *ledger.Result) {
	behind := g.wall().Sub(time.UnixMilli(result.View.TimeMs))
	if behind < -g.skew || g.Calm() && result.Started > 0 && behind > g.Usual()+g.skew {
		g.Violate(TrueTime, "block %d of %s is %v behind the true time", result.View.Height, g.name, behind)
	}
	if g.honest[block.Hash] != nil && slices.ContainsFunc(block.Deliveries, g.hasFalseHandover) {
		g.Violate(Genuine, "an honest leader of %s has proposed a false handover", g.name)
	}
	if len(block.Readings) == 0 || g.honest[block.Hash] == nil || g.chain[result.View.Height-1].View.Unsealed != nil {
		return
	}
	if !result.Skipped {
		g.wastedInARow = 0
		return
	}
	// A new leader does not know the readings in the blocks that a liar, or a leader that has failed, has left under way.
	g.wastedInARow++
	if g.calmAt == 0 && !g.rotates() {
		g.wasted++
	}
	if g.wastedInARow > g.present().Seats() || g.wasted > g.present().Faulty() || g.wasted > 0 && !g.lied {
		g.Violate(TrueTime, "the honest leader of %s has too few good readings in block %d", g.name, result.View.Height)
	}
}

func (f *Fleet) hasFalseHandover(delivery *wire.Delivery) bool {
	return slices.ContainsFunc(delivery.Handovers, func(handover *wire.Certificate) bool {
		return !slices.ContainsFunc(f.groups, func(g *group) bool {
			header, err := certify.ParseHeader(testbed.Consortium, g.name, handover.Header)
			return err == nil && header.Epoch < uint64(len(g.sets)) &&
				f.Keys.Certificates([]certify.Claim{{Set: g.sets[header.Epoch], Certificate: handover}})[0]
		})
	})
}

// checkDeposed allows an election to pass over a seat, which then has made no block. A liar's may still be arriving.
func (r *replica) checkDeposed(seat int) {
	view := r.driver.View()
	if !r.honest() || !r.driver.CaughtUp() || r.driver.Seat() < 0 {
		return
	}
	r.Tally["changes of leader"]++
	if r.driver.Seat() == r.driver.Leader() {
		r.upsets++
	}
	if r.renumbering() {
		return
	}
	leader := r.holder(seat)
	if leader == r.machine {
		r.ledUntil = r.Now()
	} else if leader.ledUntil > r.ledSince && !r.hadSeatAt(leader.ledUntil) {
		return // A newcomer hears late of a term's end, which has been judged on those that had seats then.
	}
	led := slices.ContainsFunc(r.chain[min(r.ledFrom, view.Height)+1:view.Height+1], func(b *block) bool {
		return !b.byLiar && (b.proposer == nil || b.proposer == leader)
	})
	// A newcomer gives up the lead as it executes its handover, which may be after its term has begun.
	replaced := r.changedHands(seat, min(r.ledFrom, max(leader.published, 1)-1))
	steppedDown := r.sawStepDown(leader)
	// A newcomer must not lead before the other ledgers have linked to it, and a wish for a later term counts for its term too.
	passedOver := !led && r.passesThrough() && r.changedHands(seat, r.heightBefore(newcomerSitsOut))
	if r.calmAt == 0 && leader.honest() && (led || r.Calm()) && !passedOver && !replaced && !steppedDown &&
		!r.movedForPlace(leader) {
		r.unlessWelcomingBack(seat, func() { r.Violate(Tenure, "%s no longer follows %s", r.member.Name, leader.member.Name) })
	}
}

// unlessWelcomingBack excuses the end of a term if the lead is on its way back to the first seat. That must not come before
// the wait that each removal doubles, which validators see at slightly different times, and must take only a few delays.
// A liar may give the lead up again before every validator has seen it there, and so does a seat that changes hands.
func (r *replica) unlessWelcomingBack(seat int, violate func()) {
	const journey = 500 * time.Millisecond
	if seat == 0 || r.Now() < r.exileEnds()-journey && !r.changedHands(0, r.exiledFrom) {
		violate()
		return
	}
	own, since := r.returns, max(r.Now()-journey, r.ledSince)
	from := r.heightBefore(journey)
	r.threads.later(journey, func() {
		returned := r.returns != own || r.returnSeenAt > since && (!r.seated()[0].honest() || r.changedHands(0, from))
		if r.running() && r.calmAt == 0 && !returned {
			violate()
		}
	})
}

// passesThrough reports whether the term that ends has taken less than any timeout, as one on an election's way does.
func (r *replica) passesThrough() bool {
	return r.driver.Plans() && r.Now() < r.ledSince+50*time.Millisecond
}

func (r *replica) followFirstSeat(former, leader int) {
	// An election that only passes through the first seat does not remove it.
	passedOver := r.driver.View().Height == r.ledFrom && (r.passesThrough() || r.changedHands(0, r.heightBefore(newcomerSitsOut)))
	if leader == 0 {
		r.returns++
		if r.honest() {
			r.returnSeenAt = r.Now()
		}
	} else if former == 0 && r.driver.CaughtUp() && r.driver.Seat() >= 0 && !passedOver {
		if r.changedHands(0, r.exiledFrom) {
			r.exiles = 0
		}
		r.exiledAt, r.exiledFrom, r.exiles = r.Now(), r.ledFrom, r.exiles+1
	}
}

const newcomerSitsOut = 2 * time.Second

// heightBefore returns the last block that was ordered at least so long ago.
func (g *group) heightBefore(span time.Duration) uint64 {
	recent := sort.Search(len(g.chain), func(height int) bool { return g.chain[height].at > g.Now()-span })
	return uint64(max(recent-1, 0))
}

func (m *machine) hadSeatAt(at time.Duration) bool {
	return m.chain[m.heightBefore(m.Now()-at)].View.Validators.Seat(m.key[:]) >= 0
}

// changedHands reports whether a seat has gone to another validator since a height, or has been removed.
func (g *group) changedHands(seat int, since uint64) bool {
	before, now := g.chain[since].View.Validators.Validators, g.present().Validators
	return seat >= min(len(before), len(now)) || before[seat].Name != now[seat].Name
}

// renumbering reports whether a change of leader is the one by which a change of size gives the lead to the first seat.
func (r *replica) renumbering() bool {
	return r.resized && r.driver.Leader() == 0 || r.lacksResize()
}

// lacksResize reports whether the validator has yet to execute a change of size. Its engine may have reached that already,
// and then names a seat of the next set.
func (r *replica) lacksResize() bool {
	own := r.driver.View().Validators
	return slices.ContainsFunc(r.sets[own.Epoch:], func(set *wire.ValidatorSet) bool { return set.Seats() != own.Seats() })
}

// holder returns who has a seat, as far as this validator has executed. Its engine may name one that has just been removed.
func (r *replica) holder(seat int) *machine {
	set := r.driver.View().Validators
	return r.find(set.Validators[seat%set.Seats()])
}

// checkOffence allows a new leader the blocks that may be its predecessor's, and then the second liar's doubled debt.
func (r *replica) checkOffence(block *ledger.Block) {
	const blocks, lasting = 20, 2500 * time.Millisecond
	if leader := r.holder(r.leader); r.honest() && r.calmAt == 0 && leader.liar.offends(block) {
		r.offences++
		if r.offences == 1 {
			r.offendedAt = r.Now()
		} else if r.offences > blocks && (block.Forged || r.Now() > r.offendedAt+lasting) {
			r.Violate(Ousted, "%s still follows %s", r.member.Name, leader.member.Name)
		}
	}
}

// rotates reports whether a rotation has ever been approved.
func (g *group) rotates() bool { return len(g.sets) > 1 || g.tip().View.Rotation != nil }

func (g *group) checkProgress() {
	view := g.tip().View
	if len(g.requests) > 0 && g.overdue(g.requests[0].since) {
		g.Violate(Ordered, "a request has waited for a block of %s since %v", g.name, g.requests[0].since)
	}
	if at := g.Now() - g.wall().Sub(time.UnixMilli(view.TimeMs)); g.overdue(max(at, 0) + heartbeat + g.skew) {
		g.Violate(TrueTime, "the time of %s has stood since %v", g.name, at)
	}
	g.checkEffects(g.lastOverdue(0), g.lastOverdue(joining), g.lastOverdue(2*heartbeat))
}

// lastOverdue returns the last block whose effects are overdue, even if they may take some time longer than usual.
func (g *group) lastOverdue(longer time.Duration) *block {
	recent := sort.Search(len(g.chain), func(height int) bool { return !g.overdue(g.chain[height].at + longer) })
	return g.chain[max(recent-1, 0)]
}

// checkEffects demands all that old blocks should have led to. A handover, or a batch that only acknowledges, may wait for its
// destination's heartbeat.
func (g *group) checkEffects(old, joined, oldest *block) {
	view := g.tip().View
	for _, m := range g.seated() {
		if m.honest() && old.View.Validators.Seat(m.key[:]) >= 0 && m.published < old.View.Height {
			g.Violate(InStep, "%s lacks the certificate of block %d, from %v", m.member.Name, old.View.Height, old.at)
		}
	}
	if len(view.Handovers) < int(old.View.Validators.Epoch) {
		g.Violate(Seated, "the handover of %s from %v is not sealed", g.name, old.at)
	}
	if joined.View.Rotation != nil && view.Validators.Epoch == joined.View.Validators.Epoch {
		g.Violate(Seated, "the newcomer of %s has waited since %v", g.name, joined.at)
	}
	for _, other := range g.groups {
		if other == g {
			continue
		}
		got := other.tip().View.Peers[g.name]
		if g.urgent(other, got.Received, old.View.Height) || got.Received < oldest.View.Peers[other.name].Sent {
			g.Violate(Carried, "%s lacks batch %d of %s, which was made by %v", other.name, got.Received+1, g.name, old.at)
		}
		if epoch := len(oldest.View.Handovers); got.Validators.Epoch < uint64(epoch) {
			g.Violate(Carried, "%s has not heard of epoch %d of %s, from %v", other.name, epoch, g.name, oldest.at)
		}
	}
}

// joining is how long a newcomer may take to start and to find a snapshot.
const joining = time.Second + snapshotPatience

// heartbeat is the longest that an idle ledger goes without a block.
const heartbeat = 2500 * time.Millisecond

// urgent reports whether a tree waits for any of the batches after a sequence number that were made up to a height.
func (g *group) urgent(destination *group, after, height uint64) bool {
	for ; g.chain[height].View.Peers[destination.name].Sent > after; height-- {
		if slices.ContainsFunc(g.chain[height].Batches, func(b ledger.Batch) bool {
			return b.Destination == destination.name && b.Urgent
		}) {
			return true
		}
	}
	return false
}

// Settled reports whether every request is in a block, every rotation has ended, and every honest validator has the
// certificate of a block from after the last fault.
func (f *Fleet) Settled() bool {
	return f.Now() >= f.calmAt && !slices.ContainsFunc(f.groups, func(g *group) bool {
		behind := func(m *machine) bool {
			return m.honest() && (m.replica == nil || g.chain[m.replica.certified].at < f.calmAt)
		}
		view := g.tip().View
		return len(g.requests) > 0 || view.Rotation != nil || view.Unsealed != nil || slices.ContainsFunc(g.seated(), behind) ||
			!g.observersSettled()
	})
}

// diary reads a block path's log, which is where it says whom it blames.
type diary struct{ *replica }

func (diary) Enabled(context.Context, slog.Level) bool { return true }
func (d diary) WithAttrs([]slog.Attr) slog.Handler     { return d }
func (d diary) WithGroup(string) slog.Handler          { return d }

func (d diary) Handle(_ context.Context, record slog.Record) error {
	if !d.honest() {
		return nil
	}
	record.Attrs(func(attr slog.Attr) bool {
		switch said := attr.Value.String(); attr.Key {
		case "because":
			d.Tally["complaints: "+said]++
			d.tell("%s complains of seat %d: %s", d.member.Name, d.leader, said)
		case "from":
			d.Tally["shunnings"]++
			if d.find(&wire.Validator{Name: said}).honest() {
				d.Violate(Genuine, "%s shuns %s: %v", d.member.Name, said, record)
			}
		}
		return true
	})
	return nil
}
