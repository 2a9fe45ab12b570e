package ledger_test

import (
	"strconv"
	"testing"

	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/overlay"
)

// Each of these drops one check of what a trial has taken for granted, or one step of undoing it.
var trialMutants = []struct{ name, file, text, wrong string }{
	{"a value or its absence", "digest.go", "r.seen && !bytes.Equal", "false && !bytes.Equal"},
	{"an id that is running", "accept.go", "p.isRoot() && l.running", "false && l.running"},
	{"an id that has just been decided", "trial.go", "t.helper.reader.noteMissing(p.key)", ""},
	{"a tree that has just come", "accept.go", "p.forest.bySerial.Get(p.Tree.Serial) != nil ||", ""},
	{"a waiter that goes first", "accept.go", " && l.holds.IsQuiet()", ""},
	{"the cap on bytes", "accept.go", "t.mostKept > 0 &&", "false &&"},
	{"the places for trees", "accept.go", "(!t.fresh || !l.lacksPlace", "(true || !l.lacksPlace"},
	{"a stream's window", "accept.go", "slices.ContainsFunc(p.peers, t.mayCrowd)", "false"},
	{"the meter, for one job", "accept.go", "l.prompt(ln) && t.stepsBefore < l.promptSteps()", "true"},
	{"the meter, for several", "accept.go", " && steps < l.promptSteps() && ln.Served+int64(steps) <= int64(m.budget)", ""},
	{"a lane's patience", "accept.go", "ln.OutlastedMs == t.outlastedMs", "true"},
	{"the caps on holds", "hold/claim.go", "quota != nil &&", "false &&"},
	{"a prefix that is locked", "hold/claim.go", " || t.hasPrefixOf(c.Key)", ""},
	{"a key that is locked", "hold/claim.go", "&& e.blocks(", "&& false && e.blocks("},
	{"the funds", "hold/claim.go", "c.mode != Reserved || e.coversAll", "true || e.coversAll"},
	{"the order of branches", "hold/claim.go", "own != nil && !own.precedes", "false && !own.precedes"},
	{"an earlier input for the tree", "trial.go", "p.trial.Load().undo()", ""},
	{"the undoing of a vote", "trial.go", "assign(a, &c.attempt)", ""},
}

// Planting one takes a build, so only `make mutants` plants them all.
func TestBugsInTheChecksOfATrialAreCaught(t *testing.T) {
	long.Test(t)
	for i, m := range trialMutants {
		t.Run(m.name, func(t *testing.T) {
			edit := overlay.Edit{File: m.file, Text: m.text, Wrong: m.wrong}
			edit.Apply(t)
			if i == 0 || *throngSeeds > usualThrongs {
				overlay.Catch(t, edit, "--- FAIL", "-run", "^TestThreadsChangeNoResult$", "-failfast", "-throngs", strconv.Itoa(*throngSeeds))
			}
		})
	}
}

func TestBugsInTheChecksOfATrialAmidCutsAndRivalsAreCaught(t *testing.T) {
	for test, edit := range map[string]overlay.Edit{
		"TestPaymentsStandSideBySide":               {File: "turns.go", Text: "taker.AddBesideRivals", Wrong: "holds.AddBesideRivals"},
		"TestNoTrialGoesByALagThatAnotherVoteShows": {File: "behind.go", Text: "l.inTurn() // That holds", Wrong: "// That holds"},
		"TestThreadsChangeNoResultThroughCuts": {
			File: "lost_rejections_format6.go", Text: "len(l.barredIDs) == 0", Wrong: "l.trial != nil || len(l.barredIDs) == 0",
		},
	} {
		t.Run(test, func(t *testing.T) {
			edit.Apply(t)
			if *throngSeeds > usualThrongs {
				overlay.Catch(t, edit, "--- FAIL", "-run", "^"+test+"$", "-failfast")
			}
		})
	}
}
