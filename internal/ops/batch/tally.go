package batch

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"harbourline.example/calltree/internal/ops/view"
)

// Tally sums up the lines that have been reported.
type Tally struct {
	began                time.Time
	lines, done, repeats int
	// open counts the lines whose outcomes another run could change, and unbooked the commits that were awaited in vain.
	open, unbooked int
	byOutcome      map[string]int
	awaitsBookings bool
	// firsts has an error of each outcome.
	firsts map[string]error
}

func newTally(lines int, awaitsBookings bool) *Tally {
	return &Tally{
		began: time.Now(), lines: lines, awaitsBookings: awaitsBookings, byOutcome: map[string]int{}, firsts: map[string]error{},
	}
}

// worstFirst is the order in which outcomes decide the exit code.
var worstFirst = []string{view.Split, view.Unknown, view.Refused, view.Invalid, view.Rejected, view.Rehearsed, view.Committed}

// add returns the result as users see it.
func (t *Tally) add(r Result) view.Outcome {
	shown := view.OfCall(r.ID, r.Outcome, r.Err, r.Unapplied)
	shown.Call = r.Method
	err := r.Err
	if shown.Outcome == view.Committed && t.awaitsBookings {
		err = shown.ShowBooking(r.Unbooked)
	}
	kind := shown.Outcome
	t.done++
	t.byOutcome[kind]++
	if r.Repeat {
		t.repeats++
	}
	if kind == view.Committed && r.Unapplied != nil {
		kind, err = view.Unknown, fmt.Errorf("it has committed, but is not known to be applied on every ledger: %w", r.Unapplied)
	}
	if shown.Unbooked != "" {
		kind, err = view.Unknown, cmp.Or(err, view.ErrUnbooked)
		t.unbooked++
	}
	forgotten := shown.IsTooOld() || view.Forgotten(cmp.Or(r.Unapplied, r.Unbooked))
	if (kind == view.Unknown || kind == view.Refused) && !forgotten {
		t.open++
	}
	if err != nil && t.firsts[kind] == nil {
		t.firsts[kind] = fmt.Errorf("line %d: %w", r.Number, err)
	}
	return shown
}

func (t *Tally) String() string {
	parts := []string{fmt.Sprintf("%d of %d lines in %.1f s", t.done, t.lines, time.Since(t.began).Seconds())}
	for _, outcome := range slices.Backward(worstFirst) {
		if t.byOutcome[outcome] > 0 {
			parts = append(parts, fmt.Sprint(t.byOutcome[outcome], " ", outcome))
		}
	}
	if t.unbooked > 0 {
		parts = append(parts, fmt.Sprintf("with %d of the commits not known to be booked", t.unbooked))
	}
	if t.repeats > 0 {
		parts = append(parts, fmt.Sprintf("and %d of those are repeats", t.repeats))
	}
	return strings.Join(parts, ", ")
}

// isFinal reports whether running the file again could change no outcome.
func (t *Tally) isFinal() bool { return t.open == 0 }

const runAgain = "Run the same file again under the same name to finish it. No line can commit twice"

func (t *Tally) verdict() error {
	for _, outcome := range worstFirst {
		switch first := t.firsts[outcome]; {
		case first == nil:
		case outcome == view.Unknown && t.isFinal():
			return fmt.Errorf("%w\nLook in your own records for each line that is too_old. If `health` says that its ledger awaits "+
				"`propose reconciled`, a run after that can pay the line. Otherwise no run does", first)
		case outcome == view.Unknown || outcome == view.Refused:
			return fmt.Errorf("%w\n%s", first, runAgain)
		default:
			return first
		}
	}
	return nil
}
