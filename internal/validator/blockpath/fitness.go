package blockpath

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/internal/validator/nodepb"
)

// A ledger needs only a quorum of its followers, but waits for its leader at every step. So a leader with a slow disk, too little
// CPU, a lossy link or a wrong firewall rule delays every deal. Followers can hardly tell that from a light load, but an honest
// leader can.
//
// Every seat measures its own handicap, which is the time that it would add to each block if it led, and tells the others. All
// execute the same blocks, so their figures can be compared. A seat limps if its handicap is far above the median. It then gives
// up the lead, is passed over for it, and tells its operator why. At most a minority can limp, whatever liars report.
//
// A leader that has gone for this reason keeps its figure for a while, since the trouble may show only under a leader's load.
// That also ends the changes if leading is too much for every seat: the median then soon is a leader's figure.
const (
	// A handicap counts only if it has shown in each of the last few spells.
	spell      = 500 * time.Millisecond
	spellsKept = 4
	// leastHandicap is too little to tell anyone of, or to change the leader for.
	leastHandicap = 10 * time.Millisecond
	// lameFor is how long a leader's figure stands after it has gone.
	lameFor = 30 * time.Second
	// longestNap is the longest of the timers by which a validator finds out how long it has to wait before it runs.
	longestNap = 100 * time.Millisecond
	// A spell ends with a block, so one that lasts for idleSpell is an idle ledger's.
	idleSpell = 3 * spell
	// perLostShare is about what a block would wait for resends, if every packet had to be sent twice.
	perLostShare = 400 * time.Millisecond
)

// ailment is one cause of a handicap.
type ailment int

const (
	slowDisk ailment = iota
	stalls
	slowExecution
	badLinks
	ailments
)

// symptoms say how many times a leader's block waits for each ailment, and how that reads in a warning.
var symptoms = [ailments]struct {
	perBlock int
	text     string
}{
	slowDisk:      {2, "its disk is slow: a write waits %v for its sync"},
	stalls:        {8, "it is short of CPU, or is being throttled: it waits %v each time before it runs"},
	slowExecution: {1, "its CPU, or the disk of its state, is slow: a block takes %v to execute"},
	badLinks:      {2, "its links lose or hold up packets: a message to most seats is %v late"},
}

// gauge has the means of some samples in the last few spells, newest first.
type gauge struct {
	means        [spellsKept]time.Duration
	sum, samples time.Duration
}

func (g *gauge) add(sample time.Duration) { g.sum, g.samples = g.sum+sample, g.samples+1 }

// endSpell keeps what it knew if there has been no sample. A sync can outlast a spell, and that is no sign of health.
func (g *gauge) endSpell() {
	if g.samples == 0 {
		return
	}
	copy(g.means[1:], g.means[:])
	g.means[0], g.sum, g.samples = g.sum/g.samples, 0, 0
}

// lasting is what every one of those spells has shown.
func (g *gauge) lasting() time.Duration { return slices.Min(g.means[:]) }

func (g *gauge) mean() (mean time.Duration) {
	for _, m := range g.means {
		mean += m / spellsKept
	}
	return mean
}

type fitness struct {
	*core
	carrier *carrier

	gauges  [ailments]gauge
	spellAt time.Time
	// wakeAt is when the present nap should end, or zero.
	wakeAt time.Time
	// handicaps are what each seat has said of itself, and reported is unset when one may have missed this validator's.
	handicaps [limits.MostSeats]time.Duration
	reported  bool
	// cause is why this validator limps, or "".
	cause string
	// inOffice is its handicap when it last limped as the leader, and lameUntil is when that lapses.
	inOffice  handicap
	lameUntil time.Time

	leaderLinks
}

type handicap struct {
	// lasting is what a validator holds against itself. It tells the others the mean, which rises sooner, so that nobody limps
	// when all become slow together.
	lasting, mean time.Duration
	cause         string
}

// followBlock takes the samples of a block. Those of a validator that is catching up say nothing of how it would lead.
func (f *fitness) followBlock(b Block) {
	if !f.caughtUp || f.seat < 0 {
		for kind := range f.gauges {
			f.gauges[kind].sum, f.gauges[kind].samples = 0, 0
		}
		return
	}
	f.gauges[slowExecution].add(f.now.Sub(b.Began))
	f.overtaken.add(min(unexplained(b), spell/2))
	if f.wakeAt.IsZero() {
		// The naps vary, so that they cannot fall into step with a quota's period.
		const lengths, stride = 16, 7
		f.wakeAt = f.now.Add(longestNap * time.Duration(f.view.Height*stride%lengths+1) / lengths)
	}
	if f.now.Sub(f.spellAt) >= spell {
		f.gauges[badLinks].add(f.lateness())
		f.tellLeader()
		f.spellAt = f.now
		f.assess(f.endSpell())
	}
}

// lateness returns what most of this validator's links add to their distance. One lossy seat shows on only one link of each other
// seat. Pings wait for cores too, which is no fault of a link, and those of an idle ledger are too old to go by.
func (f *fitness) lateness() time.Duration {
	if f.Link == nil {
		return 0
	}
	crowding, late := f.usualStretch(), []time.Duration{0}
	for _, seat := range f.otherSeats() {
		excess, loss := f.Link(seat)
		if f.now.Sub(f.spellAt) >= idleSpell {
			excess = 0
		}
		late = append(late, max(excess-crowding, time.Duration(loss*float64(perLostShare))))
	}
	return median(late)
}

// usualStretch is that of the median seat. The pace goes by the slowest that is needed, which would excuse itself.
func (f *fitness) usualStretch() time.Duration {
	return median(f.pace.stretches[:f.view.Validators.Seats()])
}

func (f *fitness) noteSync(took time.Duration) { f.gauges[slowDisk].add(took) }

func (f *fitness) endNap() {
	if !f.wakeAt.IsZero() && f.due(f.wakeAt) {
		f.gauges[stalls].add(f.now.Sub(f.wakeAt))
		f.wakeAt = time.Time{}
	}
}

func (f *fitness) endSpell() (own handicap) {
	var worst time.Duration
	for kind, symptom := range symptoms {
		g := &f.gauges[kind]
		g.endSpell()
		part := time.Duration(symptom.perBlock) * g.lasting()
		own.lasting, own.mean = own.lasting+part, own.mean+time.Duration(symptom.perBlock)*g.mean()
		if part > worst {
			worst, own.cause = part, fmt.Sprintf(symptom.text, g.lasting().Round(time.Millisecond))
		}
	}
	if held := f.heldUp(); held > 0 {
		// The followers may see the same losses as this validator does.
		more := max(held-time.Duration(symptoms[badLinks].perBlock)*f.gauges[badLinks].lasting(), 0)
		own.lasting, own.mean = own.lasting+more, own.mean+more
		if held > worst {
			own.cause = fmt.Sprintf("its links lose or hold up packets: its followers say that they delay a block by %v", held)
		}
	}
	if names := f.unreached(); len(names) > 0 {
		slowPath := offerWithin * time.Duration(len(names))
		own.lasting, own.mean = own.lasting+slowPath, own.mean+slowPath
		own.cause = "it cannot reach " + strings.Join(names, ", ") + ", which other seats can"
	}
	return own
}

// unreached names the ledgers of which this validator reaches no seat, or none that carries batches.
func (f *fitness) unreached() []string {
	names := f.carrier.cutOffFrom(f.now)
	if f.CutOff != nil {
		names = append(names, f.CutOff()...)
	}
	slices.Sort(names)
	return slices.Compact(names)
}

func (f *fitness) assess(own handicap) {
	if !rule.Handicaps.In(f.view.Format) {
		return
	}
	lame := f.now.Before(f.lameUntil)
	if lame && f.inOffice.lasting > own.lasting {
		own = f.inOffice
	}
	f.report(own.mean)
	if own.lasting <= 2*median(f.handicaps[:f.view.Validators.Seats()])+leastHandicap+f.usualStretch()/2 {
		f.cause = ""
		return
	}
	f.cause = own.cause
	if f.leads() && !lame {
		f.inOffice, f.lameUntil = own, f.now.Add(lameFor)
		f.Log.Warn("giving up the lead", "because", own.cause)
	}
}

func median[T cmp.Ordered](values []T) T { return slices.Sorted(slices.Values(values))[len(values)/2] }

// report tells the other seats of a handicap that has changed by much.
func (f *fitness) report(own time.Duration) {
	told := f.handicaps[f.seat]
	if f.reported && (own-told).Abs() < max(told/4, leastHandicap/2) {
		return
	}
	f.handicaps[f.seat], f.reported = own, true
	f.sendWithin(f.pace.gap(), f.otherSeats(), mesh.Clock, &nodepb.Pulse{HandicapMs: new(uint32(own.Milliseconds()))})
}

func (f *fitness) takePulse(from mesh.Peer, pulse *nodepb.Pulse) {
	seat := f.view.Validators.Seat(from.Key[:])
	if seat >= 0 && pulse.HandicapMs != nil {
		f.handicaps[seat] = time.Duration(pulse.GetHandicapMs()) * time.Millisecond
	}
	if seat >= 0 && pulse.GetHeldUpMs() > 0 && f.leads() {
		f.holdUps[seat] = holdUp{time.Duration(pulse.GetHeldUpMs()) * time.Millisecond, f.now}
	}
}

func (f *fitness) newLeader() {
	f.leaderLinks = leaderLinks{}
	f.reportAgain()
}

// reportAgain is called for a new link, and when a seat has changed hands.
func (f *fitness) reportAgain() { f.reported = false }
