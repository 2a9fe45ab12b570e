package bench

import (
	"context"
	"fmt"
	"io"
	"text/tabwriter"
	"time"

	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/geography"
)

// hopPhases are those of calltree_block_phase_seconds that a hop passes through.
var hopPhases = []string{"wait", "check", "order", "decode", "execute", "certify", "publish"}

// Hop says where the time of one ledger's blocks went, in the third quarter of a run, by the metrics of the seat that led most.
type Hop struct {
	Ledger     string  `json:"ledger"`
	Site       string  `json:"site,omitzero"`
	BlocksPerS float64 `json:"blocks_per_s"`
	// MeanMs is by phase.
	MeanMs map[string]float64 `json:"mean_ms"`
	// WiresMs is what the wires alone take from a proposal until another ledger's leader has its certificate, on average.
	WiresMs float64 `json:"wires_ms"`
}

// total is the sum and count of a histogram.
type total struct{ seconds, count float64 }

func (d *driver) measureHops(ctx context.Context) (hops []Hop) {
	n, quarter := d.network, workload.Milliseconds(d.workload.EndMs/4)
	if n.devnet == nil || !sleep(ctx, 2*quarter) {
		return nil
	}
	before, began := n.work(ctx), time.Now()
	sleep(ctx, quarter)
	after, atMs, took := n.work(ctx), d.nowMs(), time.Since(began)
	for _, v := range n.validators() {
		then, now := before[v.PID], after[v.PID]
		blocks := now.Blocks - then.Blocks
		if led := now.phases["order"].count - then.phases["order"].count; 2*led <= blocks || blocks <= 0 {
			continue
		}
		hop := Hop{Ledger: v.Ledger, Site: d.siteOf(v.Ledger, v.Seat, atMs), BlocksPerS: blocks / took.Seconds()}
		hop.MeanMs = map[string]float64{}
		for _, phase := range hopPhases {
			a, b := then.phases[phase], now.phases[phase]
			hop.MeanMs[phase] = 1000 * (b.seconds - a.seconds) / max(b.count-a.count, 1)
		}
		hops = append(hops, hop)
	}
	if layout := d.layoutAt(atMs); layout != nil {
		d.addWires(hops, layout)
	}
	return hops
}

func (d *driver) addWires(hops []Hop, layout *geography.Layout) {
	for i, from := range hops {
		for _, to := range hops {
			if to.Ledger != from.Ledger {
				wires := layout.Hop(d.network.Client.Trust().Validators(from.Ledger), from.Site, to.Site)
				hops[i].WiresMs += 1000 * wires.Seconds() / float64(len(hops)-1)
			}
		}
	}
}

// layoutAt returns the layout that the workload has in force at a time, without its silent sites, or nil.
func (d *driver) layoutAt(atMs float64) (layout *geography.Layout) {
	var whole *geography.Layout
	for _, line := range d.workload.Faults {
		switch {
		case line.AtMs > atMs:
		case line.Kind == "sites", line.Kind == "delay":
			whole, layout = line.Layout, line.Layout
		case line.Kind == "outage":
			layout = layout.Without(line.Site)
		case line.Kind == "heal":
			layout = whole
		}
	}
	return layout
}

// PrintAccount says where a deal's time went.
func (r *Report) PrintAccount(out io.Writer) {
	table := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Hops) > 0 {
		fmt.Fprint(table, "mean ms\tleader\tblocks/s")
		for _, phase := range hopPhases {
			fmt.Fprint(table, "\t", phase)
		}
		fmt.Fprintln(table, "\twires")
	}
	for _, hop := range r.Hops {
		fmt.Fprintf(table, "%s\t%s\t%.1f", hop.Ledger, hop.Site, hop.BlocksPerS)
		for _, phase := range hopPhases {
			fmt.Fprintf(table, "\t%.1f", hop.MeanMs[phase])
		}
		fmt.Fprintf(table, "\t%.1f\n", hop.WiresMs)
	}
	fmt.Fprintln(table)
	_ = table.Flush() // As with Fprintln, a reader that has gone is not the run's failure.
	if r.Figures != nil {
		r.PrintStages(out)
	}
}
