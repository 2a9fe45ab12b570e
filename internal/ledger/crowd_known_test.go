package ledger_test

import (
	"fmt"
	"testing"

	"harbourline.example/calltree/internal/testing/knownbug"
)

// The crowd waits for a missing ledger. The two other timers fall due with it, and need no other ledger.
func TestATimerDoesNotWaitForACrowdOfItsOwnSubmitterAndMethod(t *testing.T) {
	t.Parallel()
	w := crowdedWorld(t, 24, "call b [ add n 1 ]")
	w.cut["a>b"] = true
	w.submitAs("alice", "own", "at t5-sound 3000 [ add n 1 ]")
	w.submitAs("bob", "bobs", "at t5-bobs 3000 [ add n 1 ]")
	w.pass(5000)
	var verdict error
	if lateMs := w.lateness("t5-bobs"); w.count("a") != "2" {
		verdict = fmt.Errorf("after 2 s it still waits for the crowd, and another submitter's timer was %d ms late", lateMs)
	}
	knownbug.Expect(t, verdict, "still waits for the crowd")
}
