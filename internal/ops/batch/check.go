package batch

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/go-json-experiment/json"
	"github.com/go-json-experiment/json/jsontext"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// checkOpen is Check for the lines that may still run. One whose id has a final outcome never does, so it does not matter if an
// upgrade has left its contract unable to take it. The ledger is asked which those are only if the check of all lines fails.
func (s Sender) checkOpen(ctx context.Context, name string, lines []*Line) error {
	err := s.Check(ctx, name, lines)
	if err == nil || errors.Is(err, client.ErrUnknown) {
		return err
	}
	open, unanswered := s.without(ctx, lines, func(o *client.Outcome) bool { return !isOpen(o) })
	if unanswered != nil || len(open) == len(lines) {
		return err
	}
	if err := s.Check(ctx, name, open); err != nil {
		return fmt.Errorf("%w\nAn earlier run has had %d of the %d lines decided. --outcomes shows which have been paid, and no "+
			"file under a new name may have those", err, len(lines)-len(open), len(lines))
	}
	return nil
}

// Check rehearses one line of each shape, and names those that their contracts cannot take. A rejection uses up an id, so a
// misnamed column must be found before it has had every line rejected. Whatever depends on the ledger's state is left to the run.
// The error is a client.Error if a rehearsal showed nothing, in which case the file may be right.
func (s Sender) Check(ctx context.Context, name string, lines []*Line) error {
	var shapes [][]*Line
	places := map[string]int{}
	for _, line := range lines {
		shape := shapeOf(line)
		if _, seen := places[shape]; !seen {
			places[shape], shapes = len(shapes), append(shapes, nil)
		}
		shapes[places[shape]] = append(shapes[places[shape]], line)
	}
	s.Terms.DryRun, s.Progress, s.Booked = true, nil, false
	// A withdrawn line shows nothing of its shape, so the next ones stand in. A cut may have barred thousands in a row.
	for count := 1; len(shapes) > 0; count *= 2 {
		var samples []*Line
		for _, alike := range shapes {
			samples = append(samples, alike[:min(count, len(alike))]...)
		}
		withdrawn := map[*Line]bool{}
		if err := s.checkSamples(ctx, name, samples, withdrawn); err != nil {
			return err
		}
		var left [][]*Line
		for _, alike := range shapes {
			if len(alike) > count && !slices.ContainsFunc(alike[:count], func(line *Line) bool { return !withdrawn[line] }) {
				left = append(left, alike[count:])
			}
		}
		shapes = left
	}
	return nil
}

// checkSamples passes over the lines that are withdrawn, and notes them.
func (s Sender) checkSamples(ctx context.Context, name string, samples []*Line, withdrawn map[*Line]bool) error {
	// Some refusals are as good as a pass, so only the others are retried.
	hasty := s
	hasty.Terms.Patience = client.OneAttempt
	unchecked, err := hasty.rehearse(ctx, name, samples, withdrawn)
	if err == nil && len(unchecked) > 0 && errors.Is(unchecked[0].Err, client.ErrRefused) {
		samples = nil
		for _, r := range unchecked {
			samples = append(samples, r.Line)
		}
		unchecked, err = s.rehearse(ctx, name, samples, withdrawn)
	}
	if err == nil && len(unchecked) > 0 {
		return blame(name, unchecked[0].Number, unchecked[0].Err)
	}
	return err
}

// rehearse returns the rehearsals that showed nothing, and an error that names the lines that are wrong.
func (s Sender) rehearse(
	ctx context.Context, name string, samples []*Line, withdrawn map[*Line]bool,
) (unchecked []Result, _ error) {
	var faults []error
	err := s.send(ctx, samples, func(r Result) error {
		if r.isWithdrawn() {
			withdrawn[r.Line] = true
		} else if unfit := r.unfit(); unfit != nil {
			faults = append(faults, blame(name, r.Number, unfit))
		} else if !r.reachedMethod() && !s.hasRun(ctx, r) {
			unchecked = append(unchecked, r)
		}
		if len(faults) >= mostFaults {
			return errors.New("the check stopped there")
		}
		return nil
	})
	return unchecked, errors.Join(append(faults, err)...)
}

// hasRun reports whether a line whose rehearsal showed nothing has committed before, on the same version of its contract. That
// checks its shape as well. It also lets a split be reported, though the other ledger still refuses the root's calls.
func (s Sender) hasRun(ctx context.Context, r Result) bool {
	if r.Outcome == nil || r.Outcome.ContractVersion == 0 {
		return false
	}
	known, err := s.statuses(ctx, r.owner(), r.ID)
	return err == nil && known[0].Status == wire.Status_STATUS_COMMITTED && r.isOf(known[0]) &&
		known[0].ContractVersion == r.Outcome.ContractVersion
}

// shapeOf is a line's method and signers, with the names and the kinds of its arguments.
func shapeOf(line *Line) string {
	parts := append([]string{line.Method, line.Args.Kind().String()}, line.Signers...)
	var args map[string]jsontext.Value
	_ = json.Unmarshal(line.Args, &args) // Arguments that are not an object have only their kind.
	for _, name := range slices.Sorted(maps.Keys(args)) {
		parts = append(parts, name, strings.Replace(args[name].Kind().String(), "false", "true", 1))
	}
	return strings.Join(parts, "\x00")
}

// isWithdrawn reports whether the ledger turned a rehearsal away because its call has been withdrawn, or barred by a cut.
func (r Result) isWithdrawn() bool {
	return r.Outcome != nil && r.Outcome.ContractVersion == 0 && r.Outcome.Fault.GetCode() == request.Withdrawn
}

// unfit returns why a rehearsal shows that its line is wrong, or nil.
func (r Result) unfit() error {
	denial, denied := errors.AsType[*client.Error](r.Err)
	if denied && errors.Is(denial, client.ErrInvalid) && denial.Code == contract.Unauthorized { // It is outside a delegate's scope.
		return errors.New(denial.Reason)
	}
	if r.Outcome == nil || r.Outcome.Brief {
		return nil
	}
	fault := r.Outcome.Fault
	if !errors.Is(r.Err, client.ErrRejected) && fault.GetCause() != string(reason.OtherVersion) {
		return nil
	}
	atRoot := len(fault.GetPath()) == 0 && fault.GetMethod() == r.Method
	misread := len(fault.GetDetails()) > 0 && strings.HasPrefix(fault.Details[0], "arguments")
	misaddressed := slices.Contains(
		[]reason.Cause{reason.NoContract, reason.NoMethod, reason.SignersBarred, reason.NotAMember}, reason.Cause(fault.GetCause()))
	switch {
	case atRoot && misread && fault.Cause == string(reason.JSONUnknownField):
		return fmt.Errorf("%s cannot take this call: %s; in CSV, a column named NAME:skip is not sent", r.Method, fault.Reason)
	case atRoot && (misread || misaddressed), r.Outcome.ContractVersion == 0:
		return fmt.Errorf("%s cannot take this call: %s", r.Method, fault.GetReason())
	}
	return nil
}

// reachedMethod reports whether a rehearsal that was not unfit shows that the method has read its arguments. A refusal shows
// that only if the method got as far as another tree's hold, a port, or another ledger.
func (r Result) reachedMethod() bool {
	switch {
	case r.Err == nil:
		return true
	case r.Outcome != nil && reason.Cause(r.Outcome.Fault.GetCause()).IsOfPort(): // A port that is called directly has no version.
		return true
	case r.Outcome == nil || r.Outcome.Brief || r.Outcome.ContractVersion == 0:
		return false
	}
	fault := r.Outcome.Fault
	return errors.Is(r.Err, client.ErrRejected) || fault.GetCode() == contract.Conflict || fault.GetLedger() != r.Ledger()
}
