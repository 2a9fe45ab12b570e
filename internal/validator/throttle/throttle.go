// Package throttle decides how many undecided calls a validator lets each submitter have.
//
// Past what the validators can execute, more calls only make blocks larger and slower, until no call is on time. So a ledger
// has no more calls in flight than it decides in the time that a tree should take (ceiling.go), and its submitters share those
// (allowance.go). Trees that only wait do not shrink the shares of submitters whose own are prompt (tempo.go).
//
// A flood must be stopped long before that, but a large customer must not. What tells them apart is that a load which
// fits levels off, while a flood runs into any limit. So a dominant submitter is left alone until it is refused or trees
// become slow. Even then it keeps twice what it was accustomed to, which drains its backlog after a stall, and at
// worst doubles the others' latency.
//
// Nothing here is agreed between validators, and nothing reads a clock.
package throttle

import (
	"maps"
	"math"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
)

// Period is how often strain is judged.
const Period = 200 * time.Millisecond

const (
	// The limit on a dominant submitter settles where blocks take NoticeableStrain.
	NoticeableStrain = 1500 * time.Microsecond

	// Below its target, a limit grows each period by the ratio of target to strain, raised to gain. Calls take several
	// periods to become strain, so a higher gain would swing.
	gain       = 0.2
	mostGrowth = 1.25

	// Unstrained, that limit is at least restingCalls, and no strain takes it below leastCalls.
	restingCalls = 2048
	leastCalls   = 128

	// A submitter dominates if it has this many times the calls of all the others together, and they have some.
	dominance  = 2
	otherCalls = 8
	// A submitter that is alone makes nobody else wait here, so it may have loneCalls until it is overloaded. That lets a file of
	// calls, which keeps a fixed number under way, run at the ledger's highest rate.
	loneCalls = 4500
	// A flood takes at least floodBlocks to send what it may have in flight. What another validator granted may be no
	// flood, so that takes no more blocks than a tree does.
	floodBlocks, grantedBlocks = 8, 4

	// A load fits once, for settledAfter, no dominant submitter has been refused and trees have taken under briskTree.
	settledAfter = 3 * time.Second
	briskTree    = 500 * time.Millisecond

	// Clients are believed to have kept back at most mostKept times the limit in a period. That is already an overload, and
	// a wilder figure would make the demand seem unmet for long afterwards.
	mostKept = 16

	// Calls come and go a block at a time, so they are counted by a peak that fades by this much each period.
	peakFade = 0.9
)

// Throttle is one validator's limits. It is not safe for concurrent use.
type Throttle struct {
	// all holds back everyone when trees are slow. dominant holds back a flood far sooner, as soon as the others would notice it.
	all      ceiling
	dominant limit
	// others is how many calls all but the largest submitter have lately had.
	others float64
	// accustomed is how many the largest submitter usually had when the load through this validator last fitted, and
	// observed how many when trees were last brisk, whichever validator took them.
	accustomed, observed float64
	// granted is how many it had through other validators, when this one last had no clients.
	granted           float64
	fits              bool
	judgedAt, unfitAt time.Time
	// askedAt is when a call was last offered.
	askedAt time.Time
	// heldAt is when a call last had to wait for this validator itself.
	heldAt time.Time
	// filledAt is when each submitter last used its allowance, and hungryAt when it last wanted more.
	filledAt, hungryAt map[string]time.Time
	allowance          Allowance
	allowedAt          time.Time
	// Since the last judgement: the calls taken here, in blocks and kept back, and whether a dominant submitter was refused.
	taken, ordered, kept int
	pressed              bool

	// calls are in flight, and fresh are those of them that were taken since the last block.
	calls, fresh map[string]int
	// undecided are those that had begun as of the last block.
	undecided map[string]int
	tempos    map[string]*tempo
	// total is their sum, of which some are waiting for a block. judgedRunning is what the rest were at the last judgement.
	total, waiting, judgedRunning int
}

// New returns a Throttle that has seen no strain.
func New() *Throttle {
	return &Throttle{
		all: ceiling{limit: coldCalls, floor: coldCalls}, dominant: limit{calls: restingCalls},
		calls: map[string]int{}, fresh: map[string]int{}, tempos: map[string]*tempo{}, fits: true,
		filledAt: map[string]time.Time{}, hungryAt: map[string]time.Time{},
	}
}

// Limit returns how many calls may be in flight before submitters are held to their shares.
func (t *Throttle) Limit() int { return int(t.all.limit) }

// Pressure is what a validator knows of the calls that wait for room.
type Pressure struct {
	// Holds says that some have just had to wait, and Overloaded that the oldest cannot be on time.
	Holds, Overloaded bool
}

// Pressure speaks of this validator's own clients.
func (t *Throttle) Pressure(now time.Time) Pressure {
	holds := now.Sub(t.heldAt) < steady
	return Pressure{holds, holds && t.all.overloaded()}
}

// Hear takes the word of another validator, so that clients gain nothing by moving from that one to this. It counts only while
// this one has no clients, or theirs are late too.
func (t *Throttle) Hear(now time.Time, other Pressure) {
	switch alone := now.Sub(t.askedAt) >= Period; {
	case t.running() <= idleCalls: // A root that holds calls back has many under way, and every validator sees those.
	case other.Overloaded && (alone || t.all.waited >= limits.QueueFor):
		t.all.hold(now, limits.QueueFor)
		t.all.unknownAt = now
		if !t.all.overloaded() {
			t.all.begin(now, &t.all.load)
		}
	case other.Holds && alone:
		t.all.hold(now, 0)
	}
}

// Count follows a block of some calls. It takes each submitter's undecided calls, and those that wait here for a block.
func (t *Throttle) Count(now time.Time, ordered int, undecided, waiting map[string]int) {
	t.all.pass(now)
	filled := maps.Clone(t.calls) // By now the clients have filled the room that the last block made, which shows who wants more.
	t.ordered, t.all.countedAt = t.ordered+ordered, now
	clear(t.calls)
	clear(t.fresh)
	t.total = 0
	t.add(waiting)
	t.all.spend(max(ordered+t.total-t.waiting, 0)) // These came through other validators.
	t.waiting = t.total
	t.undecided = undecided
	t.add(undecided)
	t.allow(now, filled)
}

func (t *Throttle) add(bySubmitter map[string]int) {
	for submitter, count := range bySubmitter {
		if count > 0 {
			t.calls[submitter] += count
			t.total += count
		}
	}
}

// Take counts one more call until the next Count.
func (t *Throttle) Take(submitter string) {
	t.calls[submitter]++
	t.fresh[submitter]++
	t.total++
	t.taken++
	t.waiting++
	t.all.spend(1)
}

// HasRoom reports whether a submitter may have one more call, from a client that does not say how long its calls wait.
func (t *Throttle) HasRoom(now time.Time, submitter string) bool {
	fits, floods := t.weigh(now, submitter)
	if !fits {
		t.heldAt = now
		t.all.bounce(now)
	}
	return fits && !floods
}

// HasRoomHeeded is HasRoom for a client that reports its Backlog.
func (t *Throttle) HasRoomHeeded(now time.Time, submitter string) bool {
	fits, floods := t.weigh(now, submitter)
	if !fits {
		t.heldAt = now
		t.all.hold(now, 0)
	}
	return fits && !floods
}

// Backlog is a client's word on the calls of a submitter that it keeps back.
type Backlog struct {
	Submitter string
	// Waited is how long the oldest has waited.
	Waited time.Duration
	// Kept is how many more calls were made than were sent, since the client last said.
	Kept int
}

// Report takes a backlog. That is believed only of a submitter that has lately used its allowance, and concerns the root only if
// that is not a flood's.
func (t *Throttle) Report(now time.Time, backlog Backlog) {
	own := t.calls[backlog.Submitter]
	if 2*own >= t.allowance.Of(backlog.Submitter) {
		t.askedAt, t.pressed = now, t.pressed || t.others >= otherCalls && float64(own) >= dominance*t.others
	}
	if 2*own >= t.allowance.each {
		t.filledAt[backlog.Submitter] = now
	}
	if now.Sub(t.filledAt[backlog.Submitter]) < 2*steady {
		most := mostKept * t.Limit()
		t.askedAt, t.heldAt, t.hungryAt[backlog.Submitter] = now, now, now
		t.kept = min(max(t.kept+backlog.Kept, -most), most)
		t.all.hold(now, backlog.Waited)
	}
}

// weigh reports whether a call fits in the ledger, and whether it is part of a flood. It fits if its submitter has less than an
// equal share of the limit or, while calls wait, of those in flight.
func (t *Throttle) weigh(now time.Time, submitter string) (fits, floods bool) {
	t.all.pass(now)
	t.askedAt = now
	if now.Sub(t.allowedAt) > Period/2 {
		t.allow(now, maps.Clone(t.calls))
	}
	own, total := t.calls[submitter], float64(t.total)
	most := t.all.most(now, t.total)
	limit := min(most, t.all.limit)
	room := max(most, margin*limit)                   // Clients may have sent some before their allowances fell.
	if dominance*own < t.calls[t.allowance.largest] { // Those that have the most may have taken all that there was.
		room = max(room, dominance*limit)
	}
	equal := float64(own * len(t.calls))
	fits = equal < limit || own < Most(t.allowance.earned[submitter]) || t.isAlone(submitter) && own < loneCalls ||
		own < Most(t.allowance.each) && (total+1 <= room || equal < total && t.all.holds(now))
	floods = t.others >= otherCalls && float64(own) >= dominance*max(t.others, t.accustomed) && (!fits || t.floods(submitter))
	t.pressed = t.pressed || floods
	if !fits {
		t.filledAt[submitter], t.hungryAt[submitter] = now, now
	}
	return fits, floods
}

func (t *Throttle) isAlone(submitter string) bool {
	return t.others < otherCalls && t.total-t.calls[submitter] < otherCalls && !t.all.overloaded()
}

// floods reports whether a dominant submitter has had what it may. A flood's calls are also spread over the blocks, or
// they would travel in one crowd and make a few blocks large.
func (t *Throttle) floods(submitter string) bool {
	perBlock := max(t.granted/grantedBlocks, t.dominant.calls/floodBlocks)
	return float64(t.calls[submitter]) >= max(t.granted, t.dominant.calls) || !t.fits && float64(t.fresh[submitter]) >= perBlock
}

// Conditions are what a validator knows of its ledger besides the calls.
type Conditions struct {
	// Strain is how long a block takes to execute.
	Strain time.Duration
	// Wires is a little more than the measured round trips make a usual tree take.
	Wires time.Duration
	// Busy says that the validators have no time to spare.
	Busy bool
	// Places is for how many undecided trees the ledger has room.
	Places int
}

// Judge moves the limits.
func (t *Throttle) Judge(now time.Time, around Conditions) {
	strain := around.Strain
	passed := now.Sub(t.judgedAt)
	periods := float64(passed) / float64(Period)
	t.judgedAt = now
	largest := 0
	for _, count := range t.calls {
		largest = max(largest, count)
	}
	t.others = max(float64(t.total-largest), t.others*math.Pow(peakFade, periods))
	p := period{
		length: passed, offered: max(t.ordered+t.kept, 0), decided: max(t.ordered+t.judgedRunning-t.running(), 0), undecided: t.total,
		lone: t.isAlone(t.allowance.largest) && t.total <= loneCalls,
	}
	t.all.judge(now, p, around)
	t.allowance.earned = t.earn(p)
	t.judgedRunning = t.running()
	maps.DeleteFunc(t.filledAt, func(_ string, at time.Time) bool { return now.Sub(at) > 2*steady })
	// Calls that came through other validators make trees seem slow, so a flood gains nothing by moving to this one.
	if t.pressed || !t.brisk(t.taken, periods) {
		t.unfitAt = now
	}
	t.fits = now.Sub(t.unfitAt) > settledAfter
	if t.fits {
		t.accustomed, t.granted, strain = t.dominant.usual, 0, 0
	}
	if t.brisk(t.ordered, periods) {
		t.observed = t.dominant.usual
	}
	t.dominant.move(periods, float64(largest), strain)
	if t.taken == 0 && !t.pressed && t.unfitAt.Equal(now) {
		// A validator without clients cannot tell a flood from a load that fits, so it keeps to what the others allow.
		t.granted = t.dominant.usual
		t.dominant.calls = min(t.dominant.calls, max(t.granted, leastCalls))
	}
	t.taken, t.ordered, t.kept, t.pressed = 0, 0, 0, false
}

func (t *Throttle) running() int { return t.total - t.waiting }

// brisk judges how long trees take from how many have begun, by Little's law.
func (t *Throttle) brisk(begun int, periods float64) bool {
	return float64(t.total) <= max(float64(begun)/periods*float64(briskTree)/float64(Period), leastCalls)
}

// NewLeader lets a large submitter bring what it was accustomed to from the validator that it has to leave.
func (t *Throttle) NewLeader() { t.accustomed = max(t.accustomed, t.observed) }

type limit struct {
	calls float64
	// usual is the calls in flight, averaged over the same time as strain is.
	peak, usual float64
}

func (l *limit) move(periods, used float64, strain time.Duration) {
	l.peak = max(used, l.peak*math.Pow(peakFade, periods))
	l.usual = used + (l.usual-used)*math.Pow(memory, periods)
	ratio := float64(NoticeableStrain) / float64(max(strain, 1))
	if ratio < 1 {
		// The cut is from the calls that caused the strain. Cutting the limit itself each period would compound for as
		// long as the strain takes to pass, and leave the ledger half idle after every stall.
		l.calls = max(min(l.calls, l.usual*math.Sqrt(ratio)), leastCalls)
		return
	}
	growth := math.Pow(min(math.Pow(ratio, gain), mostGrowth), periods)
	l.calls = min(l.calls*growth, max(restingCalls, 2*l.peak))
}
