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
)

// Job is one run of a file, from its checks to its verdict.
type Job struct {
	// Tally has the lines that have been reported so far.
	Tally  *Tally
	sender Sender
	claim  claim
	// unanswered is why the file could not be checked.
	unanswered error
}

// Begin checks a file against the ledgers, and gives it its name. It fails if the file must not be sent. If it cannot find
// that out, the job reports every line as not sent.
func (s Sender) Begin(ctx context.Context, file *File) (*Job, error) {
	job := &Job{Tally: newTally(len(file.Lines), s.Booked), sender: s}
	err := job.clear(ctx, file)
	if _, unanswered := errors.AsType[*client.Error](err); unanswered {
		job.claim.lines, job.unanswered = file.Lines, fmt.Errorf("the file could not be checked, so nothing was sent: %w", err)
		return job, nil
	}
	return job, err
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
	heights := ahead(func() (map[string]uint64, error) { return s.heights(ctx, file.Lines) })
	rehearse := func(lines []*Line) func() (bool, error) {
		return ahead(func() (bool, error) { return true, s.Check(ctx, file.source, lines) })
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
	if j.sender.began, err = heights(); err != nil {
		return err
	}
	return s.begin(ctx, j.claim)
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
	count := func(r Result) error { return report(r, j.Tally.add(r)) }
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
		if err := j.end(ctx); err != nil && j.Tally.byOutcome[view.Split] == 0 {
			return err
		}
	}
	return j.Tally.verdict()
}

// end goes on even after an interrupt. Until it is done, next month's equal lines would pass for paid.
func (j *Job) end(ctx context.Context) error {
	err := j.sender.end(ctx, j.claim)
	if err != nil && ctx.Err() != nil {
		grace, cancel := context.WithTimeout(context.WithoutCancel(ctx), client.DefaultPatience)
		defer cancel()
		err = j.sender.end(grace, j.claim)
	}
	if err == nil {
		return nil
	}
	// The mark may yet arrive, so the exit code must not be one that promises a second run.
	return fmt.Errorf("every line has its final outcome, but the end of the run may not have been recorded: %s\n"+
		"Do not send these lines under a new name, nor use this one for other payments. "+
		"Run the same command again, which pays nothing twice: it records the end, or says that the run has ended", err.Error())
}
