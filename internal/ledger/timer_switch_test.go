package ledger_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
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
	for _, script := range []string{`at x 1500 [ "charge" ]`} {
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
