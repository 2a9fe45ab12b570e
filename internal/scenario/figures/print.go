package figures

import (
	"cmp"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"text/tabwriter"

	"harbourline.example/calltree/internal/scenario/history"
)

const (
	groupHeadings = "count\tcommitted\trejected\trefused\tp50 ms\tp99 ms\tslowest\twithin 5 s"
	faultsShown   = 2
)

func (g Group) cells() string {
	return fmt.Sprintf("%d\t%d\t%d\t%d\t%s\t%s\t%.0f\t%s",
		g.Count, g.Committed, g.Rejected, g.Refused, Latency(g.P50Ms), Latency(g.P99Ms), g.SlowestMs, g.timely())
}

// Latency shows milliseconds, or a dash for a latency that has no end.
func Latency(ms *float64) string {
	if ms == nil {
		return "-"
	}
	return fmt.Sprintf("%.0f", *ms)
}

func words(all ...string) string { return strings.Join(strings.Fields(strings.Join(all, " ")), " ") }

func table(out io.Writer, headings string, rows func(row func(format string, args ...any))) {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintln(w, headings)
	rows(func(format string, args ...any) { fmt.Fprintf(w, format+"\n", args...) })
	fmt.Fprintln(w)
	_ = w.Flush() // As with Fprintln, a reader that has gone is not the run's failure.
}

// Print writes the figures as tables.
func (f *Figures) Print(out io.Writer) {
	table(out, "call\t"+groupHeadings, func(row func(string, ...any)) {
		for _, name := range slices.Sorted(maps.Keys(f.Calls)) {
			row("%s\t%s", name, f.Calls[name].cells())
		}
		if f.BusiestDeals.Count*4 > f.Count {
			row("deals of %s\t%s", f.Busiest, f.BusiestDeals.cells())
			row("deals of the others\t%s", f.OthersDeals.cells())
		}
		row("all deals\t%s", f.cells())
	})
	if len(f.Outcomes) > 0 {
		table(out, "outcome, code and cause\tcount", func(row func(string, ...any)) {
			for _, name := range slices.Sorted(maps.Keys(f.Outcomes)) {
				row("%s\t%d", name, f.Outcomes[name])
			}
		})
	}
	if len(f.Periods) > 0 {
		table(out, "from minute\t"+groupHeadings, func(row func(string, ...any)) {
			for period, group := range f.Periods {
				row("%d\t%s", period*periodMinutes, group.cells())
			}
		})
	}
	if len(f.Phases) > 0 {
		f.printPhases(out)
	}
	if f.Trouble != nil {
		f.Trouble.print(out)
	}
}

func (f *Figures) printPhases(out io.Writer) {
	table(out, "from\tfaults\ttook ms\t"+groupHeadings+"\tpause ms", func(row func(string, ...any)) {
		for _, p := range f.Phases {
			row("%.1f s\t%s\t%.0f\t%s\t%.0f", p.FromMs/1000, p.title(), p.TookMs, p.cells(), p.PauseMs)
		}
	})
	table(out, "from\tsecond half: p50 ms\tp99 ms\tworst second\tits p99 ms\tp99 under 1 s after", func(row func(string, ...any)) {
		for _, p := range f.Phases {
			if p.Count > 0 {
				row("%.1f s\t%s\t%s\t%d\t%s\t%.1f s", p.FromMs/1000, Latency(p.Settled.P50Ms), Latency(p.Settled.P99Ms),
					p.Worst.Second, Latency(p.Worst.P99Ms), p.Worst.SlowUntilMs/1000)
			}
		}
	})
	for _, p := range f.Phases {
		if p.Partition != nil {
			p.Partition.print(out, p.title())
		}
		if p.ReleasedMs != nil {
			fmt.Fprintf(out, "Nothing old was held %.0f ms after the heal at %.1f s.\n\n", *p.ReleasedMs, p.FromMs/1000)
		}
	}
}

func (p Phase) title() string {
	if len(p.Faults) > faultsShown {
		return fmt.Sprintf("%s and %d more", p.Faults[0], len(p.Faults)-1)
	}
	return cmp.Or(strings.Join(p.Faults, ", "), "none")
}

func (p *Partition) print(out io.Writer, title string) {
	table(out, title+"\t"+groupHeadings, func(row func(string, ...any)) {
		row("bystanders before\t%s", p.Before.cells())
		row("bystanders\t%s", p.Bystanders.cells())
		row("dependants\t%s", p.Dependants.cells())
		row("%d refusals named what is missing. The slowest refusal took %.0f ms.", p.Named, p.SlowestRefusalMs)
		row("Stranded in the first 3 s: %s. At the end: %s.", counted(p.StrandedFirst), counted(p.StrandedLast))
		row("Old holds for roots within reach: at most %d.", p.OldForOthers)
	})
}

func counted(c history.Counts) string {
	return fmt.Sprintf("%d locks, %d inserts, %d reservations", c.Locks, c.Inserts, c.Reservations)
}

// PrintSeconds writes a row for each second.
func (f *Figures) PrintSeconds(out io.Writer) {
	table(out, "second\t"+groupHeadings+"\tapplied", func(row func(string, ...any)) {
		for second, s := range f.Seconds {
			row("%d\t%s\t%d", second, s.cells(), s.Applied)
		}
	})
}
