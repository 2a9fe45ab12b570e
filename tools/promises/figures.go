package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/tools/promises/judge"
	"harbourline.example/calltree/tools/promises/record"
)

const examplesShown = 5

type tally map[string]int

func (t tally) String() string {
	var parts []string
	for _, name := range slices.Sorted(maps.Keys(t)) {
		parts = append(parts, fmt.Sprintf("%s %d", strings.TrimSpace(name), t[name]))
	}
	return strings.Join(parts, ", ")
}

func printFigures(r *record.Record) {
	faults, sends, reads, withdrawals := tally{}, tally{}, tally{}, tally{}
	for _, fault := range r.Faults {
		kind, _, _ := strings.Cut(fault.Command, " ")
		faults[kind]++
	}
	for _, call := range r.Calls {
		for _, send := range call.Sends {
			sends[send.Relay+" "+string(send.Verdict)+" "+send.Code]++
		}
		if call.Withdrawal != nil {
			withdrawals[call.Withdrawal.Outcome.GetStatus().String()]++
		}
	}
	for _, read := range r.Reads {
		reads["answered "+read.Code]++
	}
	var lasted time.Duration
	if len(r.Faults) > 0 {
		lasted = r.Faults[len(r.Faults)-1].Done.Sub(r.Faults[0].Began).Round(time.Second)
	}
	fmt.Printf("  %d faults in %v: %v\n  %d calls, whose submissions were: %v\n  %d reads: %v\n",
		len(r.Faults), lasted, faults, len(r.Calls), sends, len(r.Reads), reads)
	var statements, changes, named int
	for _, book := range r.Books {
		for _, statement := range book.Statements[1:] {
			statements, changes = statements+1, changes+len(statement.Changes)
		}
	}
	for _, entry := range r.MemberFollowed {
		named += min(len(entry.Event.GetParties()), 1)
	}
	fmt.Printf("  %d listings; %d books, with %d statements of %d changes; %d events for a party; withdrawals: %v\n",
		len(r.Listings), len(r.Books), statements, changes, named, withdrawals)
	fmt.Printf("  %d trials; %d entries followed; %d sightings of overdue holds\n", len(r.Trials), len(r.Followed), len(r.Overdue))
	var fed int
	for _, feed := range r.Feeds {
		fed += len(feed.Deals)
	}
	fmt.Printf("  %d timers; %d deals in feeds of changes; %d payments outside, under %d ids\n",
		len(r.Timers), fed, len(r.Payments), len(r.Outside))
	fmt.Printf("  %d holds stranded by a long partition, and %d released late\n", r.Stranded, r.Held)
	printDeals(r.Calls)
}

// printDeals gives the rate at which deals were really sent, which is less than was asked for if the driver fell behind.
func printDeals(calls []*record.Call) {
	var sends []*record.Send
	var took []time.Duration
	for _, call := range calls {
		if send := call.Sends[0]; strings.HasPrefix(call.ID, record.DealPrefix) {
			sends = append(sends, send)
			if send.Verdict == record.Accepted {
				took = append(took, send.Saved.Sub(send.Sent).Round(time.Millisecond))
			}
		}
	}
	if len(took) == 0 {
		return
	}
	slices.Sort(took)
	seconds := sends[len(sends)-1].Sent.Sub(sends[0].Sent).Seconds()
	fmt.Printf("  %d deals were sent in %.1f s, and %d committed: %.0f a second, with p50 %v and p99 %v\n",
		len(sends), seconds, len(took), float64(len(took))/seconds, took[len(took)/2], took[len(took)*99/100])
}

func printReport(report judge.Report, took time.Duration) {
	fmt.Printf("  %d receipts verified, from %d blocks, through %d handovers\n", report.Receipts, report.Blocks, report.Handovers)
	if report.Split+report.Undone > 0 {
		fmt.Printf("  the cuts split %d calls, and undid %d whole\n", report.Split, report.Undone)
	}
	broken := tally{}
	for _, violation := range report.Violations {
		broken[string(violation.Promise)]++
		if broken[string(violation.Promise)] <= examplesShown {
			fmt.Printf("  NOT %s: %.600s\n", violation.Promise, violation.Evidence)
		}
	}
	fmt.Printf("  %d violations in %v. %v\n", len(report.Violations), took.Round(time.Second), broken)
}
