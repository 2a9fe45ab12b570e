package figures_test

import (
	"strconv"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/scenario/figures"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
	"harbourline.example/calltree/internal/testing/fault"
)

func ask(method string, atMs float64) *workload.Line {
	id := strconv.Itoa(int(atMs))
	return &workload.Line{AtMs: atMs, ID: id, Call: method, Signers: []string{"inst01"}, Args: []byte(`{"currency":"EUR"}`)}
}

func commit(asked *workload.Line, waitMs float64) history.Pair {
	answer := &history.Line{Outcome: history.Committed, SavedMs: asked.AtMs + 1}
	answer.Commit = &history.Commit{AppliedMs: asked.AtMs + waitMs}
	return history.Pair{Asked: asked, Answer: answer}
}

func refuse(asked *workload.Line, waitMs float64) history.Pair {
	answer := &history.Line{Outcome: history.Refused, Code: "unavailable", SavedMs: asked.AtMs + waitMs}
	answer.Ledger = workload.Pool
	return history.Pair{Asked: asked, Answer: answer}
}

func TestARefusedDealIsEndlesslySlowUnlessARepeatCommits(t *testing.T) {
	tally := figures.NewTally(&workload.Workload{Repeated: map[string]bool{"0": true}})
	tally.Add(refuse(ask(workload.Sell, 0), 1))
	tally.Add(refuse(ask(workload.Sell, 100), 1))
	tally.Add(commit(ask(workload.SetRate, 150), 5000))
	tally.Add(commit(ask(workload.Remit, 200), 30))
	tally.Add(commit(ask(workload.Remit, 300), 10))
	again := ask(workload.Sell, 1080)
	again.ID = "0"
	tally.Add(commit(again, 20))
	f := tally.Figures()
	if f.Count != 4 || f.Committed != 3 || f.Refused != 1 || *f.P50Ms != 30 || f.P99Ms != nil || f.CommittedPerS != 3 {
		t.Errorf("got %+v at %v a second", f.Group, f.CommittedPerS)
	}
	if f.Outcomes["refused unavailable pool"] != 2 || f.Calls[workload.SetRate].SlowestMs != 5000 {
		t.Errorf("got %v and %v", f.Outcomes, f.Calls)
	}
}

func TestAPartitionIsToldApartFromItsBystanders(t *testing.T) {
	tally := figures.NewTally(&workload.Workload{EndMs: 12_000})
	tally.Add(history.Pair{Answer: &history.Line{AtMs: 2000, DoneMs: 2007, Fault: fault.Fault{Kind: "isolate", Ledger: "pool"}}})
	tally.Add(history.Pair{Answer: &history.Line{AtMs: 8000, DoneMs: 8001, Fault: fault.Fault{Kind: "heal"}}})
	for atMs := 0.0; atMs < 12_000; atMs += 100 {
		tally.Add(commit(ask(workload.Sell, atMs), 40))
		holds := map[string]history.Held{}
		for _, ledger := range workload.Kinds {
			holds[ledger] = history.Held{}
		}
		if atMs >= 4000 && atMs < 8500 {
			holds["title"] = history.Held{Old: map[string]history.Counts{"pool": {Locks: 7}, "cash": {Inserts: 2}}}
			holds["pool"] = history.Held{Old: map[string]history.Counts{"cash": {Reservations: 99}}}
		}
		tally.Add(history.Pair{Answer: &history.Line{AtMs: atMs, Holds: holds}})
		if loan := ask(workload.Finance, atMs+1); atMs >= 2000 && atMs < 8000 {
			tally.Add(refuse(loan, 25))
		} else {
			tally.Add(commit(loan, 50))
		}
	}
	f := tally.Figures()
	if len(f.Phases) != 3 || f.Phases[1].TookMs != 7 || f.Phases[1].PauseMs != 6051 || *f.Phases[2].ReleasedMs != 500 {
		t.Fatalf("got %+v", f.Phases)
	}
	p := f.Phases[1].Partition
	if p.Before.Committed != 20 || p.Bystanders.Committed != 60 || p.Dependants.Refused != 60 || p.Named != 60 ||
		p.SlowestRefusalMs != 25 || p.StrandedLast != (history.Counts{Locks: 7}) || p.OldForOthers != 2 {
		t.Errorf("got %+v", p)
	}
	var printed strings.Builder
	if f.Print(&printed); !strings.Contains(printed.String(), "At the end: 7 locks") {
		t.Errorf("printed\n%s", &printed)
	}
}

func TestAnOutageShowsInItsWorstSecondAndItsSecondHalf(t *testing.T) {
	tally := figures.NewTally(&workload.Workload{EndMs: 8000})
	tally.Add(history.Pair{Answer: &history.Line{AtMs: 2000, DoneMs: 2000, Fault: fault.Fault{Kind: "outage", Site: "london"}}})
	for second, waitMs := range []float64{300, 300, 1500, 2500, 1100, 900, 800, 700} {
		tally.Add(commit(ask(workload.Sell, float64(second)*1000), waitMs))
	}
	f := tally.Figures()
	if p := f.Phases[1]; p.Worst.Second != 3 || *p.Worst.P99Ms != 2500 || p.Worst.SlowUntilMs != 3000 || *p.Settled.P99Ms != 900 {
		t.Errorf("got %+v and %+v", p.Worst, p.Settled)
	}
	if s := f.Stages[0]; s.Sending+s.Entering+s.Running+s.Saving+s.Applying != (300+300+700+800)/4 {
		t.Errorf("the stages of the quicker half do not add up: %+v", s)
	}
}
