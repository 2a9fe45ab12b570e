package bench

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"os"
	"regexp"
	"strings"

	"harbourline.example/calltree/internal/ops/jsonl"
	"harbourline.example/calltree/internal/scenario/audit"
	"harbourline.example/calltree/internal/scenario/figures"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

// Record names the files that a run left.
type Record struct {
	Histories []string // one for each driver
	State     string   // empty if the state could not be read
	SlackMs   float64
}

// Report is all that is known about a run.
type Report struct {
	// Figures is nil for one driver's part of a run.
	*figures.Figures
	// Seed is nil for a workload that was read from a file.
	Seed       *uint64    `json:"seed,omitzero"`
	ClockSteps []Step     `json:"clock_steps,omitzero"`
	Usage      *Usage     `json:"usage,omitzero"`
	Following  *Following `json:"following,omitzero"`
	Statuses   *Statuses  `json:"statuses,omitzero"`
	Leaders    []Term     `json:"leaders,omitzero"`
	Hops       []Hop      `json:"hops,omitzero"`
	// Limits are those that were changed from their defaults for the run.
	Limits     string            `json:"limits,omitzero"`
	Violations []audit.Violation `json:"violations"`
	// StateChecked is false if there was no final state to compare with.
	StateChecked bool `json:"state_checked"`
	// Troubles are what went wrong outside the history, such as a validator that crashed.
	Troubles []string `json:"troubles"`
}

// Review audits a recorded run, and works out its figures.
func Review(ctx context.Context, w *workload.Workload, record Record) (*Report, error) {
	// Closing the files is also what stops a long audit when the context ends.
	ctx, closeFiles := context.WithCancel(ctx)
	defer closeFiles()
	open := func(path string) (*jsonl.Reader, error) {
		file, err := os.Open(path)
		context.AfterFunc(ctx, func() { file.Close() })
		return jsonl.NewReader(path, file), err
	}
	histories := make([]*jsonl.Reader, len(record.Histories))
	for i, path := range record.Histories {
		var err error
		if histories[i], err = open(path); err != nil {
			return nil, err
		}
	}
	auditor, tally := audit.New(w, record.SlackMs), figures.NewTally(w)
	auditor.ShortNames = hasShortNames(record.State)
	err := history.Join(w, histories, func(pair history.Pair) {
		auditor.Add(pair)
		tally.Add(pair)
	})
	if err != nil {
		return nil, err
	}
	auditor.Finish()
	if record.State != "" {
		state, err := open(record.State)
		if err == nil {
			err = auditor.CheckState(state)
		}
		if err != nil {
			return nil, err
		}
	}
	return &Report{Figures: tally.Figures(), Seed: w.Seed, Violations: auditor.Violations(), StateChecked: record.State != ""}, nil
}

var declaration = regexp.MustCompile(`/office/declaration/([^"]*)"`)

// hasShortNames reports whether the first declaration of a state file is named by its id alone. The audit proper reports a
// file that cannot be read.
func hasShortNames(state string) bool {
	file, err := os.Open(state)
	if err != nil {
		return false
	}
	defer file.Close()
	for lines := bufio.NewScanner(file); lines.Scan(); {
		if found := declaration.FindSubmatch(lines.Bytes()); found != nil {
			return !bytes.ContainsRune(found[1], '/')
		}
	}
	return false
}

// Err is not nil if anything was wrong with the run.
func (r *Report) Err() error {
	if len(r.ClockSteps) > 0 {
		return errors.New(r.ClockSteps[0].String())
	}
	wrong := len(r.Troubles)
	for _, violation := range r.Violations {
		wrong += violation.Count
	}
	if wrong == 0 {
		return nil
	}
	return fmt.Errorf("the run failed its audit, with %d things wrong", wrong)
}

// Print writes the report for a person, with the verdict last.
func (r *Report) Print(out io.Writer) {
	for _, step := range r.ClockSteps {
		fmt.Fprintf(out, "CLOCK       %s\n", step)
	}
	deals := 0
	if r.Figures != nil {
		deals = r.Committed
		r.Figures.Print(out)
		r.PrintSummary(out)
	}
	printTerms(out, r.Leaders)
	if r.Seed != nil {
		fmt.Fprintf(out, "Seed        %d\n", *r.Seed)
	}
	if r.Limits != "" {
		fmt.Fprintf(out, "Limits      %s, by a proposal on every ledger\n", r.Limits)
	}
	if r.Following != nil {
		r.Following.print(out)
	}
	if r.Statuses != nil {
		r.Statuses.print(out)
	}
	if r.Usage != nil {
		r.Usage.print(out, deals)
	}
	for _, violation := range r.Violations {
		fmt.Fprintf(out, "VIOLATION   %s: %d\n  %s\n", violation.Kind, violation.Count, strings.Join(violation.Examples, "\n  "))
	}
	for _, trouble := range r.Troubles {
		fmt.Fprintf(out, "TROUBLE     %s\n", trouble)
	}
	switch {
	case r.Figures == nil:
		fmt.Fprintln(out, "Audit       not yet: give every driver's history to 'calltree audit'")
	case r.Err() == nil && !r.StateChecked:
		fmt.Fprintln(out, "Audit       passed in part: every result, read and rejection is right. The final state was not checked")
	case r.Err() == nil:
		fmt.Fprintln(out, "Audit       passed: every result, read and rejection is right, and so is the final state")
	}
}
