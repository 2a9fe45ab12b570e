package cli

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"strings"

	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/validator"
)

// mostMissing is how many proofs of missing blocks are shown, since a file of receipts may hold thousands.
const mostMissing = 5

// recoveryReport tells an operator what a recovery has found.
type recoveryReport struct {
	out            io.Writer
	asJSON, dryRun bool
	found          *validator.Findings
}

func (r *recoveryReport) show(found *validator.Findings) {
	r.found = found
	if r.asJSON {
		_ = printJSON(r.out, r.fields()) // A reader that has gone must not stop a recovery.
		return
	}
	for _, source := range found.Sources {
		r.say("Found %s, up to block %d.", source.Name, source.Claimed)
	}
	for _, fault := range found.Faults {
		kind := "Passed over"
		if fault.Costly && fault.IsLocked() {
			kind = "NOT OPENED"
		} else if fault.Costly {
			kind = "DAMAGED"
		}
		r.say("%s: %s: %v", kind, fault.Source, fault.Err)
	}
	for _, history := range found.Histories {
		r.say("%s", describeHistory(history))
	}
	for _, name := range found.LeftOut {
		r.say("LEFT OUT, since it is not shown to be of the history that is kept: %s.", name)
	}
	for _, state := range found.States {
		kind := "Not taken"
		if state.Taken {
			kind = "Taken"
		}
		r.say("%s: the checkpoint of block %d with the hash %x. Operators who give it: at least %d, in %s.",
			kind, state.Height, state.Hash, state.Operators, strings.Join(state.Sources(), "; "))
	}
	if found.Height > 0 {
		var dated string
		if found.TimeMs > 0 { // The first block has no time.
			dated = fmt.Sprintf(" of %s,", timestamp(found.TimeMs))
		}
		r.say("Rebuilt the ledger up to block %d,%s with the history from block %d.", found.Height, dated, found.HistoryFrom)
		r.say("It began from the checkpoint of block %d in %s. The state at block %d has the hash %x.",
			found.Began, found.Base, found.Checkpoint, found.StateHash)
	}
	for _, tried := range found.Tried {
		r.say("By itself, %s reaches block %d.", tried.Source, tried.Height)
	}
	for _, proof := range found.Missing[:min(len(found.Missing), mostMissing)] {
		r.say("BLOCKS ARE MISSING: %s.", proof)
	}
	if found.Draft != nil {
		for line := range strings.SplitSeq(found.Draft.Describe(), "\n") {
			r.say("%s", line)
		}
	}
	for _, verdict := range found.Verdicts {
		r.say("%s %s", verdict.Validator, describeVerdict(verdict, r.dryRun))
	}
}

func (r *recoveryReport) say(format string, args ...any) {
	fmt.Fprintln(r.out, plain(fmt.Sprintf(format, args...)))
}

func describeHistory(history validator.History) string {
	holders := strings.Join(history.Holders, "; ")
	if history.Name == "" {
		return "These are not shown to lie on any history that can be rebuilt: " + holders + "."
	}
	var after string
	if history.Cut != "" {
		after = " follows cut " + history.Cut + ", and"
	}
	return fmt.Sprintf("History %s%s goes up to block %d, of %s. On it lie: %s.",
		history.Name, after, history.Height, timestamp(history.TimeMs), holders)
}

func describeVerdict(verdict validator.Verdict, dryRun bool) string {
	will := "will"
	if dryRun {
		will = "would"
	}
	switch verdict.Fate {
	case validator.Running:
		return "is running, so its own folder was not read."
	case validator.Intact:
		return "has all its data, and is left as it is."
	case validator.Forgetful:
		return "cannot go on from there, since " + verdict.Why + "."
	}
	var steps []string
	if verdict.Signs {
		steps = append(steps, will+" sign the cut")
	}
	steps = append(steps, map[validator.Fate]string{
		validator.Restored: will + " get this state, and go on from its last votes",
		validator.Awaiting: "must wait for more signatures",
		validator.Entering: will + " begin the cut's epoch",
	}[verdict.Fate])
	if verdict.Aside == "" {
		return strings.Join(steps, ", and ") + "."
	}
	return fmt.Sprintf("%s. What its folder holds %s be moved to %s within each part.",
		strings.Join(steps, ", and "), will, verdict.Aside)
}

func (r *recoveryReport) fields() map[string]any {
	found := r.found
	sources, faults, fates := map[string]uint64{}, []map[string]any{}, map[string]validator.Fate{}
	for _, source := range found.Sources {
		sources[source.Name] = source.Claimed
	}
	for _, fault := range found.Faults {
		faults = append(faults, map[string]any{"source": fault.Source, "fault": fault.Err.Error(), "costly": fault.Costly})
	}
	for _, verdict := range found.Verdicts {
		fates[verdict.Validator] = verdict.Fate
	}
	states := []map[string]any{}
	for _, state := range found.States {
		states = append(states, map[string]any{
			"checkpoint": state.Height, "hash": hex.EncodeToString(state.Hash), "operators": state.Operators,
			"sources": state.Sources(), "taken": state.Taken,
		})
	}
	histories := []map[string]any{}
	for _, history := range found.Histories {
		histories = append(histories, map[string]any{
			"name": history.Name, "last_block": history.Height, "cut": history.Cut, "sources": history.Holders,
		})
	}
	fields := map[string]any{
		"sources": sources, "faults": faults, "last_block": found.Height, "checkpoint": found.Checkpoint,
		"state_hash": hex.EncodeToString(found.StateHash), "history_from": found.HistoryFrom, "missing": found.Missing,
		"validators": fates, "states": states, "histories": histories, "left_out": found.LeftOut,
	}
	if draft := found.Draft; draft != nil {
		fields["cut"] = map[string]any{"lacks_signatures": draft.Missing()}
	}
	return fields
}

// conclude fails if a validator cannot go on, and says what to do next.
func (r *recoveryReport) conclude() error {
	if draft := r.found.Draft; draft != nil {
		return r.concludeCut(draft)
	}
	var forgetful []string
	for _, verdict := range r.found.Verdicts {
		if verdict.Fate == validator.Forgetful {
			forgetful = append(forgetful, verdict.Validator)
		}
	}
	if len(forgetful) > 0 {
		return fmt.Errorf("%s may have signed blocks that the sources lack. If %d validators of the ledger can go on, start all, and "+
			"the rest catch up. Otherwise add a source, or have the operators sign a cut with --cut",
			strings.Join(forgetful, ", "), r.found.Quorum-1)
	}
	if len(r.found.Missing) > 0 {
		return errors.New("the sources lack blocks that were certified")
	}
	r.advise("Done. The ledger goes on once %d of its validators are started, and the others then catch up.", r.found.Quorum)
	return nil
}

func (r *recoveryReport) concludeCut(draft *cut.Draft) error {
	if draft.Missing() > 0 {
		r.advise("The cut needs %d more signatures. Pass its file on, and run this again when it has them.", draft.Missing())
		return nil
	}
	r.advise("Done. Start %d validators that have entered the cut. The ledger takes calls once every other ledger has accepted it, "+
		"with `propose cut`, and its own operators have confirmed its grants, with `propose reopen`.", draft.Next.Quorum())
	return nil
}

func (r *recoveryReport) advise(format string, args ...any) {
	if !r.asJSON && !r.dryRun {
		r.say(format, args...)
	}
}
