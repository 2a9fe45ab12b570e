package batch

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ops/view"
	"harbourline.example/calltree/wire"
)

// Job is one run of a file, from its checks to its verdict.
type Job struct {
	// Tally has the lines that have been reported so far.
	Tally  *Tally
	sender Sender
	claim  claim
	// unanswered is why the file could not be checked.
	unanswered error
	// committed are the lines that have been reported as such.
	committed []*Line
}

// Begin checks a file against the ledgers, and gives it its name. It fails if the file must not be sent. If it cannot find
// that out, the job reports every line as not sent.
func (s Sender) Begin(ctx context.Context, file *File) (*Job, error) {
	job := &Job{Tally: newTally(len(file.Lines), s.Booked), sender: s}
	err := job.clear(ctx, file)
	switch failure, asked := errors.AsType[*client.Error](err); {
	case !asked:
		return job, err
	case isDenial(failure):
		return job, fmt.Errorf("the file could not be checked, so nothing was sent: %w\nThe same command will be turned down "+
			"again. This says nothing of earlier runs, so keep the file and its name as they are", err)
	}
	job.claim.lines, job.unanswered = file.Lines, fmt.Errorf("the file could not be checked, so nothing was sent: %w", err)
	return job, nil
}

// isDenial reports whether a ledger has turned a request down for its key or its form, which no repeat can change.
func isDenial(failure *client.Error) bool {
	return failure.Code == contract.Unauthorized || failure.Code == contract.Invalid
}

func (j *Job) clear(ctx context.Context, file *File) (err error) {
	s := j.sender
	if file.name == (Name{}) {
		j.claim.lines = file.Lines
		if !s.Terms.DryRun {
			return ErrUnnamed
		}
		return s.Check(ctx, file.source, file.Lines)
	}
	if err := file.checkSeal(!s.Terms.DryRun && !s.OnlyOutcomes); err != nil {
		return err
	}
	if s.OnlyOutcomes {
		j.claim, err = s.findClaim(ctx, file.name, file.Lines)
		return err
	}
	// Each of these takes some blocks, which is long between distant sites, so they overlap.
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	heads := ahead(func() (map[string]*wire.Header, error) { return s.heads(ctx, file.Lines) })
	rehearse := func(lines []*Line) func() (bool, error) {
		return ahead(func() (bool, error) { return true, s.checkOpen(ctx, file.source, lines) })
	}
	rehearsed := rehearse(file.Lines)
	j.claim, err = s.findClaim(ctx, file.name, file.Lines)
	if denial, ok := errors.AsType[*client.Error](err); ok && denial.Code == contract.Unauthorized {
		_, unfit := rehearsed() // A delegate that may call nothing sees no mark, and running it again would not help.
		return cmp.Or(unfit, err)
	} else if err != nil {
		return err
	}
	if !slices.Equal(j.claim.lines, file.Lines) { // They have the ids of an earlier release.
		rehearsed = rehearse(j.claim.lines)
	}
	if err := s.checkUnfinished(ctx, j.claim); err != nil {
		return err
	}
	if _, err := rehearsed(); err != nil {
		return err
	}
	if j.sender.began, err = heads(); err != nil {
		return err
	}
	return j.sender.begin(ctx, j.claim)
}

// ahead starts some work, and returns a function that waits for its result.
func ahead[T any](work func() (T, error)) func() (T, error) {
	var result T
	var err error
	done := make(chan struct{})
	go func() {
		defer close(done)
		result, err = work()
	}()
	return func() (T, error) {
		<-done
		return result, err
	}
}

// Send reports every line, unless it returns an error. It calls progress each second, and an error of that stops the run too.
func (j *Job) Send(ctx context.Context, report func(Result, view.Outcome) error, progress func() error) error {
	count := func(r Result) error {
		shown := j.Tally.add(r)
		if shown.Outcome == view.Committed {
			j.committed = append(j.committed, r.Line)
		}
		return report(r, shown)
	}
	if j.unanswered != nil {
		return giveUp(j.claim.lines, j.unanswered, count)
	}
	s := j.sender
	s.Progress = progress
	return s.Send(ctx, j.claim.lines, count)
}

// Finish is for when the report is safely written. It returns nil only if every line is applied, or in a dry run would commit.
func (j *Job) Finish(ctx context.Context) error {
	if j.Tally.isFinal() && !j.sender.Terms.DryRun && !j.sender.OnlyOutcomes {
		if err := j.findSplit(ctx); err != nil {
			return err
		}
		if err := j.end(ctx); err != nil && j.Tally.byOutcome[view.Split] == 0 {
			return err
		}
	}
	return j.Tally.verdict()
}

// findSplit asks again about the lines that have committed, since a participant's cut may have split one after it was reported.
// The run then stays open, so that the same command gives the outcomes as they now stand.
func (j *Job) findSplit(ctx context.Context) error {
	if j.Tally.byOutcome[view.Split] > 0 {
		return nil
	}
	var split *client.Outcome
	err := despiteInterrupt(ctx, func(ctx context.Context) (err error) {
		split, err = j.sender.findStatus(ctx, idsOf(j.committed), func(o *client.Outcome) bool { return len(o.DroppedBy) > 0 })
		return err
	})
	switch {
	case split != nil:
		return fmt.Errorf("%s has been split since it was reported: %w\nRun the same command again for each line's outcome",
			split.Id, split.Err())
	case err != nil:
		return unrecorded(err)
	}
	return nil
}

func despiteInterrupt(ctx context.Context, step func(context.Context) error) error {
	err := step(ctx)
	if err != nil && ctx.Err() != nil {
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultPatience)
		defer cancel()
		return step(grace)
	}
	return err
}

// end goes on even after an interrupt. Until it is done, next month's equal lines would pass for paid.
func (j *Job) end(ctx context.Context) error {
	err := despiteInterrupt(ctx, func(ctx context.Context) error { return j.sender.end(ctx, j.claim) })
	if err != nil {
		return unrecorded(err)
	}
	return nil
}

// unrecorded has no kind. The mark may yet arrive, so the exit code must not be one that promises a second run.
func unrecorded(err error) error {
	return fmt.Errorf("every line has its final outcome, but the end of the run may not have been recorded: %s\n"+
		"Do not send these lines under a new name, nor use this one for other payments. "+
		"Run the same command again, which pays nothing twice: it records the end, or says that the run has ended", err.Error())
}
