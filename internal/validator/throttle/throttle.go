// Package throttle decides how many undecided calls a validator lets each submitter have.
//
// Past what the validators can execute, more calls only make blocks larger and slower, until trees miss their deadlines
// and all the work is wasted. So a ledger has no more calls in flight than it decides in the time that a tree may take.
// By Little's law trees then take about that long, wherever the bottleneck is.
//
// A flood must be stopped long before that, but a large customer must not. What tells them apart is that a load which
// fits levels off, while a flood runs into any limit. So a dominant submitter is left alone until it is refused or trees
// become slow. Even then it keeps twice what it was accustomed to, which drains its backlog after a stall, and at
// worst doubles the others' latency.
//
// Nothing here is agreed between validators, and nothing reads a clock.
package throttle

import (
	"math"
	"time"
)

// Period is how often strain is judged.
const Period = 200 * time.Millisecond

const (
	// longestTree is how long trees take under overload, besides waiting.
	longestTree = 700 * time.Millisecond
	// A ledger that has been idle must take a burst before it knows its own rate. So the limit assumes at least leastRate
	// decisions a second, or one for each placesPerRate trees that the ledger's governance has made room for, if that is more.
	leastRate     = 2500
	placesPerRate = 16
	// The second of those lapses once trees have taken over slowTree of their time for settledAfter, since the rate is then known.
	slowTree = 0.75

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
	// A flood takes at least floodBlocks to send what it may have in flight. What another validator granted may be no
	// flood, so that takes no more blocks than a tree does.
	floodBlocks, grantedBlocks = 8, 4

	// A load fits once, for settledAfter, no dominant submitter has been refused and trees have taken under briskTree.
	settledAfter = 3 * time.Second
	briskTree    = 500 * time.Millisecond

	// Calls come and go a block at a time, so they are counted by a peak that fades by this much each period.
	peakFade = 0.9
)

// Throttle is one validator's limits. It is not safe for concurrent use.
type Throttle struct {
	// all holds back everyone when trees are slow, and follows the rate at which they are decided. dominant holds back a
	// flood far sooner, as soon as the others would notice it.
	all, quickRate, slowRate float64
	dominant                 limit
	assumedRate              float64
	// slowFor grows while trees are slow, and shrinks as fast while they are not.
	slowFor time.Duration
	// others is how many calls all but the largest submitter have lately had.
	others float64
	// accustomed is how many the largest submitter usually had when the load through this validator last fitted, and
	// observed how many when trees were last brisk, whichever validator took them.
	accustomed, observed float64
	// granted is how many it had through other validators, when this one last had no clients.
	granted           float64
	fits              bool
	judgedAt, unfitAt time.Time
	// Since the last judgement: the calls taken here and in blocks, and whether a dominant submitter was refused.
	taken, ordered int
	pressed        bool

	// calls are in flight, and fresh are those of them that were taken since the last block.
	calls, fresh map[string]int
	// total is their sum, and judgedTotal what that was at the last judgement.
	total, judgedTotal int
}

// New returns a Throttle that has seen no strain.
func New() *Throttle {
	return &Throttle{
		all: leastRate * longestTree.Seconds(), assumedRate: leastRate, dominant: limit{calls: restingCalls},
		calls: map[string]int{}, fresh: map[string]int{}, fits: true,
	}
}

// Size says for how many undecided trees the ledger has room. It counts from the next judgement.
func (t *Throttle) Size(places int) { t.assumedRate = max(leastRate, float64(places)/placesPerRate) }

// Limit returns how many calls may be in flight before submitters are held to equal shares.
func (t *Throttle) Limit() int { return int(t.all) }

// Count follows a block of some calls, and replaces what is in flight by the sum of some counts by submitter.
func (t *Throttle) Count(ordered int, counts ...map[string]int) {
	t.ordered += ordered
	clear(t.calls)
	clear(t.fresh)
	t.total = 0
	for _, bySubmitter := range counts {
		for submitter, count := range bySubmitter {
			if count > 0 {
				t.calls[submitter] += count
				t.total += count
			}
		}
	}
}

// Take counts one more call until the next Count.
func (t *Throttle) Take(submitter string) {
	t.calls[submitter]++
	t.fresh[submitter]++
	t.total++
	t.taken++
}

// HasRoom reports whether a submitter may have one more call. One that has less than an equal share always may.
func (t *Throttle) HasRoom(submitter string) bool {
	own := float64(t.calls[submitter])
	fits := float64(t.total) < t.all || own*float64(len(t.calls)) < t.all
	if t.others >= otherCalls && own >= dominance*max(t.others, t.accustomed) && (!fits || t.floods(submitter)) {
		t.pressed = true
		return false
	}
	return fits
}

// floods reports whether a dominant submitter has had what it may. A flood's calls are also spread over the blocks, or
// they would travel in one crowd and make a few blocks large.
func (t *Throttle) floods(submitter string) bool {
	perBlock := max(t.granted/grantedBlocks, t.dominant.calls/floodBlocks)
	return float64(t.calls[submitter]) >= max(t.granted, t.dominant.calls) || !t.fits && float64(t.fresh[submitter]) >= perBlock
}

// Judge moves the limits, given this ledger's strain and the time that distance and the gaps between blocks may add to a tree.
func (t *Throttle) Judge(now time.Time, strain, distance, gaps time.Duration) {
	passed := now.Sub(t.judgedAt)
	periods := float64(passed) / float64(Period)
	t.judgedAt = now
	largest := 0
	for _, count := range t.calls {
		largest = max(largest, count)
	}
	t.others = max(float64(t.total-largest), t.others*math.Pow(peakFade, periods))
	// The quick average follows a load that grows, and the slow one outlasts a stall.
	decided := float64(max(t.ordered+t.judgedTotal-t.total, 0)) / (periods * Period.Seconds())
	t.quickRate = decided + (t.quickRate-decided)*math.Pow(memory, periods)
	t.slowRate, t.judgedTotal = decided+(t.slowRate-decided)*math.Pow(peakFade, periods), t.total
	measured := max(t.quickRate, t.slowRate) * (longestTree + distance + gaps).Seconds()
	t.all = max(measured, t.floorRate(passed, measured)*(longestTree+distance).Seconds())
	// Calls that came through other validators make trees seem slow, so a flood gains nothing by moving to this one.
	if t.pressed || !t.brisk(t.taken, periods) {
		t.unfitAt = now
	}
	if t.fits = now.Sub(t.unfitAt) > settledAfter; t.fits {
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
	t.taken, t.ordered, t.pressed = 0, 0, false
}

// floorRate returns the least rate to assume. More trees in flight make each one dearer, so a ledger that went on assuming a
// rate which it cannot reach would stay overloaded.
func (t *Throttle) floorRate(passed time.Duration, measured float64) float64 {
	if float64(t.total) > max(slowTree*measured, leastCalls) {
		t.slowFor = min(t.slowFor+min(passed, settledAfter/3), 2*settledAfter) // One stall says little.
	} else {
		t.slowFor -= min(passed, t.slowFor)
	}
	if t.slowFor > settledAfter {
		return leastRate
	}
	return t.assumedRate
}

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
