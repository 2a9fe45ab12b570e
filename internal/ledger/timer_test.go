package ledger_test

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// timerStep has the script's verbs for timers. Times count from the world's start.
func (r *scriptRun) timerStep(verb string) {
	host := r.Host.(contract.Scheduler)
	firing, _ := host.Firing()
	switch verb {
	case "at": // at NAME MS [ steps ]
		host.Schedule(r.word(), testbed.StartMs+r.number(), "run", r.bracketed(), "", nil)
	case "attempt": // attempt NAME MS [ either [ steps ] [ on_reject ] ]
		host.Schedule(r.word(), testbed.StartMs+r.number(), "run", r.bracketed(), "run", nil)
	case "for": // for PARTY NAME MS [ steps ]
		parties := []string{r.word()}
		host.Schedule(r.word(), testbed.StartMs+r.number(), "run", r.bracketed(), "", parties)
	case "tell": // tell MEMBER EVENT
		r.Host.(contract.Announcer).EmitTo([]string{r.word()}, r.word(), []byte("1"))
	case "either":
		steps, otherwise := r.bracketed(), r.bracketed()
		if firing.Rejection != "" {
			steps = otherwise
		}
		script{}.Run(r.Host, steps)
	case "many": // many PREFIX COUNT MS [ steps ]
		prefix, count, atMs, steps := r.word(), r.number(), r.number(), r.bracketed()
		for i := range count {
			host.Schedule(fmt.Sprint(prefix, i), testbed.StartMs+atMs, "run", steps, "", nil)
		}
	case "breed":
		host.Schedule(firing.Name+"0", 0, "run", []byte("breed"), "", nil)
		host.Schedule(firing.Name+"1", 0, "run", []byte("breed"), "", nil)
	case `"charge"`: // An export needs arguments that are JSON.
		script{}.Run(r.Host, []byte("call b [ add n 1 ]"))
	case "cancel":
		host.Unschedule(r.word())
	case "due":
		_, found := host.Scheduled(r.word())
		r.see("%t", found)
	}
}

// timersOf lists those of ledger a.
func (w *world) timersOf(member string) []*wire.Timer {
	query := &wire.Query{Ledger: "a", Signer: member, ExpiresMs: w.nowMs + 1000, List: &wire.ListQuery{Prefix: request.TimerPrefix}}
	return w.answerAtA(query).GetTimers().GetTimers()
}

func (w *world) answerAtA(query *wire.Query) *wire.Answer {
	for _, leaf := range w.block(w.ledger("a"), &wire.Payload{Queries: [][]byte{testbed.SignQuery(query)}}).Leaves {
		if answer := leaf.GetAnswer(); answer != nil {
			return answer
		}
	}
	return nil
}

// firings returns the outcomes of timers that have a status.
func (w *world) firings(status wire.Status) (outcomes []*wire.Outcome) {
	for _, block := range w.executed {
		for _, leaf := range block.result.Leaves {
			if o := leaf.GetOutcome(); o.GetFiring() != nil && o.Status == status {
				outcomes = append(outcomes, o)
			}
		}
	}
	return outcomes
}

func (w *world) requireNoTimers() {
	w.t.Helper()
	for _, l := range w.ledgers {
		require.Zero(w.t, l.View().Timers.Count)
		for key := range l.Store {
			require.NotRegexp(w.t, "^#(timer|due|tried|sponsor|late)/", key)
		}
	}
}

func newTimerWorld(t *testing.T) cutWorld {
	w := cutWorld{newWorld(t, "a n 0\nb n 0\nb defaults 0", nil)}
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

// live lets time pass, with a heartbeat on a to which all its clocks contribute.
func (w *world) live(ms int64) {
	for a, end := w.ledger("a"), w.nowMs+ms; w.nowMs < end; w.pass(2400) {
		payload := new(wire.Payload)
		for _, validator := range a.View().Validators.Validators[3:] {
			payload.Readings = append(payload.Readings, a.Reading(validator, w.nowMs+w.skew["a"]))
		}
		w.block(a, payload)
	}
}

func (w *world) count(at string) string { return w.ledger(at).State()["s/n"] }

func TestATimerFiresOnceOnTimeUnderItsContractsName(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "c", "call a [ at x 2000 [ add n 9 ] at x 3500 [ call b [ add n 1 emit paid ] ] ]"))
	w.submit(w.call("fails", "c", "call a [ at y 3500 [ add n 1 ] ] reject no"))
	dry := w.call("dry", "a", "at z 3500 [ add n 1 ]")
	dry.DryRun = true
	w.submit(dry)
	w.settle()
	listed := w.timersOf("alice")
	require.Len(t, listed, 1)
	require.Empty(t, w.timersOf("bob"))
	require.Len(t, w.timersOf(testbed.Auditor), 1)

	w.pass(10_000)
	fired := w.firings(wire.Status_STATUS_COMMITTED)
	require.Len(t, fired, 1)
	require.Equal(t, []string{"@a:s"}, fired[0].Signers)
	require.EqualValues(t, testbed.StartMs+3500, fired[0].StartedMs)
	require.Equal(t, "0 1", w.count("a")+" "+w.count("b"))
	w.requireNoTimers()
	require.Zero(t, w.ledger("a").View().WakeAtMs)
	for member, want := range map[string]wire.Status{"alice": wire.Status_STATUS_COMMITTED, "bob": wire.Status_STATUS_UNKNOWN} {
		query := &wire.Query{Ledger: "a", Signer: member, ExpiresMs: w.nowMs + 1000}
		query.Calls = []*wire.CallRef{{Submitter: listed[0].Submitter, Id: listed[0].Id}}
		require.Equal(t, want, w.answerAtA(query).Outcomes[0].Status)
		sawEvent := slices.ContainsFunc(w.executed, func(block executed) bool {
			return slices.ContainsFunc(block.result.Leaves, func(leaf ledger.Leaf) bool {
				return leaf.GetEvent().GetName() == "paid" && request.InHistory(leaf.Leaf, member, false)
			})
		})
		require.Equal(t, member == "alice", sawEvent)
	}
}

func TestARejectedTimerCallsOnRejectOnce(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "attempt x 0 [ either [ add n 5 call b [ add n -1 ] ] [ add n 1 ] ] "+
		"attempt y 0 [ reject no ] at z 0 [ reject no ]"))
	w.pass(5000)
	fired := w.firings(wire.Status_STATUS_COMMITTED)
	require.Len(t, fired, 1)
	require.Equal(t, "insufficient b 1", tidy(fired[0].Firing.Rejection, fired[0].Firing.RejectedBy, w.count("a")))
	require.Len(t, w.firings(wire.Status_STATUS_REJECTED), 4)
	w.requireNoTimers()
}

func TestARefusedTimerIsRetriedAfterItsMemberHasGone(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "attempt x 0 [ either [ call b [ add n 1 ] ] [ add n 1 ] ]"))
	w.cut["a>b"] = true
	w.live(90_000)
	waiting := w.timersOf("alice")[0]
	require.Equal(t, contract.Unavailable, waiting.Refusal.Code)
	require.InDelta(t, 9, waiting.Attempts, 2)
	for _, at := range []string{"a", "b"} {
		require.Empty(t, w.enact(at, &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: "alice"}}}))
	}
	require.Empty(t, w.timersOf("alice"))
	clear(w.cut)
	w.live(limits.LastTimerRetryMs + 1000)
	require.Equal(t, "0 1", w.count("a")+" "+w.count("b"))
	w.requireNoTimers()
}

func TestAFiringAndItsRemovalNeverBothCommit(t *testing.T) {
	t.Run("the firing is first", func(t *testing.T) {
		w := newTimerWorld(t)
		w.submit(w.call("set", "a", "at x 0 [ cancel x call b [ add n 1 ] ]"))
		w.cut["a>b"] = true
		w.pass(100)
		w.submit(w.call("cancel", "a", "cancel x"))
		clear(w.cut)
		w.pass(1000)
		require.Equal(t, string(reason.NoTimer), w.outcomes["cancel"].Fault.GetCause())
		require.Equal(t, "1", w.count("b"))
	})
	for steps, want := range map[string]string{
		"cancel x ]": "0", "cancel x ] reject no": "1", "at x 0 [ call b [ add n 7 ] ] ]": "7",
	} {
		t.Run(steps, func(t *testing.T) {
			w := newTimerWorld(t)
			w.submit(w.call("set", "a", "attempt x 1100 [ call b [ add n 1 ] ]"))
			w.submit(w.call("cancel", "c", "call a [ "+steps))
			w.cut["a>c"] = true
			w.pass(500)
			require.Len(t, w.holds(), 2)
			clear(w.cut)
			w.pass(1000)
			require.Equal(t, want, w.count("b"))
			w.requireNoTimers()
		})
	}
}

func TestAFiringKeepsItsAge(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 1100 [ put k timer call b [ add n 1 ] ]"))
	w.cut["a>b"], w.cut["c>a"], w.cut["d>a"] = true, true, true
	w.submit(w.call("older", "c", "call a [ put k older ]"))
	w.pass(200)
	w.submit(w.call("younger", "d", "call a [ put k younger ]"))
	w.cut["c>a"], w.cut["d>a"], w.cut["a>d"] = false, false, true
	w.pass(1000)
	require.Len(t, w.firings(wire.Status_STATUS_REFUSED), 1)
	require.Contains(t, w.log, "a>d failure", "the second attempt should wound a tree that began after the first")
}

func TestTimersCatchUpSlowlyAfterALeap(t *testing.T) {
	long.Test(t)
	const hourMs = 3600_000
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", fmt.Sprintf("at soon 60000 [ add n 1 ] at later %d [ add n 10 ]", hourMs)))
	w.skew["a"] = 365 * 24 * hourMs
	w.block(w.ledger("a"), &wire.Payload{})
	w.pass(4000)
	require.Equal(t, "0", w.count("a"))
	w.pass(30_000)
	require.Equal(t, "1", w.count("a"))

	w.skew["a"], w.restarts = 0, false
	w.live(hourMs)
	require.EqualValues(t, testbed.StartMs+hourMs, w.firings(wire.Status_STATUS_COMMITTED)[1].StartedMs)
}

func TestATimerWaitsForALedgerOfFormat6(t *testing.T) {
	w := cutWorld{newWorld(t, "b f 0", nil)}
	w.ledgers = w.ledgers[:4]
	w.upgrade(6)
	w.run()
	w.submit(w.call("early", "a", "at x 0 [ put k 1 ]"))
	require.Equal(t, string(reason.NoTimers), w.outcomes["early"].Fault.GetCause())
	require.NoError(t, w.ledger("a").Upgrade(w.nowMs))
	w.submit(w.call("set", "a", "at x 0 [ call b [ add f 1 ] ]"))
	w.pass(2000)
	require.Equal(t, string(reason.NoTimers), w.timersOf("alice")[0].Refusal.GetCause())
	require.NotContains(t, w.log, "a>b call")
	require.NoError(t, w.ledger("b").Upgrade(w.nowMs))
	w.live(20_000)
	require.Equal(t, "1", w.ledger("b").State()["s/f"])
}

func TestATimerCommitsOnceAcrossACut(t *testing.T) {
	for name, steps := range map[string]string{
		"plain":     "at x 1500 [ call b [ add defaults 1 ] ]",
		"chained":   "at first 1500 [ at x 0 [ call b [ add defaults 1 ] ] ]",
		"on_reject": "attempt x 1500 [ either [ call b [ add n -1 add defaults 10 ] ] [ call b [ add defaults 1 ] ] ]",
	} {
		for _, losesSetting := range []bool{false, true} {
			t.Run(fmt.Sprint(name, losesSetting), func(t *testing.T) {
				w := newTimerWorld(t)
				kept := w.ledger("a").Checkpoint()
				w.submit(w.call("set", "a", steps+" at local 1500 [ add n 1 ]"))
				if !losesSetting {
					kept = w.ledger("a").Checkpoint()
				}
				w.pass(4000)
				w.submit(w.call("funds", "b", "add n 1"))
				w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
				if !losesSetting {
					w.releaseTimers()
				}
				w.submit(w.call("set", "a", steps+" at local 1500 [ add n 1 ]"))
				w.pass(4000)
				require.Equal(t, "1 1", w.count("a")+" "+w.ledger("b").State()["s/defaults"])
				require.Equal(t, []int{1, 1}, []int{w.splitsTold(false), w.splitsTold(true)})
				w.requireNoTimers()
			})
		}
	}
}

func TestATimerWhoseFiringIsLostCannotBeRemoved(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 40000 [ call b [ add n 1 ] ]"))
	kept := w.ledger("a").Checkpoint()
	for w.count("b") == "0" {
		w.run()
	}
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	require.Equal(t, 1, w.ledger("a").View().Timers.Count)
	w.submit(w.call("cancel", "a", "cancel x"))
	require.Equal(t, string(reason.NoTimer), w.outcomes["cancel"].Fault.GetCause())
}

// A peer keeps the record of an id with no date for good.
func TestATimerDoesNotFireAgainAfterItsPeersRetention(t *testing.T) {
	w := cutWorld{newWorld(t, "b n 0", &wire.Limits{IdRetentionMs: 1000})}
	w.ledgers = w.ledgers[:4]
	w.run()
	w.submit(w.call("set", "a", "at x 0 [ call b [ add n 1 ] ]"))
	w.cut["a>b"] = true
	w.pass(100)
	kept := w.ledger("a").Checkpoint()
	clear(w.cut)
	for i := range 200 {
		w.run()
		call := w.call(fmt.Sprint("later", i), "a", "call b [ put k 1 ]")
		call.ExpiresMs = w.nowMs + 1000
		w.submit(call)
	}
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.live(40_000)
	require.Equal(t, "1", w.count("b"))
	require.Contains(t, w.splits(), "a: event split of "+w.firings(wire.Status_STATUS_COMMITTED)[0].Id)
	w.requireNoTimers()
}

func TestABurstOfTimersIsPacedAndLeavesRoomForCalls(t *testing.T) {
	const count = 9000
	w := newTimerWorld(t)
	w.restarts = false
	for i := range count / 1000 {
		w.submit(w.call(fmt.Sprint("set", i), "a", fmt.Sprintf("many t%d- 1000 3000 [ call b [ add n 1 ] ]", i)))
	}
	w.pass(2000)
	for i := range 40 {
		id := fmt.Sprint("deal", i)
		w.submit(w.call(id, "a", "call b [ put k 1 ]"))
		w.pass(100)
		require.Equal(t, wire.Status_STATUS_COMMITTED, w.outcomes[id].GetStatus())
		require.LessOrEqual(t, len(w.firings(wire.Status_STATUS_COMMITTED)), (i+4)*limits.FiringsPerSecond/10)
	}
	require.Equal(t, fmt.Sprint(count), w.count("b"))
}

func TestTimersThatBreedSettleAtTheirRation(t *testing.T) {
	w := newTimerWorld(t)
	w.restarts = false
	w.submit(w.call("set", "a", "many t 1000 0 [ breed ]"))
	w.pass(100)
	a := w.ledger("a")
	kept, saved := a.Checkpoint(), new(ledgerpb.Saved)
	require.NoError(t, saved.UnmarshalVT(kept.Saved))
	saved.Clock.Agenda.Queues[0].OwedMs = (limits.ChainedAtOnce - 1000) * 1000 / limits.ChainedPerSecond
	kept.Saved = testbed.Encode(saved)
	require.NoError(t, a.Restart(kept))
	w.pass(3000)
	before := len(w.firings(wire.Status_STATUS_COMMITTED))
	w.pass(5000)
	require.InDelta(t, 5*limits.ChainedPerSecond, len(w.firings(wire.Status_STATUS_COMMITTED))-before, 10)
}

func TestOneMemberCannotTakeAllOfAContractsTimers(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", "at x 2000 [ at y 0 [ add n 1 ] ]"))
	w.ledger("a").Store.Set("#sponsor/s/alice", binary.AppendVarint(nil, limits.SponsoredTimers))
	others := w.call("bobs", "a", "at z 0 [ add n 1 ]")
	others.Signers = []string{"bob"}
	w.submit(w.call("more", "a", "at z 0 [ ]"), others)
	require.Equal(t, string(reason.TooManyTimers), w.outcomes["more"].Fault.GetCause())
	w.pass(4000)
	require.Equal(t, "2", w.count("a"))
}

func TestALedgerTakesOverItsPredecessorsTimers(t *testing.T) {
	old, w := newTimerWorld(t), newWorld(t, "", nil)
	old.submit(old.call("set", "a", "attempt x/y 2000 [ 7 ]"))
	a := w.ledger("a")
	old.ledger("a").Estate().Export(func(key string, value []byte) bool {
		if !strings.HasPrefix(key, request.TimerPrefix) {
			return true
		}
		require.Error(t, ledger.Import(a.Store, key, bytes.Replace(value, []byte("run"), []byte("r n"), 1)))
		require.NoError(t, ledger.Import(a.Store, key, value))
		return true
	})
	require.NoError(t, a.Restart(a.Checkpoint()))
	require.Equal(t, []string{"x/y"}, w.heldTimers())
	cutWorld{w}.releaseTimers()
	require.Equal(t, testbed.Encode(old.timersOf("alice")[0]), testbed.Encode(w.timersOf("alice")[0]))
	w.pass(3000)
	require.Len(t, w.firings(wire.Status_STATUS_REJECTED), 2)
	w.requireNoTimers()
}

func TestALedgerFiresOnlyInTheNamesOfItsOwnContracts(t *testing.T) {
	for signers, runs := range map[string]bool{"@a:s": true, "@c:s": false, "alice": false, "@a:s bob": false, "@a:s @a:t": false} {
		w := newTimerWorld(t)
		w.submit(w.call("set", "a", "at x 0 [ call b [ add n 1 ] ]"))
		w.cut["a>b"] = true
		w.pass(50)
		b, sent, batch := w.ledger("b"), w.ledger("a").Sent("b"), new(ledgerpb.Batch)
		require.NoError(t, batch.UnmarshalVT(sent[len(sent)-1].Bytes))
		forged := batch.Calls[0].Tree
		forged.Signers = strings.Fields(signers)
		forged.Keys = bytes.Repeat(forged.Keys, len(forged.Signers))
		w.block(b, &wire.Payload{Deliveries: []*wire.Delivery{b.Forged("a", [][]byte{testbed.Encode(batch)})}})
		require.Equal(t, runs, len(b.Holds("", "")) > 0, signers)
	}
}
