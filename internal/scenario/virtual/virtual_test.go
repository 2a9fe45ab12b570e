package virtual

import (
	"flag"
	"fmt"
	"os"
	"strings"
	"testing"
	"time"

	"harbourline.example/calltree/internal/scenario/figures"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/seven"
)

var (
	mixName  = flag.String("name", "standard", "the named workload")
	rate     = flag.Float64("rate", 100, "deals a second")
	duration = flag.Duration("duration", 2*time.Second, "how long the load lasts")
	idle     = flag.Duration("idle", 5*time.Second, "how long the ledgers run before the load")
	unit     = flag.Duration("unit", 50*time.Microsecond, "a sixth of the time that executing a block takes")
	seed     = flag.Uint64("seed", 1, "of the workload and the machines")
	format   = flag.Uint("format", 0, "the ledgers' format, if not the newest")
	timeline = flag.Bool("timeline", false, "print each second and each kind of call")
	story    = flag.Bool("story", false, "print the blocks, faults and changes of leader")
)

// With -v this prints the latencies. No deal can beat the wires, on each of the seven blocks that it needs.
func TestLatency(t *testing.T) {
	fourSites, europe := workload.FourSites(workload.Genesis{}), workload.FourSites(workload.Genesis{})
	europe.Seats, europe.Ledgers = europe.Ledgers[workload.Pool], nil
	for _, c := range []struct {
		name string
		Options
		quorumTripMs float64
	}{
		{"one-site", Options{Layout: &geography.Layout{Seats: geography.Sites{geography.London}}}, 0},
		{"four-sites", Options{Layout: fourSites}, 15},
		{"led-from-london", Options{Layout: europe}, 15},
		{"without-london", Options{Layout: fourSites, Silent: geography.London}, 86},
		{"without-virginia", Options{Layout: fourSites, Silent: geography.Virginia}, 15},
		{"80ms-apart", Options{Layout: geography.Apart(workload.Kinds, seven.Seats, 80)}, 80},
		{"regions", Options{Layout: workload.WorldRegions(workload.Genesis{})}, 40},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			report := measure(t, c.Options)
			saved, applied, stated := report.Saved.P50Ms, report.Applied.P50Ms, report.Stated.P50Ms
			if applied == nil || *applied < 7*c.quorumTripMs || *saved >= *applied || *applied > *stated {
				t.Error("those latencies are impossible")
			}
		})
	}
}

// With -name sick-flap:london -duration 40s -v, this prints what the benchmark would of that workload.
func TestNamed(t *testing.T) {
	if *mixName == "standard" {
		t.Skip("it needs -name")
	}
	report := measure(t, Options{Layout: workload.FourSites(workload.Genesis{})})
	report.Applied.PrintSummary(t.Output())
	if report.Applied.Refused > 0 {
		t.Error("deals were refused")
	}
}

func measure(t *testing.T, options Options) *Report {
	t.Helper()
	mix, err := workload.Lookup(*mixName)
	if err != nil {
		t.Fatal(err)
	}
	mix.Rate, mix.Duration, mix.Seed, mix.Accounts = *rate, *duration, *seed, max(200, 2*int(*rate))
	w, err := mix.Generate()
	if err != nil {
		t.Fatal(err)
	}
	options.Idle, options.Unit, options.Format = *idle, *unit, uint32(*format)
	if *story {
		options.Story = os.Stdout
	}
	report, err := Run(w, options)
	if err != nil {
		t.Fatal(err)
	}
	var text strings.Builder
	if *timeline {
		text.WriteString("\n")
		report.Applied.PrintSeconds(&text)
		report.Applied.Print(&text)
	}
	both := func(f *figures.Figures) string { return figures.Latency(f.P50Ms) + "/" + figures.Latency(f.P99Ms) }
	fmt.Fprintf(&text, "%s: p50/p99 ms: saved %s, applied %s, by the root's word %s; %d refused; %.1f blocks a second\nleaders: %s",
		t.Name(), both(report.Saved), both(report.Applied), both(report.Stated), report.Applied.Refused, report.BlocksPerS,
		strings.Join(report.Leaders, ", "))
	t.Log(text.String())
	return report
}
