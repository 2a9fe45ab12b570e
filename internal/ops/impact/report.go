// Package impact says what a new version of a contract would break.
//
// Both versions run in the asker's own process, so no validator runs code that has not been approved. The ledgers give only
// sources and data, each to a key that may read them anyway. Whatever could not be looked at is a finding too.
package impact

import (
	"fmt"
	"slices"
	"strings"
)

// Verdict is the kind of a finding.
type Verdict string

// The verdicts.
const (
	// Breaks is for something that works now, and would not.
	Breaks Verdict = "breaks"
	// Opens is for somebody who could call or read more than now.
	Opens Verdict = "opens"
	// Unchecked is for what has not been looked at, or could not be judged.
	Unchecked Verdict = "unchecked"
	// Checked says what has been looked at.
	Checked Verdict = "checked"
)

// Topic is what a finding is about.
type Topic string

// The topics.
const (
	Everything Topic = "everything"
	Methods    Topic = "methods"
	Arguments  Topic = "arguments"
	Results    Topic = "results"
	Access     Topic = "access"
	Callers    Topic = "callers"
	Calls      Topic = "calls"
	Stored     Topic = "data"
	Timers     Topic = "timers"
	Drafts     Topic = "drafts"
	Delegates  Topic = "delegates"
	Readers    Topic = "readers"
)

var (
	verdicts = []Verdict{Breaks, Opens, Unchecked, Checked}
	topics   = []Topic{Everything, Methods, Arguments, Results, Access, Callers, Calls, Stored, Timers, Drafts, Delegates, Readers}
)

// Finding is one line of a report.
type Finding struct {
	Verdict Verdict `json:"verdict"`
	Topic   Topic   `json:"topic"`
	Text    string  `json:"text"`
	// WordOf names the validators whose data show it, if they are so few that all may be lying.
	WordOf []string `json:"word_of,omitempty"`
}

// Report is what has been found about one activation.
type Report struct {
	Contract string `json:"contract"`
	// From is the version that runs, or 0 if that could not be learnt.
	From     uint32    `json:"from,omitempty"`
	To       uint32    `json:"to"`
	Findings []Finding `json:"findings"`
}

// Count returns how many findings have a verdict, and are more than the word of a few validators.
func (r *Report) Count(verdict Verdict) (count int) {
	for _, f := range r.Findings {
		if f.Verdict == verdict && f.WordOf == nil {
			count++
		}
	}
	return count
}

func (r *Report) add(verdict Verdict, topic Topic, format string, args ...any) {
	r.Findings = append(r.Findings, Finding{Verdict: verdict, Topic: topic, Text: fmt.Sprintf(format, args...)})
}

func (r *Report) sort() {
	rank := func(f Finding) int {
		return slices.Index(verdicts, f.Verdict)*len(topics) + slices.Index(topics, f.Topic)
	}
	slices.SortStableFunc(r.Findings, func(a, b Finding) int { return rank(a) - rank(b) })
	r.Findings = slices.CompactFunc(r.Findings, func(a, b Finding) bool { return rank(a) == rank(b) && a.Text == b.Text })
}

// shownNames is how many members or contracts a finding spells out.
const shownNames = 8

func abridge(names []string) string {
	if len(names) > shownNames {
		return fmt.Sprintf("%s and %d more", strings.Join(names[:shownNames-1], ", "), len(names)-shownNames+1)
	}
	return strings.Join(names, ", ")
}

func counted(count int, thing string) string {
	if count != 1 {
		thing += "s"
	}
	return fmt.Sprint(count, " ", thing)
}
