package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/cut"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/testing/long"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// cutBack puts one of the throng's ledgers back to a checkpoint, and gives it a new replica. The cut bars some calls that the
// ledger has lost, and the ids of some that are yet to be sent.
func (g *throng) cutBack(place int, kept testbed.Checkpoint, terms ledger.CutTerms) *wire.Succession {
	l := g.ledger(throngLedgers[place])
	sent := g.sent[l.Name]
	for n := max(len(sent)-100, 0); n < len(sent)+500; n += 1 + g.IntN(20) {
		barred := cut.RejectionOf("bob", fmt.Sprint("d", n), make([]byte, 32))
		if n < len(sent) {
			intent := request.Intent(sent[n])
			barred = cut.CallOf(sent[n].Id, intent[:])
		}
		terms.Barred = append(terms.Barred, barred[:])
	}
	terms.Nonce[0] = byte(len(g.executed))
	file, config := must(l.Cut(kept, terms)), l.Config
	config.Crew = g.replicas[place].Config.Crew
	g.replicas[place] = must(l.Replica(config))
	return file
}

// Two ledgers, or one twice, lose some blocks under load. Each peer accepts a cut when it likes.
func TestThreadsChangeNoResultThroughCuts(t *testing.T) {
	long.Test(t)
	const rounds, firstCut, secondCut = 48, 8, 24
	for seed := range *throngSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newThrong(t, seed, crewFor(seed))
			g.ledgers = g.ledgers[:4]
			place, lost, kept := 0, 1+g.IntN(4), testbed.Checkpoint{}
			unaccepted, reopened := map[string][]*wire.Succession{}, 0
			g.amend = func(l *testbed.Ledger, payload *wire.Payload) {
				payload.Decrees = l.Reopenings()
				if files := unaccepted[l.Name]; len(files) > 0 && payload.Decrees == nil && g.IntN(3) > 0 {
					payload.Decrees, unaccepted[l.Name] = [][]byte{l.Decree(testbed.Acceptance(files[0]))}, files[1:]
				}
			}
			g.trouble = func(round int) {
				switch round {
				case firstCut - lost, secondCut - lost:
					place = g.IntN(len(throngLedgers))
					kept = g.ledger(throngLedgers[place]).Checkpoint()
				case firstCut, secondCut:
					file := g.cutBack(place, kept, ledger.CutTerms{})
					for _, peer := range slices.Delete(slices.Clone(g.ledgers), place, place+1) {
						unaccepted[peer.Name] = append(unaccepted[peer.Name], file)
					}
				}
				if g.ledger(throngLedgers[place]).View().Cut.GetClosed() {
					reopened = g.trials.Accepted
				}
				idle := &wire.Payload{Deliveries: g.ledger("d").Undelivered(g.ledgers)}
				g.amend(g.ledger("d"), idle)
				g.block(g.ledger("d"), idle)
			}
			g.run(rounds)
			t.Log(g.trials)
			require.False(t, g.ledger(throngLedgers[place]).View().Cut.Closed)
			require.Greater(t, g.trials.Accepted, reopened, "no trial has stood since the ledger was reopened")
		})
	}
}

// A lease of d's lapses on a and on c while the clocks of b fall behind, and those are later put right.
func TestThreadsChangeNoResultWhileClocksDiffer(t *testing.T) {
	long.Test(t)
	const rounds, putRight = 36, 28
	refusals := 0
	for seed := range *throngSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			g := newThrong(t, seed, crewFor(seed))
			lease := g.call("lease", "d", "start a [ get x ] start c [ get x ]")
			lease.DeadlineMs = 1000
			g.submit(lease)
			g.nowMs += 1000
			lagMs, setBack := oneOf[int64](g.Rand, 4000, 8000, 20_000), 4+g.IntN(16)
			g.trouble = func(round int) {
				g.nowMs += 100
				switch round {
				case setBack:
					g.skew["b"] = -lagMs
				case putRight:
					clear(g.skew)
				}
			}
			g.amend = func(l *testbed.Ledger, payload *wire.Payload) {
				for _, validator := range l.View().Validators.Validators[3:5] { // It takes more seats to set the time back.
					payload.Readings = append(payload.Readings, l.Reading(validator, g.nowMs+g.skew[l.Name]))
				}
			}
			g.run(rounds)
			t.Log(g.trials)
			require.Positive(t, g.trials.Accepted)
			refusals += strings.Count(strings.Join(g.log, "\n"), "is far ahead of")
		})
	}
	require.Positive(t, refusals, "no tree has met a ledger that was behind")
}

// Both votes are in one batch, and only the later tree's shows that b is too far behind for a commit.
func TestNoTrialGoesByALagThatAnotherVoteShows(t *testing.T) {
	for blocks := range 8 { // The height chooses the order of the trials.
		w := nearALapse(t, 3800, false)
		w.cut["b>a"], w.cut["a>b"], w.cut["d>b"] = true, true, true
		w.submit(w.fresh("earlier", "a", "call d [ call b [ put j new ] ]"))
		w.pass(900)
		w.submit(w.fresh("later", "a", "call d [ call b [ put k new ] ]"))
		w.settle()
		w.cut["d>b"] = false
		w.settle()
		w.pass(300)
		for range blocks {
			w.block(w.ledger("a"), &wire.Payload{})
		}
		w.deliver(w.ledger("b"), w.ledger("a"))
		w.wantCommitted("earlier")
		w.wantLeftBehind("later")
	}
}
