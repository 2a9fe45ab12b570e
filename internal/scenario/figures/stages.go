package figures

import (
	"io"
	"maps"
	"slices"

	"harbourline.example/calltree/internal/scenario/history"
)

// Stages are the mean times of some committed deals, in ms. They add up to their mean latency.
type Stages struct {
	// Deals says which they are, such as "50 to 90%", from the quickest up.
	Deals    string  `json:"deals"`
	Attempts float64 `json:"attempts"`
	// Sending is from the due time until the driver gave the deal to the SDK. Entering is from then until the time of the block that
	// started its last attempt, and Running until that of the block that decided it. A block's time is a little before its proposal.
	Sending  float64 `json:"sending_ms"`
	Entering float64 `json:"entering_ms"`
	Running  float64 `json:"running_ms"`
	// Saving is until the client held the decision, and Applying until it knew that every ledger had applied it.
	Saving   float64 `json:"saving_ms"`
	Applying float64 `json:"applying_ms"`

	count float64
}

// stageSums adds up the stages of deals, by their latency in whole ms.
type stageSums map[int]Stages

func (sums stageSums) add(atMs float64, answer *history.Line) {
	latency := int(answer.AppliedMs - atMs)
	sums[latency] = sums[latency].plus(1, Stages{
		Attempts: float64(answer.Attempts), Sending: answer.SentMs - atMs, Entering: answer.StartedMs - answer.SentMs,
		Running: answer.DecidedMs - answer.StartedMs, Saving: answer.SavedMs - answer.DecidedMs,
		Applying: answer.AppliedMs - answer.SavedMs, count: 1,
	})
}

func (s Stages) plus(times float64, o Stages) Stages {
	return Stages{
		s.Deals, s.Attempts + times*o.Attempts, s.Sending + times*o.Sending, s.Entering + times*o.Entering,
		s.Running + times*o.Running, s.Saving + times*o.Saving, s.Applying + times*o.Applying, s.count + times*o.count,
	}
}

func (sums stageSums) bands() (bands []Stages) {
	var all, passed float64
	for _, sum := range sums {
		all += sum.count
	}
	latencies := slices.Sorted(maps.Keys(sums))
	for _, band := range []struct {
		name  string
		until float64
	}{{"0 to 50%", 0.5}, {"50 to 90%", 0.9}, {"90 to 98%", 0.98}, {"98 to 100%", 1}} {
		var sum Stages
		for ; len(latencies) > 0 && passed < band.until*all; latencies = latencies[1:] {
			sum, passed = sum.plus(1, sums[latencies[0]]), passed+sums[latencies[0]].count
		}
		if sum.count > 0 {
			bands = append(bands, Stages{Deals: band.name}.plus(1/sum.count, sum))
		}
	}
	return bands
}

// PrintStages writes where the time of committed deals went, from the quickest to the slowest.
func (f *Figures) PrintStages(out io.Writer) {
	table(out, "mean ms of commits\tsending\tentering\trunning\tsaving\tapplying\tin all\tattempts", func(row func(string, ...any)) {
		for _, s := range f.Stages {
			row("%s\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.1f\t%.2f", s.Deals, s.Sending, s.Entering, s.Running, s.Saving, s.Applying,
				s.Sending+s.Entering+s.Running+s.Saving+s.Applying, s.Attempts)
		}
	})
}
