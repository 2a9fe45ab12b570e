package ledger_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/testing/knownbug"
	"harbourline.example/calltree/wire"
)

func newTimerWorldOfFormatSeven(t *testing.T) cutWorld {
	w := cutWorld{newWorld(t, "a n 0\nb n 0\nb defaults 0", nil)}
	w.upgrade(7)
	w.ledgers, w.restarts = w.ledgers[:4], true
	w.run()
	return w
}

func (w cutWorld) switchAll() {
	for _, l := range w.ledgers {
		must(0, l.Upgrade(w.nowMs))
	}
	w.run()
}

func TestALostTimerOfFormatSevenThatIsSetAgainAfterTheSwitchFiresOnce(t *testing.T) {
	for _, script := range []string{
		`at x 1500 [ "charge" ]`, `at x 1500 [ at y 0 [ "charge" ] ]`, `at x 1500 [ at y 0 [ at z 0 [ "charge" ] ] ]`,
		`attempt x 1500 [ either [ reject no ] [ at y 0 [ "charge" ] ] ]`,
	} {
		w := newTimerWorldOfFormatSeven(t)
		kept := w.ledger("a").Checkpoint()
		w.submit(w.call("lend", "a", script))
		w.live(10_000)
		require.Equal(t, "1", w.count("b"), script)
		w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		w.switchAll()
		w.submit(w.fresh("lend", "a", script))
		w.live(10_000)
		require.Equal(t, "1", w.count("b"), script)
		w.requireNoTimers()
	}
}

func TestALostChainThatCrossedTheSwitchPaysOnce(t *testing.T) {
	const script = `at x 1500 [ at y 15000 [ at z 0 [ at w 0 [ "charge" ] ] ] ]`
	w := newTimerWorldOfFormatSeven(t)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("lend", "a", script))
	w.live(3000)
	w.switchAll()
	require.Equal(t, "0", w.count("b"))
	w.live(25_000)
	require.Equal(t, "1", w.count("b"))
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.switchFormat("a")
	w.submit(w.fresh("lend", "a", script))
	w.live(25_000)
	require.Equal(t, "1", w.count("b"))
	w.requireNoTimers()
}

func TestALostChainOfFormatSevenThatCrossedTwoCutLedgersPaysOnce(t *testing.T) {
	const script = `at x 1500 [ call c [ at y 0 [ "charge" ] ] ]`
	w := newTimerWorldOfFormatSeven(t)
	ofA, ofC := w.ledger("a").Checkpoint(), w.ledger("c").Checkpoint()
	lend := func() {
		w.submit(w.fresh("lend", "a", script))
		w.live(5000)
		w.linger()
		require.Equal(t, "1", w.count("b"))
	}
	lend()
	a, c := must(w.ledger("a").Cut(ofA, ledger.CutTerms{})), must(w.ledger("c").Cut(ofC, ledger.CutTerms{}))
	w.accept(a, "b", "c", "d")
	w.accept(c, "a", "b", "d")
	w.switchAll()
	lend()
	w.requireNoTimers()
}

func TestAChainOfFormatSevenThatIsReleasedAfterTheSwitchPaysOnce(t *testing.T) {
	for _, script := range []string{`at x 3000 [ at y 0 [ "charge" ] ]`, `at x 3000 [ at y 0 [ at z 0 [ "charge" ] ] ]`} {
		w := newTimerWorldOfFormatSeven(t)
		w.submit(w.call("lend", "a", script))
		kept := w.ledger("a").Checkpoint()
		w.live(10_000)
		w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
		w.switchAll()
		require.Len(t, w.timersOf("alice"), 1)
		w.releaseTimers()
		w.live(10_000)
		require.Equal(t, "1", w.count("b"), script)
		w.requireNoTimers()
	}
}

func TestATimerIsInDoubtIfAPeerNamesItsFormerIDLate(t *testing.T) {
	const script = `at x 9000 [ "charge" ]`
	w := newTimerWorldOfFormatSeven(t)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("lend", "a", script))
	w.live(12_000)
	file := must(w.ledger("a").Cut(kept, ledger.CutTerms{}))
	w.accept(file, "c", "d")
	w.enactAtA(expulsion("b"))
	w.enactAtA(reconciled("b"))
	w.switchAll()
	w.enactAtA(w.timerVerdict(&wire.TimerVerdict{UnheardPeer: "b"}))
	w.submit(w.fresh("lend", "a", script))
	w.letIn("a", "b")
	w.accept(file, "b")
	w.live(60_000)
	require.Equal(t, "1", w.count("b"))
	require.Equal(t, []string{"x"}, w.timersInDoubt())
}

func TestALostTimerOfFormatSevenThatIsRenamedAfterTheSwitchPaysOnce(t *testing.T) {
	w := newTimerWorldOfFormatSeven(t)
	kept := w.ledger("a").Checkpoint()
	w.submit(w.call("lend", "a", `at due1 1500 [ "charge" ]`))
	w.live(5000)
	w.accept(must(w.ledger("a").Cut(kept, ledger.CutTerms{})), "b", "c", "d")
	w.switchAll()
	w.submit(w.fresh("lend", "a", `at due2 1500 [ "charge" ]`))
	w.live(5000)
	var verdict error
	if count := w.count("b"); count != "1" {
		verdict = fmt.Errorf("the count is %s", count)
	}
	knownbug.Expect(t, verdict, "the count is 2")
}
