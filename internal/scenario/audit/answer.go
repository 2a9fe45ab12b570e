package audit

import (
	"cmp"
	"math"
	"slices"

	"github.com/go-json-experiment/json"

	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/serial"
	"harbourline.example/calltree/internal/scenario/workload"
)

var retryable = []string{"conflict", "deadline", "unavailable", "overloaded"}

// repeat is what has been answered so far to an id that is on several lines.
type repeat struct {
	commit        *commit
	rejected      string // the code
	lastRefusedMs float64
}

func (a *Auditor) takeAnswer(asked *workload.Line, answer *history.Line) {
	a.lastSavedMs = max(a.lastSavedMs, answer.SavedMs)
	if asked.Read != "" {
		a.takeRead(asked.Read, answer)
		return
	}
	earlier := a.repeats[asked.ID]
	if earlier == nil {
		earlier = &repeat{lastRefusedMs: math.Inf(-1)}
		if a.workload.Repeated[asked.ID] {
			a.repeats[asked.ID] = earlier
		}
	}
	switch {
	case answer.Outcome == history.Committed && answer.Commit != nil:
		a.takeCommit(asked, answer, earlier)
	case answer.Outcome == history.Rejected:
		a.takeRejection(asked, answer, earlier)
	case answer.Outcome == history.Refused && slices.Contains(retryable, answer.Code):
		earlier.lastRefusedMs = max(earlier.lastRefusedMs, answer.SentMs-a.slackMs)
	default:
		a.wrong("no outcome", "%s: %s %s %s", asked.ID, answer.Outcome, answer.Code, answer.Reason)
	}
	switch {
	case earlier.commit == nil:
	case earlier.rejected != "":
		a.wrong("two outcomes", "%s: committed and rejected", asked.ID)
	case earlier.lastRefusedMs > earlier.commit.AppliedMs:
		a.wrong("two outcomes", "%s: committed, and later refused", asked.ID)
	}
}

func (a *Auditor) takeRead(key string, answer *history.Line) {
	switch answer.Outcome {
	case history.Refused:
	case history.Read:
		during := serial.ByApplied.Between(answer.SentMs-a.slackMs, answer.DoneMs+a.slackMs)
		a.observations = append(a.observations, observation{during, func() {
			if !a.books.couldRead(key, answer.Value, during) {
				a.wrong("dirty or stale read", "%s: %s = %s", answer.ID, key, answer.Value)
			}
		}})
	default:
		a.wrong("no outcome", "%s: %s %s", answer.ID, answer.Outcome, answer.Reason)
	}
}

func (a *Auditor) takeRejection(asked *workload.Line, answer *history.Line, earlier *repeat) {
	// A repeat of a rejection rests on the first one's grounds.
	if earlier.rejected != "" && earlier.rejected == answer.Code {
		return
	}
	earlier.rejected = cmp.Or(answer.Code, "no code")
	during := serial.BySaved.Between(asked.AtMs-a.slackMs, answer.SavedMs+a.slackMs)
	a.observations = append(a.observations, observation{during, func() {
		if a.books.grounds(asked, during)&codesByName[answer.Code] == 0 {
			a.wrong("groundless rejection", "%s: %s %s", asked.ID, answer.Code, answer.Reason)
		}
	}})
}

func (a *Auditor) takeCommit(asked *workload.Line, answer *history.Line, earlier *repeat) {
	decidedMs := answer.DecidedMs - history.RoundingMs - a.slackMs
	if !slices.IsSorted([]float64{answer.AtMs - history.RoundingMs, answer.SentMs, answer.SavedMs, answer.AppliedMs}) ||
		decidedMs > answer.SavedMs {
		a.wrong("times out of order", "%s", asked.ID)
	}
	if workload.Milliseconds(answer.DecidedMs-answer.StartedMs-history.RoundingMs) > asked.Deadline() {
		a.wrong("committed after its deadline", "%s", asked.ID)
	}
	call, faults := parseCall(asked, a.workload.Genesis)
	if faults != 0 {
		a.wrong("bad call committed", "%s: %s", asked.ID, faults)
		return
	}
	c := &commit{call: call, result: workload.Canonical(answer.Result), claimed: claims{-1, -1, -1, -1}}
	_ = json.Unmarshal(answer.Result, &c.claimed) // A result that does not decode is found wrong when it is replayed.
	c.Name = asked.ID
	c.Times = serial.Times{
		SentMs: answer.SentMs - a.slackMs, SavedMs: answer.SavedMs + a.slackMs, AppliedMs: answer.AppliedMs + a.slackMs,
	}
	// A call that writes nothing may take its place in the serial order before it is decided.
	c.EarliestMs = c.SentMs
	if c.method != workload.Inspect && c.method != workload.Statement {
		c.EarliestMs = max(c.SentMs, decidedMs)
	}
	switch first := earlier.commit; {
	case first == nil:
		earlier.commit = c
		a.admit(c)
	case first.result != c.result:
		a.wrong("two outcomes", "%s: %s and %s", c.Name, first.result, c.result)
	default:
		first.SentMs, first.EarliestMs = min(first.SentMs, c.SentMs), min(first.EarliestMs, c.EarliestMs)
		first.SavedMs, first.AppliedMs = min(first.SavedMs, c.SavedMs), min(first.AppliedMs, c.AppliedMs)
	}
}
