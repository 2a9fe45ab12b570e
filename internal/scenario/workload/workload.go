package workload

import (
	"io"
	"iter"
	"maps"
	"slices"
	"time"

	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/testing/fault"
)

// What a call gets unless its line says otherwise.
const (
	DefaultPatience = 10 * time.Second
	DefaultDeadline = 10 * time.Second
)

// Line is a timed line of a workload: a call, a read or a fault.
type Line struct {
	AtMs       float64        `json:"at_ms"`
	ID         string         `json:"id,omitzero"`
	Call       string         `json:"call,omitzero"`
	Signers    []string       `json:"signers,omitzero"`
	Args       jsontext.Value `json:"args,omitzero"`
	DeadlineMs *float64       `json:"deadline_ms,omitzero"`
	PatienceMs *float64       `json:"patience_ms,omitzero"`
	Read       string         `json:"read,omitzero"`
	fault.Fault
}

// Patience is how long after it is due the call is retried.
func (l *Line) Patience() time.Duration {
	if l.PatienceMs == nil {
		return DefaultPatience
	}
	return Milliseconds(*l.PatienceMs)
}

// Deadline is how long one attempt of the call may take.
func (l *Line) Deadline() time.Duration {
	if l.DeadlineMs == nil {
		return DefaultDeadline
	}
	return Milliseconds(*l.DeadlineMs)
}

// Milliseconds turns one of a workload's times into a duration.
func Milliseconds(ms float64) time.Duration { return time.Duration(ms * float64(time.Millisecond)) }

// Workload is a whole workload that has been checked. It does not hold its lines in memory.
type Workload struct {
	Genesis Genesis
	// Seed is nil unless the workload was generated.
	Seed *uint64
	// Lines yields the timed lines in order, from the first each time that it is ranged over. Only a file that has
	// changed or gone since it was checked gives an error.
	Lines iter.Seq2[*Line, error]
	// EndMs is when the last line is due.
	EndMs float64
	// Faults are the lines that are faults.
	Faults []*Line
	// Trouble is nil unless the workload names one.
	Trouble *Trouble
	// Repeated holds the ids that are on more than one line.
	Repeated map[string]bool
}

// note adds a line to the summary.
func (w *Workload) note(line *Line) {
	w.EndMs = line.AtMs
	if line.Kind != "" {
		w.Faults = append(w.Faults, line)
	}
}

// Write writes the workload as a file.
func (w *Workload) Write(to io.Writer) error {
	out := jsonl.NewWriter(to)
	out.Write(&opening{Genesis: &w.Genesis})
	for _, key := range slices.Sorted(maps.Keys(w.Genesis.Balances)) {
		out.Write(&opening{Set: key, Value: new(w.Genesis.Balances[key])})
	}
	if w.Trouble != nil {
		out.Write(&opening{Trouble: w.Trouble})
	}
	for line, err := range w.Lines {
		if err != nil {
			return err
		}
		if !out.Write(line) {
			break
		}
	}
	return out.Flush()
}

// Canonical writes a JSON value in one fixed way, so that equal values have equal text. Numbers stay as they are.
func Canonical(value jsontext.Value) string {
	if value.Kind() == '0' {
		return string(value)
	}
	value = value.Clone()
	if err := value.Format(jsontext.ReorderRawObjects(true)); err != nil {
		return ""
	}
	return string(value)
}
