package bench

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/scenario/canvass"
)

const leadersEvery = 500 * time.Millisecond

// Term is a time in which one seat led a ledger. It lasts until the ledger's next.
type Term struct {
	Ledger string  `json:"ledger"`
	FromMs float64 `json:"from_ms"`
	Seat   int     `json:"seat"`
	// Site is set if the workload has placed the validators.
	Site string `json:"site,omitzero"`
}

// watchLeaders asks one validator of each ledger who leads, and keeps to that one for as long as it is ready.
func (d *driver) watchLeaders(ctx context.Context) []Term {
	terms, _ := canvass.Each(d.network.ledgers, func(_ int, ledger string) (terms []Term, _ error) {
		for turn, running := 0, true; running; running = sleep(ctx, leadersEvery) {
			atMs := d.nowMs()
			switch seat := d.network.leader(ctx, ledger, turn); {
			case seat < 0:
				turn++
			case len(terms) == 0 || terms[len(terms)-1].Seat != seat:
				terms = append(terms, Term{ledger, atMs, seat, d.siteOf(ledger, seat, atMs)})
			}
		}
		return terms, nil
	})
	return slices.Concat(terms...)
}

// leader returns the seat that one validator takes for the leader, or -1.
func (n *Network) leader(ctx context.Context, ledger string, turn int) int {
	ctx, cancel := context.WithTimeout(ctx, sampleTime)
	defer cancel()
	validators, err := n.Client.Validators(ledger)
	if err != nil {
		return -1
	}
	health, err := validators[turn%len(validators)].Health(ctx)
	if err != nil || !health.Ready {
		return -1
	}
	return int(health.Leader)
}

func (d *driver) siteOf(ledger string, seat int, atMs float64) string {
	if layout := d.layoutAt(atMs); layout != nil {
		return layout.SiteOf(ledger, seat)
	}
	return ""
}

// printTerms says nothing of a run in one place whose leaders never changed.
func printTerms(out io.Writer, terms []Term) {
	const mostShown = 8
	if !slices.ContainsFunc(terms, func(t Term) bool { return t.Site != "" || t.Seat != 0 }) {
		return
	}
	for heading := "Leaders"; len(terms) > 0; heading = "" {
		ledger, shown := terms[0].Ledger, []string(nil)
		for ; len(terms) > 0 && terms[0].Ledger == ledger; terms = terms[1:] {
			shown = append(shown, strings.TrimSpace(fmt.Sprintf("%.1f s: seat %d %s", terms[0].FromMs/1000, terms[0].Seat, terms[0].Site)))
		}
		if more := len(shown) - mostShown; more > 0 {
			shown = slices.Replace(shown, mostShown-1, len(shown)-1, fmt.Sprint(more, " more"))
		}
		fmt.Fprintf(out, "%-11s %-9s from %s\n", heading, ledger, strings.Join(shown, "; "))
	}
}
