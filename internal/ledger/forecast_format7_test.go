package ledger_test

import (
	"slices"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// worldWithRecords has four ledgers of one format, which restart after every block.
func worldWithRecords(t *testing.T, format uint32) cutWorld {
	w := cutWorld{newWorld(t, "b k \"1\"\nb other \"1\"\nc f 5", nil)}
	w.upgrade(format)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

func waitingWriter(t *testing.T, script string, change func(writer *wire.Call)) cutWorld {
	return worldWithRecords(t, 7).withWaitingWriter(script, change)
}

// withWaitingWriter has an old reader hold the record k of ledger b until d hears from b, and a writer wait for that.
func (w cutWorld) withWaitingWriter(script string, change func(writer *wire.Call)) cutWorld {
	w.submit(w.call("old", "d", "call b [ get k ]"))
	w.cut["b>d"] = true
	w.pass(50)
	writer := w.call("writer", "b", script)
	if change != nil {
		change(writer)
	}
	w.submit(writer)
	w.pass(50)
	return w
}

func hasty(writer *wire.Call) { writer.DeadlineMs = 300 }

func (w cutWorld) release() {
	w.cut["b>d"] = false
	w.pass(200)
}

func (w cutWorld) wantCause(id string, want reason.Cause) {
	w.t.Helper()
	if got := w.outcomes[id]; got.GetFault().GetCause() != string(want) {
		w.t.Errorf("%s has the outcome %v, and should have the cause %s", id, got, want)
	}
}

func TestAReaderRunsAheadOfAWaitingWriterAndCommitsAfterIt(t *testing.T) {
	for root, script := range map[string]string{"a": "call b [ copy k c [ put seen $ ] get k ]", "b": "copy k c [ put seen $ ]"} {
		w := waitingWriter(t, "update k put k 2 emit set", nil)
		w.submit(w.call("second", "b", "get k put k 3"))
		w.pass(50)
		w.submit(w.call("new", root, script))
		w.pass(200)
		if !slices.Contains(w.holds(), "c: new insert s/seen") || len(w.outcomes) > 0 {
			t.Errorf("from %s, before the old reader has ended: %q, and %v", root, w.holds(), w.outcomes)
		}
		w.release()
		if got := w.ledger("c").State()["s/seen"]; got != `"3"` || !w.committed("old") || len(w.holds()) > 0 {
			t.Errorf("from %s, c has seen %s, after %q", root, got, w.log)
		}
	}
}

func TestAWrongGuessIsRefusedAndDecidesNothingElse(t *testing.T) {
	w := waitingWriter(t, "put k 5", hasty)
	w.submit(w.call("new", "a", "call b [ copy k c [ add f -$ ] ]"))
	w.pass(50)
	w.submit(w.call("bystander", "c", "add f -4"))
	w.pass(400)
	w.wantCause("new", reason.Guessed)
	w.wantResult("bystander", "{}")
}

func TestNoRejectionRestsOnAGuess(t *testing.T) {
	for _, script := range []string{
		"call b [ get k reject no ]", "call b [ get k ] reject no", "call b [ copy k c [ add f -$ ] ]",
		"call b [ get k forward c [ call a [ reject no ] ] ]", "call b [ get k call c/missing.run [ ] ]",
		"start c [ add f -9 ] start b [ get k ] join 0",
	} {
		w := waitingWriter(t, "put k 9", nil)
		call := w.call("new", "a", script)
		w.submit(call)
		w.pass(100)
		w.wantCause("new", reason.Guessed)
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
		w.pass(100)
		w.release()
		if got := w.outcomes["new"]; got.Status != wire.Status_STATUS_REJECTED {
			t.Errorf("the retry of %q has %s", script, describe(got))
		}
	}
}

func TestOnlyAPlainWriterIsForecast(t *testing.T) {
	for script, change := range map[string]func(*wire.Call){
		"put k 2 put other 2": nil, "put k 2 call c [ ]": nil, "put k 2 reject no": nil, "put k 2 swallow reject no": nil,
		"put k 2": func(c *wire.Call) { c.DryRun = true }, "put k 3": func(c *wire.Call) { c.Signers = []string{"mallory"} },
	} {
		w := waitingWriter(t, script, change)
		w.submit(w.call("new", "a", "call b [ copy k c [ put seen$ x ] ]"))
		w.pass(100)
		if slices.ContainsFunc(w.holds(), func(hold string) bool { return hold[0] == 'c' }) {
			t.Errorf("behind %q: %q", script, w.holds())
		}
		w.release()
		w.wantResult("new", "{{}}")
	}
}

func TestAnOldReaderWoundsANewOneThatHasOvertakenIt(t *testing.T) {
	w := waitingWriter(t, "say nothing", nil)
	w.submit(w.call("slow", "d", "call b [ get k ] call c [ put seen slow ]"))
	w.pass(50)
	w.submit(w.call("change", "b", "put k 2"))
	w.pass(50)
	w.submit(w.call("new", "a", "call b [ copy k c [ put seen $ ] ]"))
	w.pass(50)
	w.release()
	w.pass(1000)
	w.wantCause("new", reason.Wounded)
	w.wantResult("slow", `{{k="1"},{}}`)
	w.wantResult("change", "{}")
}

func TestAGuessThatWaitsForLongSurvivesARestart(t *testing.T) {
	const tripMs = 500
	trips := limits.CheckpointEveryMs/tripMs + 2
	for _, restarts := range []bool{false, true} {
		w := cutWorld{newWorld(t, `b k "1"`, nil)}
		w.upgrade(7)
		w.ledgers, w.restarts = w.ledgers[:4], restarts
		w.run()
		w.cut["b>d"] = true
		w.submit(w.call("old", "b", "get k"+strings.Repeat(" call d [ ]", trips)))
		w.pass(50)
		w.submit(w.call("writer", "b", "put k 2"))
		w.pass(50)
		w.submit(w.call("new", "a", "call b [ get k ]"))
		for range trips {
			w.pass(tripMs)
			if !slices.Contains(w.holds(), "b: new shared s/k (waiting)") {
				t.Fatalf("with restarts %v, the reader has lost its place: %q", restarts, w.holds())
			}
			w.deliver(w.ledger("b"), w.ledger("d"))
		}
		w.release()
		w.wantResult("new", `{{k="2"}}`)
	}
}

func TestCallsThatWereRefusedInACrowdDoNotOvertakeALaterWriter(t *testing.T) {
	for cause, script := range map[reason.Cause]string{
		reason.Guessed: "call b [ get k ]", reason.HoldsCapped: "call c [ put y 1 ] call b [ get k ]",
	} {
		w := cutWorld{newWorld(t, "b k \"1\"\nc x \"0\"\nc y \"0\"", &wire.Limits{LocksPerRoot: 1})}
		w.upgrade(7)
		w.ledgers = w.ledgers[:4]
		w.switchToNewest("a", "c", "d")
		if cause != reason.Guessed {
			w.switchToNewest("b")
		}
		w.run()
		w.cut["b>d"], w.cut["c>d"] = true, true
		w.submit(w.call("old", "d", "call b [ get k ]"))
		w.submit(w.call("locker", "a", "call c [ put x 1 call d [ ] ]"))
		w.pass(50)
		withdrawn, reader := w.call("withdrawn", "b", "put k 2"), w.call("reader", "a", script)
		hasty(withdrawn)
		w.submit(withdrawn)
		w.pass(50)
		w.submit(reader)
		w.pass(600)
		w.wantCause("reader", cause)
		w.cut["c>d"] = false
		w.submit(w.call("writer", "b", "put k 3"))
		w.pass(100)
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(reader, 2)}})
		w.pass(100)
		w.release()
		if got := describe(w.outcomes["reader"]); !strings.Contains(got, `k="3"`) {
			t.Errorf("after %s, the retry has %s", cause, got)
		}
	}
}
