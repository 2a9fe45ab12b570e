package figures

import (
	"math"
	"slices"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
)

const (
	togetherMs = 100  // faults this close begin one phase
	noticeMs   = 3000 // how long the healthy ledgers get to notice a partition
)

// Phase is the time from some faults until the next ones, or before the first. Its group is the deals due in it.
type Phase struct {
	FromMs float64  `json:"from_ms"`
	Faults []string `json:"faults"`
	// TookMs is the longest that one of the faults took to take effect.
	TookMs float64 `json:"took_ms"`
	Group
	// Settled is the deals of the phase's second half.
	Settled Group `json:"settled"`
	Worst   Worst `json:"worst"`
	// PauseMs is the longest that any one ledger went without a deal being applied, counting pauses that end in this
	// phase or begin in it.
	PauseMs   float64    `json:"pause_ms"`
	Partition *Partition `json:"partition,omitzero"`
	// ReleasedMs, after a heal, is how long it took until every ledger answered and held nothing old.
	ReleasedMs *float64 `json:"released_ms,omitzero"`
}

// Partition describes a phase in which a ledger is missing, or a link between two is.
type Partition struct {
	// Bystanders are the calls that do not need what is missing, and Before is the same kinds of call until then.
	Bystanders Group `json:"bystanders"`
	Before     Group `json:"before"`
	// Dependants are the other calls. Of those refused, Named were refused as unavailable in the name of what is missing.
	Dependants       Group   `json:"dependants"`
	Named            int     `json:"named"`
	SlowestRefusalMs float64 `json:"slowest_refusal_ms"`
	// What the healthy ledgers held for a missing root: from the phase's first 3 s, and at its end. A sample tells a
	// hold's root only once it is old, so the first is taken that much later.
	StrandedFirst history.Counts `json:"stranded_first"`
	StrandedLast  history.Counts `json:"stranded_last"`
	// OldForOthers is the most that they held for over 2 s for roots that they can reach, from 3 s into the phase.
	OldForOthers int `json:"old_for_others"`
}

type period struct{ fromMs, untilMs float64 }

func (p period) has(ms float64) bool { return p.fromMs <= ms && ms < p.untilMs }
func (p period) due(s sample) bool   { return p.has(float64(s.atMs)) }

func (t *Tally) phases() (phases []Phase) {
	if len(t.faults) == 0 || t.workload.Trouble != nil {
		return nil
	}
	deals := where(t.samples, sample.deal)
	pauses := longPauses(deals, t.workload.EndMs)
	var begun []*history.Line
	for fromMs, left := 0.0, t.faults; ; {
		together := slices.IndexFunc(left, func(f *history.Line) bool { return f.AtMs > fromMs+togetherMs })
		if together < 0 {
			together = len(left)
		}
		during := period{fromMs, math.Inf(1)}
		begun, left = left[:together], left[together:]
		if len(left) > 0 {
			during.untilMs = left[0].AtMs
		}
		phases = append(phases, t.phase(during, begun, deals, pauses))
		if len(left) == 0 {
			return phases
		}
		fromMs = during.untilMs
	}
}

func (t *Tally) phase(during period, faults []*history.Line, deals []sample, pauses []period) Phase {
	due, later := where(deals, during.due), period{(during.fromMs + min(during.untilMs, t.workload.EndMs)) / 2, during.untilMs}
	p := Phase{
		FromMs: during.fromMs, Group: summarize(due), Settled: summarize(where(due, later.due)), Worst: worstOf(due, during.fromMs),
	}
	for _, pause := range pauses {
		if pause.untilMs > during.fromMs && pause.fromMs < during.untilMs-togetherMs {
			p.PauseMs = max(p.PauseMs, tenths(pause.untilMs-max(pause.fromMs, during.fromMs)))
		}
	}
	for _, f := range faults {
		p.Faults, p.TookMs = append(p.Faults, f.String()), max(p.TookMs, tenths(f.DoneMs-f.AtMs))
		switch f.Kind {
		case "isolate", "cut", "split":
			if t.workload.Genesis.Regions <= 1 && f.Check(workload.Kinds) == nil {
				p.Partition = t.partition(f.Fault, period{during.fromMs, min(during.untilMs, t.workload.EndMs)})
			}
		case "heal":
			p.ReleasedMs = t.released(during)
		}
	}
	return p
}

// longPauses finds, for each ledger, the gaps between applied deals that use it, from its first until the load ends.
func longPauses(deals []sample, endMs float64) (pauses []period) {
	const shortestMs = 20
	for _, kind := range workload.Kinds {
		ledger, applied := ledgersOf(kind), []float64{endMs}
		for _, s := range deals {
			if s.outcome == committed && s.needs&ledger != 0 && s.endMs() < endMs {
				applied = append(applied, s.endMs())
			}
		}
		slices.Sort(applied)
		for i := 1; i < len(applied); i++ {
			if applied[i]-applied[i-1] >= shortestMs {
				pauses = append(pauses, period{applied[i-1], applied[i]})
			}
		}
	}
	return pauses
}

func (t *Tally) partition(f fault.Fault, during period) *Partition {
	missing := ledgersOf(f.Ledger)
	if f.Peer != "" {
		missing |= ledgersOf(f.Peer)
	}
	depends := func(s sample) bool { return s.needs&missing == missing }
	bystands := func(s sample) bool { return s.needs != 0 && !depends(s) }
	due := where(t.samples, during.due)
	p := &Partition{
		Bystanders: summarize(where(due, bystands)), Dependants: summarize(where(due, depends)),
		Before: summarize(where(t.samples, func(s sample) bool { return bystands(s) && s.endMs() < during.fromMs })),
	}
	for _, s := range where(due, depends) {
		if s.outcome == refused {
			p.SlowestRefusalMs = max(p.SlowestRefusalMs, tenths(float64(s.waitMs)))
		}
		if s.blames&missing != 0 {
			p.Named++
		}
	}
	for _, line := range t.holdsIn(period{during.fromMs + noticeMs, during.untilMs}) {
		stranded, others := oldHolds(line.Holds, f)
		p.StrandedLast, p.OldForOthers = stranded, max(p.OldForOthers, others.Locks+others.Inserts+others.Reservations)
		if line.AtMs < during.fromMs+noticeMs+limits.OldHoldMs {
			p.StrandedFirst = stranded
		}
	}
	return p
}

// oldHolds adds up what the healthy ledgers have held for long: for roots that they cannot reach, and for the others.
func oldHolds(sample map[string]history.Held, f fault.Fault) (stranded, others history.Counts) {
	for ledger, held := range sample {
		for root, old := range held.Old {
			switch {
			case f.Peer == "" && ledger == f.Ledger:
			case root == f.Ledger && (f.Peer == "" || ledger == f.Peer), root == f.Peer && ledger == f.Ledger:
				stranded = stranded.Plus(old)
			default:
				others = others.Plus(old)
			}
		}
	}
	return stranded, others
}

func (t *Tally) holdsIn(during period) []*history.Line {
	return slices.DeleteFunc(slices.Clone(t.holds), func(line *history.Line) bool { return !during.has(line.AtMs) })
}

func (t *Tally) released(during period) *float64 {
	for _, line := range t.holdsIn(during) {
		stranded, others := oldHolds(line.Holds, fault.Fault{})
		if len(line.Holds) == len(t.workload.Genesis.Ledgers()) && stranded.Plus(others) == (history.Counts{}) {
			return new(tenths(line.AtMs - during.fromMs))
		}
	}
	return nil
}
