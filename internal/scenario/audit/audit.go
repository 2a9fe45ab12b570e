// Package audit recomputes a run of the Harbourline scenario from what its clients saw, and says what is wrong with it.
// It shares no code with the contracts that it checks.
//
// It streams. Answers arrive in the workload's order, and every so often a round judges what can no longer be affected
// by a later one. No commit takes effect before it is sent, which gives each round three horizons, each behind the last:
//
//  1. Everything that was sent before the first has arrived. So a commit that was saved before it can be replayed:
//     whatever it read is known.
//  2. Everything that was sent before the second has been replayed, so its place in the serial order is known.
//  3. Everything that was sent before the third was saved before the second, so its times are narrowed for good. Reads,
//     rejections and statements that ended before it are judged.
//
// A commit that was applied before all that remains to be judged is then folded into a plain value for each key that it
// wrote. Memory therefore follows the longest wait of the run and the number of keys written, and not the history.
package audit

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

const (
	roundAnswers = 4000 // the fewest answers between two rounds
	shownPerKind = 5
)

// Violation is one kind of thing that is wrong with a run.
type Violation struct {
	Kind     string   `json:"kind"`
	Count    int      `json:"count"`
	Examples []string `json:"examples"`
}

// Auditor audits one run.
type Auditor struct {
	// ShortNames is for a run on version 1 of the contracts, which names a deal's records by its id alone.
	ShortNames bool

	workload *workload.Workload
	slackMs  float64
	books    *books
	order    serial.Order

	unreplayed   []*commit
	observations []observation
	repeats      map[string]*repeat
	roundAnswers int
	untilRound   int

	faultsDone  int
	samples     int
	lastSample  *history.Line
	lastSavedMs float64
	violations  []Violation
}

// observation is something that a client saw between two moments, to be judged once all that it could depend on is known.
type observation struct {
	serial.Span
	judge func()
}

// New starts an audit. The slack is how far any clock in the history may be off.
func New(w *workload.Workload, slackMs float64) *Auditor {
	return &Auditor{
		workload: w, slackMs: slackMs, books: newBooks(w.Genesis), repeats: map[string]*repeat{}, roundAnswers: roundAnswers,
	}
}

// Add takes the next pair that history.Join gives.
func (a *Auditor) Add(pair history.Pair) {
	asked, answer := pair.Asked, pair.Answer
	switch {
	case answer == nil:
		a.wrong("dropped", "%s", asked.ID)
	case asked != nil:
		a.takeAnswer(asked, answer)
		a.untilRound--
		if a.untilRound <= 0 {
			a.round(asked.AtMs - history.RoundingMs - a.slackMs)
			a.untilRound = max(a.roundAnswers, a.order.Len()*a.roundAnswers/roundAnswers)
		}
	case answer.Holds != nil:
		a.samples++
		if a.lastSample == nil || answer.AtMs >= a.lastSample.AtMs {
			a.lastSample = answer
		}
	case answer.Kind == "":
		a.wrong("unasked answer", "%s at %v", answer.ID, answer.AtMs)
	case answer.DoneMs != 0 && !answer.External:
		a.faultsDone++
	}
}

func (a *Auditor) round(arrivedMs float64) {
	a.placeWriters(arrivedMs)
	a.unreplayed = slices.DeleteFunc(a.unreplayed, func(c *commit) bool {
		if c.SavedMs < arrivedMs {
			a.replay(c)
		}
		return c.Known
	})
	replayedMs := a.order.HorizonBehind(arrivedMs)
	narrowedMs := a.order.HorizonBehind(replayedMs)
	for _, c := range a.order.Narrow() {
		a.wrong("no serial order", "%s", strings.Join(c.Chain(), " before "))
	}
	a.order.Sweep(narrowedMs, func(c *serial.Commit, key string) { a.wrong("overdraft", "%s took %s below zero", c.Name, key) })
	foldMs := narrowedMs
	a.observations = slices.DeleteFunc(a.observations, func(o observation) bool {
		if o.EndMs >= narrowedMs {
			foldMs = min(foldMs, o.StartMs)
			return false
		}
		o.judge()
		return true
	})
	a.order.Fold(foldMs)
	a.books.fold()
}

// Finish judges whatever is left of the history. CheckState may follow it.
func (a *Auditor) Finish() {
	a.round(math.Inf(1))
	if asked := len(a.workload.Faults); a.faultsDone != asked {
		a.wrong("fault not carried out", "%d of %d took effect", a.faultsDone, asked)
	}
	switch {
	case float64(a.samples) <= math.Floor(a.lastSavedMs/1000) || a.lastSample.AtMs+a.slackMs < a.lastSavedMs:
		a.wrong("holds not sampled", "%d samples do not cover %v ms", a.samples, a.lastSavedMs)
	case !history.Released(a.lastSample.Holds, len(a.workload.Genesis.Ledgers())):
		a.wrong("holds left", "the last sample is %v", a.lastSample.Holds)
	}
}

// Violations returns what has been found wrong, by kind.
func (a *Auditor) Violations() []Violation { return a.violations }

func (a *Auditor) wrong(kind, format string, args ...any) {
	i := slices.IndexFunc(a.violations, func(v Violation) bool { return v.Kind == kind })
	if i < 0 {
		i, a.violations = len(a.violations), append(a.violations, Violation{Kind: kind})
	}
	v := &a.violations[i]
	v.Count++
	if v.Count <= shownPerKind {
		v.Examples = append(v.Examples, fmt.Sprintf(format, args...))
	}
}
