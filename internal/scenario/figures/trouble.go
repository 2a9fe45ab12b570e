package figures

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/scenario/workload"
)

const (
	// coldMs is how long a network is taken to be warming up.
	coldMs = 10_000
	// timelyMs is when an instant payment begins to fail.
	timelyMs = 5000
	// A trouble has settled after settledMs, and an overload after overloadedMs.
	settledMs, overloadedMs = 5000, 9000
)

// Trouble has the figures of a workload that names a time of trouble. Its groups are the deals that were due in each part.
type Trouble struct {
	workload.Trouble
	Before Group `json:"before"`
	During Group `json:"during"`
	// Settled is the part of During from 5 s on. Others is the part of the members that the trouble does not name, if it names any.
	Settled Group  `json:"settled"`
	Others  *Group `json:"others,omitzero"`
	After   Group  `json:"after"`
	// Worst covers the trouble and all that follows it.
	Worst Worst `json:"worst"`
	// RecoveredMs is how long after its end the last second with a p99 over 1 s ended. It is nil if that was the run's last.
	RecoveredMs *float64 `json:"recovered_ms"`
	// AppliedPerS counts the deals that were applied from its tenth second on. Prompt is the share of those that took at most 1 s
	// from their last sending.
	AppliedPerS float64 `json:"applied_per_s"`
	Prompt      float64 `json:"prompt"`
}

func (t *Tally) trouble(deals []sample) *Trouble {
	named := t.workload.Trouble
	if named == nil {
		return nil
	}
	in := func(fromMs, untilMs float64) []sample { return where(deals, period{fromMs, untilMs}.due) }
	during, after := in(named.FromMs, named.UntilMs), in(named.UntilMs, math.Inf(1))
	f := &Trouble{
		Trouble: *named, Before: summarize(in(0, named.FromMs)), During: summarize(during), After: summarize(after),
		Settled: summarize(in(named.FromMs+settledMs, named.UntilMs)), Worst: worstOf(slices.Concat(during, after), named.FromMs),
	}
	if len(named.Members) > 0 {
		f.Others = new(summarize(where(during, func(s sample) bool {
			return !slices.Contains(named.Members, workload.Members[s.submitter])
		})))
	}
	if slowMs := worstOf(after, named.UntilMs).SlowUntilMs; named.UntilMs+slowMs < t.workload.EndMs {
		f.RecoveredMs = new(tenths(slowMs))
	}
	late := period{named.FromMs + overloadedMs, named.UntilMs}
	if applied := where(deals, func(s sample) bool { return s.outcome == committed && late.has(s.endMs()) }); len(applied) > 0 {
		prompt := where(applied, func(s sample) bool { return s.waitMs-s.lastSentMs <= slowMs })
		f.AppliedPerS = math.Round(float64(len(applied)) * 1000 / (late.untilMs - late.fromMs))
		f.Prompt = float64(len(prompt)) / float64(len(applied))
	}
	return f
}

// percent never rounds a share up.
func percent(share float64) string { return fmt.Sprintf("%.2f%%", math.Floor(share*10_000)/100) }

func (t *Trouble) print(out io.Writer) {
	table(out, "deals due\t"+groupHeadings, func(row func(string, ...any)) {
		row("before the trouble\t%s", t.Before.cells())
		row("in it, from %.1f to %.1f s\t%s", t.FromMs/1000, t.UntilMs/1000, t.During.cells())
		if t.Others != nil {
			row("in it, but not of %s\t%s", strings.Join(t.Members, " "), t.Others.cells())
		}
		row("in it, from 5 s on\t%s", t.Settled.cells())
		row("after it\t%s", t.After.cells())
	})
}

// PrintSummary writes the figures that targets are set in.
func (f *Figures) PrintSummary(out io.Writer) {
	fmt.Fprintf(out, "Deals       %.0f committed a second, p50 %s ms, p99 %s ms, %d of %d refused, %s within 5 s\n",
		f.CommittedPerS, Latency(f.P50Ms), Latency(f.P99Ms), f.Refused, f.Count, f.timely())
	if f.Warm.Count > 0 {
		fmt.Fprintf(out, "Start       the first 10 s had p50 %s ms and p99 %s ms, and the rest %s ms and %s ms\n",
			Latency(f.Cold.P50Ms), Latency(f.Cold.P99Ms), Latency(f.Warm.P50Ms), Latency(f.Warm.P99Ms))
	}
	fmt.Fprintf(out, "Seconds     the worst was second %d, with p99 %s ms; %d had a p99 over 1 s\n",
		f.Worst.Second, Latency(f.Worst.P99Ms), f.Worst.Slow)
	t := f.Trouble
	if t == nil {
		return
	}
	fmt.Fprintf(out, "Trouble     %d refused, p99 %s ms, %s within 5 s; the worst second's p99 %s ms",
		t.During.Refused, Latency(t.During.P99Ms), t.During.timely(), Latency(t.Worst.P99Ms))
	if t.Others != nil {
		fmt.Fprintf(out, "; the other members' p99 %s ms", Latency(t.Others.P99Ms))
	}
	fmt.Fprintln(out)
	if t.AppliedPerS > 0 {
		fmt.Fprintf(out, "            from its tenth second, %.0f were applied a second, %s within 1 s of their last sending\n",
			t.AppliedPerS, percent(t.Prompt))
	}
	if t.RecoveredMs == nil {
		fmt.Fprintln(out, "            p99 was still over 1 s when the load ended")
	} else {
		fmt.Fprintf(out, "            p99 was under 1 s again %.1f s after it\n", *t.RecoveredMs/1000)
	}
}

func (g Group) timely() string {
	if g.Count == 0 {
		return "-"
	}
	return percent(float64(g.Timely) / float64(g.Count))
}
