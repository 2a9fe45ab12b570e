// Package figures works out throughput, latency and the effect of each fault from a run's history.
package figures

import (
	"bytes"
	"cmp"
	"maps"
	"math"
	"slices"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

// Figures describe one run.
type Figures struct {
	// Group covers the deals, one for each id.
	Group
	CommittedPerS float64 `json:"committed_per_s"`
	// Cold covers those that were due in the first 10 s, and Warm the rest.
	Cold    Group    `json:"cold"`
	Warm    Group    `json:"warm"`
	Trouble *Trouble `json:"trouble,omitzero"`
	// Outcomes counts every call and read that did not simply succeed, by outcome, code and the ledger that caused it.
	Outcomes map[string]int `json:"outcomes,omitempty"`
	// Calls has a group for each method, and one for reads.
	Calls map[string]Group `json:"calls"`
	// Busiest is the member that submitted the most deals.
	Busiest      string   `json:"busiest"`
	BusiestDeals Group    `json:"busiest_deals"`
	OthersDeals  Group    `json:"others_deals"`
	PeakLocks    int      `json:"peak_locks"`
	Phases       []Phase  `json:"phases,omitempty"`
	Seconds      []Second `json:"seconds"`
	Worst        Worst    `json:"worst"`
	Stages       []Stages `json:"stages,omitempty"`
	// Periods has the deals that were due in each ten minutes, if the run was longer than that.
	Periods []Group `json:"periods,omitempty"`
}

// Group sums up some calls. A latency is nil if it falls among those that were refused, which count as endlessly slow.
type Group struct {
	Count     int      `json:"count"`
	Committed int      `json:"committed"`
	Rejected  int      `json:"rejected"`
	Refused   int      `json:"refused"`
	Unknown   int      `json:"unknown"`
	P50Ms     *float64 `json:"p50_ms"`
	P99Ms     *float64 `json:"p99_ms"`
	SlowestMs float64  `json:"slowest_ms"` // of those that were committed or rejected
	Timely    int      `json:"timely"`     // those that were, within 5 s
}

// Second covers the deals that were due in one second, and counts those that were applied in it.
type Second struct {
	Group
	Applied int `json:"applied"`
}

type outcome uint8

const (
	unknown outcome = iota
	committed
	rejected
	refused
)

var outcomes = map[string]outcome{
	history.Committed: committed, history.Read: committed, history.Rejected: rejected, history.Refused: refused,
}

// ledgers is a set of kinds of ledger.
type ledgers uint8

func ledgersOf(kinds ...string) (set ledgers) {
	for _, kind := range kinds {
		_, kind = workload.SplitRegion(kind)
		set |= 1 << slices.Index(workload.Kinds, kind)
	}
	return set
}

// method is something that a line can ask for.
type method struct {
	name  string
	needs ledgers // whatever its arguments
}

const (
	otherMethod = iota
	readMethod
)

var methods = []method{
	otherMethod: {name: "other"},
	readMethod:  {name: "read"},
	{workload.Sell, ledgersOf(workload.Title, workload.Customs, workload.Cash)},
	{workload.Finance, ledgersOf(workload.Cash, workload.Title, workload.Pool, workload.Insurance, workload.Customs)},
	{workload.Repay, ledgersOf(workload.Pool, workload.Title, workload.Cash)},
	{workload.Remit, ledgersOf(workload.FX, workload.Customs, workload.Cash)},
	{workload.Inspect, ledgersOf(workload.Title, workload.Pool)},
	{workload.Statement, ledgersOf(workload.Pool)},
	{workload.Transfer, ledgersOf(workload.Cash)},
	{workload.SetRate, ledgersOf(workload.FX)},
	{workload.SetTariff, ledgersOf(workload.Customs)},
}

// sample is one call or read, small enough to keep for every one of a long run.
type sample struct {
	atMs, waitMs      float32
	lastSentMs        float32 // after atMs
	outcome           outcome
	method, submitter uint8
	needs             ledgers
	blames            ledgers // the ledger that a refusal names as unavailable
}

func (s sample) endMs() float64 { return float64(s.atMs) + float64(s.waitMs) }
func (s sample) deal() bool     { return workload.IsDeal(methods[s.method].name) }

// Tally gathers a run's figures.
type Tally struct {
	workload *workload.Workload
	samples  []sample
	repeats  map[string]int // where each repeated id's sample is
	outcomes map[string]int
	faults   []*history.Line
	holds    []*history.Line
	stages   stageSums
}

// NewTally starts a tally for a run of a workload.
func NewTally(w *workload.Workload) *Tally {
	return &Tally{workload: w, repeats: map[string]int{}, outcomes: map[string]int{}, stages: stageSums{}}
}

// Add takes the next pair that history.Join gives.
func (t *Tally) Add(pair history.Pair) {
	answer := cmp.Or(pair.Answer, &history.Line{Outcome: history.Unknown})
	switch {
	case pair.Asked != nil:
		t.addAnswer(pair.Asked, answer)
	case answer.Holds != nil:
		t.holds = append(t.holds, answer)
	case answer.Kind != "":
		t.faults = append(t.faults, answer)
	}
}

func (t *Tally) addAnswer(asked *workload.Line, answer *history.Line) {
	s := newSample(asked, answer)
	if s.outcome != committed {
		t.outcomes[words(answer.Outcome, answer.Code, answer.Ledger)]++
	}
	if first, seen := t.repeats[asked.ID]; seen {
		if s.outcome == committed && t.samples[first].outcome != committed {
			t.samples[first] = s
		}
		return
	}
	if t.workload.Repeated[asked.ID] && asked.Read == "" {
		t.repeats[asked.ID] = len(t.samples)
	}
	t.samples = append(t.samples, s)
	if s.deal() && answer.Commit != nil {
		t.stages.add(asked.AtMs, answer)
	}
}

func newSample(asked *workload.Line, answer *history.Line) sample {
	endMs := max(answer.SavedMs, answer.DoneMs)
	if answer.Commit != nil {
		endMs = answer.AppliedMs
	}
	s := sample{atMs: float32(asked.AtMs), waitMs: float32(endMs - asked.AtMs), outcome: outcomes[answer.Outcome]}
	s.lastSentMs = float32(max(answer.SentMs, answer.LastSentMs, asked.AtMs) - asked.AtMs)
	if asked.Read != "" {
		s.method = readMethod
		return s
	}
	_, name := workload.SplitRegion(asked.Call)
	s.method = uint8(max(otherMethod, slices.IndexFunc(methods, func(m method) bool { return m.name == name })))
	s.submitter = uint8(slices.Index(workload.Members, asked.Signers[0]))
	s.needs = methods[s.method].needs
	if s.deal() && bytes.Contains(asked.Args, []byte(`"insurer"`)) {
		s.needs |= ledgersOf(workload.Insurance)
	}
	if s.deal() && name != workload.Finance && !bytes.Contains(asked.Args, []byte(`"USD"`)) {
		s.needs |= ledgersOf(workload.FX)
	}
	if answer.Code == "unavailable" && slices.Contains(workload.Kinds, answer.Ledger) {
		s.blames = ledgersOf(answer.Ledger)
	}
	return s
}

// Figures works out the figures of what has been added.
func (t *Tally) Figures() *Figures {
	byTime := func(a, b *history.Line) int { return cmp.Compare(a.AtMs, b.AtMs) }
	slices.SortStableFunc(t.faults, byTime)
	slices.SortStableFunc(t.holds, byTime)
	deals := where(t.samples, sample.deal)
	f := &Figures{
		Group: summarize(deals), CommittedPerS: committedPerSecond(deals), Outcomes: t.outcomes, Calls: map[string]Group{},
		Phases: t.phases(), Seconds: seconds(deals), Worst: worstOf(deals, 0), Stages: t.stages.bands(), Periods: periods(deals),
		Cold: summarize(where(deals, period{0, coldMs}.due)), Warm: summarize(where(deals, period{coldMs, math.Inf(1)}.due)),
		Trouble: t.trouble(deals),
	}
	for index, samples := range groupBy(t.samples, func(s sample) int { return int(s.method) }) {
		f.Calls[methods[index].name] = summarize(samples)
	}
	if submitted := groupBy(deals, func(s sample) int { return int(s.submitter) }); len(submitted) > 0 {
		byDeals := func(a, b int) int { return len(submitted[a]) - len(submitted[b]) }
		busiest := slices.MaxFunc(slices.Sorted(maps.Keys(submitted)), byDeals)
		f.Busiest, f.BusiestDeals = workload.Members[busiest], summarize(submitted[busiest])
		f.OthersDeals = summarize(where(deals, func(s sample) bool { return int(s.submitter) != busiest }))
	}
	for _, line := range t.holds {
		locks := 0
		for _, held := range line.Holds {
			locks += held.Locks
		}
		f.PeakLocks = max(f.PeakLocks, locks)
	}
	return f
}

func where(samples []sample, keep func(sample) bool) (kept []sample) {
	for _, s := range samples {
		if keep(s) {
			kept = append(kept, s)
		}
	}
	return kept
}

func groupBy(samples []sample, key func(sample) int) map[int][]sample {
	groups := map[int][]sample{}
	for _, s := range samples {
		groups[key(s)] = append(groups[key(s)], s)
	}
	return groups
}

func summarize(samples []sample) Group {
	var counts [refused + 1]int
	waits := make([]float32, 0, len(samples))
	for _, s := range samples {
		counts[s.outcome]++
		if s.outcome == committed || s.outcome == rejected {
			waits = append(waits, s.waitMs)
		}
	}
	slices.Sort(waits)
	quantile := func(q float64) *float64 {
		if rank := int(q * float64(len(samples))); rank < len(waits) {
			return new(tenths(float64(waits[rank])))
		}
		return nil
	}
	g := Group{
		Count: len(samples), Committed: counts[committed], Rejected: counts[rejected], Refused: counts[refused],
		Unknown: counts[unknown], P50Ms: quantile(0.5), P99Ms: quantile(0.99),
	}
	g.Timely, _ = slices.BinarySearch(waits, math.Nextafter32(timelyMs, math.MaxFloat32))
	if len(waits) > 0 {
		g.SlowestMs = tenths(float64(waits[len(waits)-1]))
	}
	return g
}

func tenths(ms float64) float64 { return math.Round(ms*10) / 10 }

// committedPerSecond counts from the first deal's due time until the last commit was applied.
func committedPerSecond(deals []sample) float64 {
	firstMs, lastMs, commits := math.Inf(1), 0.0, 0.0
	for _, s := range deals {
		firstMs = min(firstMs, float64(s.atMs))
		if s.outcome == committed {
			lastMs, commits = max(lastMs, s.endMs()), commits+1
		}
	}
	if lastMs <= firstMs {
		return 0
	}
	return math.Round(commits * 1000 / (lastMs - firstMs))
}

const periodMinutes = 10

func periods(deals []sample) (groups []Group) {
	for period, due := range groupBy(deals, func(s sample) int { return int(s.atMs / (periodMinutes * 60_000)) }) {
		groups = append(groups, make([]Group, max(0, period+1-len(groups)))...)
		groups[period] = summarize(due)
	}
	if len(groups) < 2 {
		return nil
	}
	return groups
}

func seconds(deals []sample) (timeline []Second) {
	at := func(second int) *Second {
		timeline = append(timeline, make([]Second, max(0, second+1-len(timeline)))...)
		return &timeline[second]
	}
	for second, due := range groupBy(deals, func(s sample) int { return int(s.atMs / 1000) }) {
		at(second).Group = summarize(due)
	}
	for _, s := range deals {
		if s.outcome == committed {
			at(int(min(max(s.endMs(), 0), 2*workload.MaxMs)/1000)).Applied++
		}
	}
	return timeline
}
