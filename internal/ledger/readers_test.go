package ledger_test

import (
	"bytes"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

func (w cutWorld) switchToNewest(names ...string) {
	for _, name := range names {
		l := w.ledger(name)
		l.Format = limits.Format
		w.block(l, &wire.Payload{Decrees: [][]byte{l.Decree(testbed.SwitchTo(limits.Format))}})
		require.EqualValues(w.t, limits.Format, l.View().Format)
	}
}

// shown has all that the ledgers have stated or sent since a block, and the holds that they list.
func (w cutWorld) shownSince(block int) []byte {
	shown := []byte(strings.Join(w.holds(), "\n"))
	for _, each := range w.executed[block:] {
		for _, leaf := range each.result.Leaves {
			if leaf.GetOutcome().GetId() != "writer" {
				shown = append(shown, leaf.Bytes...)
			}
		}
		for _, batch := range each.result.Batches {
			shown = append(shown, batch.Bytes...)
		}
	}
	return shown
}

func TestBranchesThatClashAreRejectedBehindAWaitingWriter(t *testing.T) {
	w := worldWithRecords(t, limits.Format).withWaitingWriter("put k 2", nil)
	w.submit(w.call("clash", "b", "start b [ get k put k 3 ] start b [ get k ]"))
	w.pass(50)
	w.release()
	w.wantCause("clash", reason.Unordered)
	require.Equal(t, `"2"`, w.ledger("b").State()["s/k"])
}

// Each reader would put the value into a key, a method's name, a reason, a port's order or another ledger's arguments.
func TestNothingIsMadeFromAWriteThatNeverCommits(t *testing.T) {
	for _, use := range []string{"c [ put seen$ x ]", "b [ call c/$.run [ ] ]", "c [ reject $ ]", "b [ ask $ ]"} {
		t.Run(use, func(t *testing.T) {
			w := worldWithRecords(t, limits.Format)
			require.Empty(t, w.enact("b", bobsPort(nil)))
			w.withWaitingWriter("put k zenith", hasty)
			w.submit(w.call("far", "a", "call b [ copy k "+use+" ]"))
			w.submit(w.call("near", "b", "copy k "+use))
			for range 8 {
				w.pass(50)
				portWorld{cutWorld: w}.report("bob")
				require.False(t, bytes.Contains(w.shownSince(0), []byte("zenith")), "the value has been shown: %q", w.log)
			}
			require.Equal(t, wire.Status_STATUS_REFUSED, w.outcomes["writer"].GetStatus())
			require.Contains(t, strings.Join(w.holds(), "\n"), "old shared s/k")
		})
	}
}

func TestAGuessFromFormatSevenIsRefusedBeforeItRuns(t *testing.T) {
	for script, switched := range map[string][]string{
		"call b [ copy k c [ put seen$ x ] ]": {"c"}, "call b [ copy k a [ call a/s.$ [ ] ] ]": {"a"},
		"call b [ get k ] put seen x": {"a"},
	} {
		w := worldWithRecords(t, 7)
		w.switchToNewest(switched...)
		w.withWaitingWriter("put k zenith", nil)
		call := w.call("new", "a", script)
		w.submit(call)
		w.settle()
		w.wantCause("new", reason.Guessed)
		require.NotContains(t, string(testbed.Encode(w.outcomes["new"])), "zenith")
		w.nowMs += 10
		w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, 2)}})
		w.pass(50)
		w.release()
		require.False(t, w.outcomes["new"].GetStatus() == wire.Status_STATUS_REFUSED, "the retry of %q: %q", script, w.log)
	}
}

func TestASwitchRefusesTheGuessesThatAreUnderWay(t *testing.T) {
	w := waitingWriter(t, "put k zenith", nil)
	w.cut["c>b"] = true
	w.submit(w.call("far", "a", "call b [ get k call c [ ] ]"))
	w.flow("a", "b")
	w.submit(w.call("named", "b", "copy k b [ call c/s.$ [ ] ]"))
	w.submit(w.call("clash", "b", "start b [ get k put k 3 ] start b [ get k ]"))
	w.switchToNewest("b")
	w.pass(50)
	for _, id := range []string{"clash", "far", "named"} {
		w.wantCause(id, reason.Guessed)
		require.NotContains(t, string(testbed.Encode(w.outcomes[id])), "zenith")
	}
	w.release()
	w.wantResult("writer", "{}")
}
