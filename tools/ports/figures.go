package main

import (
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"text/tabwriter"
	"time"

	"harbourline.example/calltree/client"
)

// phase lasts from the beginning of one fault to that of the next.
type phase struct {
	name  string
	began time.Time
}

// printFigures prints a line for each way in which the deals that were due in a phase have ended.
func printFigures(deals []*deal, phases []phase) {
	table := tabwriter.NewWriter(os.Stdout, 0, 0, 2, ' ', 0)
	defer table.Flush()
	fmt.Fprintln(table, "phase\tdeals\tended\tcount\ta second\tp50 ms\tp99 ms\tmost ms")
	for i, p := range phases[:len(phases)-1] {
		end, groups := phases[i+1].began, map[string][]time.Duration{}
		for _, d := range deals {
			if d.due.Before(p.began) && i > 0 || !d.due.Before(end) {
				continue
			}
			for _, group := range d.groups() {
				groups[group] = append(groups[group], d.took)
			}
		}
		for _, group := range slices.Sorted(maps.Keys(groups)) {
			took := groups[group]
			slices.Sort(took)
			n := len(took)
			fmt.Fprintf(table, "%s\t%s\t%d\t%.0f\t%d\t%d\t%d\n", p.name, group, n, float64(n)/end.Sub(p.began).Seconds(),
				took[n/2].Milliseconds(), took[n*99/100].Milliseconds(), took[n-1].Milliseconds())
		}
	}
}

func (d *deal) groups() []string {
	ended := "booked"
	switch failure, _ := errors.AsType[*client.Error](d.err); {
	case errors.Is(d.err, client.ErrRejected):
		ended = "rejected"
	case failure != nil:
		ended = failure.Code
	case d.err != nil:
		ended = "failed"
	case d.native():
		ended = "applied"
	case d.Payment.Payer == 0:
		return []string{"port\tbooked", "port, hot row\tbooked"}
	}
	if d.native() {
		return []string{"native\t" + ended}
	}
	return []string{"port\t" + ended}
}
