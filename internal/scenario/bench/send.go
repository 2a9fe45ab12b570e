package bench

import (
	"encoding/json"
	"errors"
	"slices"
	"time"

	"harbourline.example/calltree/client"
	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/scenario/canvass"
	"harbourline.example/calltree/internal/scenario/history"
	"harbourline.example/calltree/internal/scenario/workload"
)

// Call is the call that a workload's line stands for.
func (n *Network) Call(line *workload.Line) client.Call {
	call := client.Call{ID: line.ID, Method: line.Call, Args: line.Args, Deadline: line.Deadline()}
	for i, name := range line.Signers {
		if !slices.Contains(line.Signers[:i], name) {
			call.Signers = append(call.Signers, n.Signer(name))
		}
	}
	return call
}

func (d *driver) call(line *workload.Line, answer *history.Line) {
	call := d.network.Call(line)
	call.Patience = line.Patience() - workload.Milliseconds(answer.SentMs-line.AtMs)
	if call.Patience <= 0 {
		call.Patience = client.OneAttempt
	}
	d.longest = max(d.longest, line.Patience()+line.Deadline())
	d.clients.of(line).Go(call, client.Callbacks{
		Saved: func(_ *client.Outcome, err error) {
			answer.SavedMs = d.nowMs()
			if err != nil {
				d.fail(answer, err)
			}
		},
		Applied: func(outcome *client.Outcome, err error) {
			if err != nil {
				d.fail(answer, err)
				return
			}
			answer.LastSentMs = max(d.ms(outcome.SentAt), 0)
			answer.Attempts, answer.Commit = int(outcome.Attempt), &history.Commit{
				StartedMs: d.ms(time.UnixMilli(outcome.StartedMs)), DecidedMs: d.ms(time.UnixMilli(outcome.DecidedMs)),
				AppliedMs: d.nowMs(), Result: outcome.Result,
			}
			if !d.workload.Repeated[line.ID] {
				d.followers.expect(outcome)
			}
			d.finish(answer, history.Committed)
		},
	})
}

func (d *driver) read(line *workload.Line, answer *history.Line) {
	d.network.Client.GoRead(d.network.Signer(workload.Auditor), line.Read, func(value json.RawMessage, err error) {
		answer.DoneMs = d.nowMs()
		// A key of a contract that does not exist is, to a workload, just no such key.
		if failure, ok := errors.AsType[*client.Error](err); err != nil && (!ok || failure.Code != contract.NotFound) {
			d.fail(answer, err)
			return
		}
		answer.Value = orNull(value)
		d.finish(answer, history.Read)
	})
}

func orNull(value []byte) []byte {
	if len(value) == 0 {
		return []byte("null")
	}
	return value
}

func (d *driver) fail(answer *history.Line, err error) {
	if failure, ok := errors.AsType[*client.Error](err); ok {
		answer.Attempts, answer.Code, answer.Ledger, answer.Reason = failure.Attempts, failure.Code, failure.Ledger, failure.Reason
	}
	d.finish(answer, canvass.Failure(err))
}

func (d *driver) finish(answer *history.Line, outcome string) {
	answer.Outcome = outcome
	d.counts.answered(outcome)
	d.recorder.record(answer)
	d.pending.Done()
}
