package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// lendAgain has a cut lose a call and the firings of its timers that were due, and makes the call again.
func lendAgain(t *testing.T, first, again string) cutWorld {
	w := newTimerWorld(t)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("lend", "a", first))
	w.live(5000)
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.submit(w.fresh("lend", "a", again))
	w.live(30_000)
	return w
}

func (w *world) timersInDoubt() (names []string) {
	for _, timer := range w.timersOf("alice") {
		if timer.Refusal.GetCause() == string(reason.TimerInDoubt) {
			names = append(names, timer.Name)
		}
	}
	return names
}

func (w *world) timerVerdict(v *wire.TimerVerdict) *wire.Proposal {
	v.Height = w.ledger("a").View().Height
	return &wire.Proposal{Change: &wire.Proposal_TimerVerdict{TimerVerdict: v}}
}

func TestTimersThatHaveAllFiredNeverFireAgainHoweverTheyAreSet(t *testing.T) {
	const loan = `at %[1]s 1500 [ "charge" ] call a [ at %[2]s 1500 [ "charge" ] ]`
	for _, again := range []string{fmt.Sprintf(loan, "y", "x"), fmt.Sprintf(loan, "due8", "due9"), `at z 0 [ "charge" ]`} {
		w := lendAgain(t, fmt.Sprintf(loan, "x", "y"), again)
		require.Equal(t, "2", w.count("b"), again)
		require.Len(t, w.timersInDoubt(), strings.Count(again, "charge"), again)
		w.enactAtA(w.timerVerdict(&wire.TimerVerdict{Fired: []string{"s/*"}}))
		w.live(3000)
		require.Equal(t, "2", w.count("b"), again)
		w.requireNoTimers()
	}
}

func TestTimersThatAreSetAgainAlikeNeedNoOperators(t *testing.T) {
	for _, early := range []string{`at x 1500 [ "charge" ] `, `at x 1500 [ at z 0 [ at w 0 [ "charge" ] ] ] `} {
		w := lendAgain(t, early+"at y 20000 [ call b [ add n 10 ] ]", early+"at renamed 21000 [ call b [ add n 10 ] ]")
		require.Equal(t, "11", w.count("b"))
		w.requireNoTimers()
	}
}

func TestTimersOfWhichSomeHaveFiredWaitForTheOperators(t *testing.T) {
	const (
		early, late = `at x 1500 [ "charge" ] `, `at y 20000 [ call b [ add n 10 ] ] `
		chained     = `at x 1500 [ at z 0 [ "charge" ] ] `
	)
	for name, runs := range map[string][2]string{
		"another order": {early + late, late + early},
		"other names":   {strings.Replace(early, "x", "w", 1) + late, early + late},
		"one more":      {early, late + early},
		"a chain":       {chained + late, late + chained},
	} {
		t.Run(name, func(t *testing.T) {
			w := lendAgain(t, runs[0], runs[1])
			require.Equal(t, "1", w.count("b"))
			require.Equal(t, []string{"x", "y"}, w.timersInDoubt())
			require.Equal(t, 2, w.ledger("a").View().Timers.Stuck)

			judge := func(unfired string) reason.Cause {
				return w.enactOnly("a", w.timerVerdict(&wire.TimerVerdict{Fired: []string{"s/x"}, Unfired: []string{unfired}}))
			}
			require.Equal(t, reason.NamedTwice, judge("s/*"))
			require.Equal(t, reason.NotInDoubt, judge("s/"))
			kept := w.ledger("a").Checkpoint()
			decide := func() {
				require.Empty(t, judge("s/y*"))
				w.live(3000)
				require.Equal(t, "11", w.count("b"))
				w.requireNoTimers()
			}
			decide()

			w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
			w.releaseTimers()
			w.live(35_000)
			decide()
		})
	}
}

func TestACallThatIsMadeAgainWithFewerTimersDropsNone(t *testing.T) {
	const late = `at y 20000 [ call b [ add n 10 ] ]`
	w := lendAgain(t, `at x 1500 [ "charge" ] `+late, late)
	require.Equal(t, []string{"y"}, w.timersInDoubt())
	w.enactAtA(w.timerVerdict(&wire.TimerVerdict{Unfired: []string{"s/y"}}))
	w.live(3000)
	require.Equal(t, "11", w.count("b"))
	w.requireNoTimers()
}

func TestATimerThatIsSetAloneIsNotTakenForUnfired(t *testing.T) {
	w := lendAgain(t, `at y 20000 [ call b [ add n 10 ] ] at x 1500 [ "charge" ]`, `at x 1500 [ "charge" ]`)
	require.Equal(t, "1", w.count("b"))
	require.Equal(t, []string{"x"}, w.timersInDoubt())
}

func TestAContractCanRemoveOrSetAgainATimerThatMayBeAnother(t *testing.T) {
	const early, late = `at x 1500 [ "charge" ] `, `at y 20000 [ call b [ add n 10 ] ] `
	w := lendAgain(t, early+late, late+early)
	w.submit(w.fresh("mend", "a", "cancel x cancel y "+late))
	w.live(3000)
	require.Equal(t, "11", w.count("b"))
	w.requireNoTimers()
}

func TestOperatorsCanEndTheDoubtsThatAnUnheardPeerLeaves(t *testing.T) {
	w := newTimerWorld(t)
	w.submit(w.call("set", "a", `at fired 1500 [ "charge" ] at unfired 1500 [ add n 1 ]`))
	kept := w.ledger("a").Checkpoint()
	w.run()
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "c", "d")
	w.enactAtA(expulsion("b"))
	require.Equal(t, reason.NotUnheard, w.enactOnly("a", w.timerVerdict(&wire.TimerVerdict{UnheardPeer: "b"})))
	w.enactAtA(reconciled("b"))
	w.releaseTimers()
	w.submit(w.fresh("undated", "a", "at y 0 [ add n 10 ]"))
	require.EqualValues(t, reason.TimerMayRepeat, w.outcomes["undated"].Fault.GetCause())

	w.enactAtA(w.timerVerdict(&wire.TimerVerdict{Fired: []string{"s/fired"}, Unfired: []string{"s/unfired"}, UnheardPeer: "b"}))
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{w.sign(w.fresh("undated", "a", "at y 0 [ add n 10 ]"), 2)}})
	w.live(3000)
	require.Equal(t, "11 1", w.count("a")+" "+w.count("b"))
	w.requireNoTimers()
}

func TestOperatorsCanHaveTimersCatchUpAfterAnOutage(t *testing.T) {
	const dayMs = 24 * 3600_000
	w := newTimerWorld(t)
	timers := fmt.Sprintf("at x %d [ add n 1 ] at y %d [ add n 10 ] at z %d [ add n 100 ]", dayMs, 2*dayMs, 3*dayMs)
	w.submit(w.call("set", "a", timers))
	w.nowMs += 2 * dayMs
	w.live(5000)
	require.Equal(t, "0", w.count("a"))
	for _, step := range []struct {
		days int64
		want string
	}{{1, "1"}, {9, "11"}} {
		require.Empty(t, w.enactOnly("a", w.timerVerdict(&wire.TimerVerdict{ReachedMs: testbed.StartMs + step.days*dayMs})))
		w.live(3000)
		require.Equal(t, step.want, w.count("a"))
	}
	w.skew["a"] = 2 * dayMs
	w.live(3000)
	require.Equal(t, "11", w.count("a"), "nobody has vouched for a later leap")
}

func TestAFiringThatSetsChainsInAnotherOrderPaysOnce(t *testing.T) {
	const early, late = `at x 1500 [ at z 0 [ "charge" ] ] `, `at y 20000 [ at w 0 [ call b [ add n 10 ] ] ] `
	w := lendAgain(t, "at first 0 [ "+early+late+" ]", "at first 0 [ "+late+early+" ]")
	var verdict error
	if count := w.count("b"); count != "1" {
		verdict = fmt.Errorf("the count is %s", count)
	}
	knownbug.Expect(t, verdict, "the count is 2")
}
