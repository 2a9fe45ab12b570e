package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"harbourline.example/calltree/wire"
)

// journalLoad offers deals at random moments, in virtual time, to three distant ledgers. It retries as a client does.
type journalLoad struct {
	*world
	random *rand.Rand
	// sent has, for each stream, when each of its batches was sealed.
	sent map[string][]int64
	open []*journalDeal

	tookMs            []int64
	attempts, refused int
}

type journalDeal struct {
	call             *wire.Call
	attempt          uint32
	beganMs, retryMs int64
}

const (
	journalStepMs     = 10
	journalOneWayMs   = 60
	journalSeconds    = 20
	journalPatienceMs = 10_000
)

// offerToJournals draws each deal's script. Each begins with the name of its root.
func offerToJournals(t *testing.T, perSecond int, scripts []string) *journalLoad {
	l := &journalLoad{world: newWorld(t, "", nil), random: rand.New(rand.NewPCG(1, 2)), sent: map[string][]int64{}}
	l.ledgers = l.ledgers[:3]
	arrivals, deals := rand.New(rand.NewPCG(3, 4)), perSecond*journalSeconds
	for nextMs, n := float64(l.nowMs), 0; n < deals || len(l.open) > 0; l.nowMs += journalStepMs {
		for ; n < deals && nextMs <= float64(l.nowMs); n++ {
			id := fmt.Sprint("d", n)
			nextMs += arrivals.ExpFloat64() * 1000 / float64(perSecond)
			root, script, _ := strings.Cut(strings.ReplaceAll(scripts[arrivals.IntN(len(scripts))], "ID", id), " ")
			l.open = append(l.open, &journalDeal{call: l.call(id, root, script), beganMs: l.nowMs, retryMs: l.nowMs})
		}
		l.step()
		l.open = slices.DeleteFunc(l.open, l.hasEnded)
		l.log, l.executed = nil, nil
	}
	l.pass(1000)
	slices.Sort(l.tookMs)
	return l
}

func (l *journalLoad) step() {
	for _, to := range l.ledgers {
		payload := &wire.Payload{}
		for _, d := range l.open {
			if d.retryMs != 0 && d.retryMs <= l.nowMs && l.ledger(d.call.Method) == to {
				d.attempt, d.retryMs, l.attempts = d.attempt+1, 0, l.attempts+1
				payload.Calls = append(payload.Calls, l.sign(d.call, d.attempt))
			}
		}
		for _, from := range l.ledgers {
			arrived, _ := slices.BinarySearch(l.sent[from.Name+to.Name], l.nowMs-journalOneWayMs+1)
			if first := to.Received(from.Name) + 1; first <= uint64(arrived) {
				payload.Deliveries = append(payload.Deliveries, from.Delivery(to, first, uint64(arrived)))
			}
		}
		if at := to.View().WakeAtMs; len(payload.Calls)+len(payload.Deliveries) > 0 || at != 0 && at <= l.nowMs {
			for _, batch := range l.block(to, payload).Batches {
				l.sent[to.Name+batch.Destination] = append(l.sent[to.Name+batch.Destination], l.nowMs)
			}
		}
	}
}

func (l *journalLoad) hasEnded(d *journalDeal) bool {
	switch outcome := l.outcomes[d.call.Id]; {
	case outcome == nil || outcome.Attempt != d.attempt || d.retryMs != 0:
		return false
	case outcome.Status == wire.Status_STATUS_COMMITTED:
		l.tookMs = append(l.tookMs, l.nowMs-d.beganMs)
		return true
	case l.nowMs-d.beganMs > journalPatienceMs:
		l.refused++
		return true
	}
	half := min(int64(10)<<min(d.attempt-1, 8), 500)
	d.retryMs = l.nowMs + half + l.random.Int64N(half)
	return false
}

// betweenEachPair writes a script out for each root and each other ledger.
func betweenEachPair(script string) (scripts []string) {
	for pair := range strings.FieldsSeq("ab bc ca ba cb ac") {
		scripts = append(scripts, pair[:1]+" "+strings.ReplaceAll(script, "OTHER", pair[1:]))
	}
	return scripts
}

func TestRootsThatShareLogsKeepUpWithTheirLoad(t *testing.T) {
	for name, script := range map[string]string{
		"own log last":  "call OTHER [ append n ID ] append n ID",
		"own log first": "append n ID call OTHER [ append n ID ]",
		"both at once":  "start OTHER [ append n ID ] call b [ append m ID ]",
		"long deals":    "call b [ append n ID ] call OTHER [ ] call OTHER [ ]",
	} {
		for _, perSecond := range []int{10, 100} {
			t.Run(fmt.Sprint(name, " at ", perSecond), func(t *testing.T) {
				t.Parallel()
				l, deals := offerToJournals(t, perSecond, betweenEachPair(script)), perSecond*journalSeconds
				require.Zero(t, l.refused)
				t.Logf("%d deals took %d attempts, with a median of %d ms and a p99 of %d ms",
					deals, l.attempts, l.tookMs[deals/2], l.tookMs[deals*99/100])
				require.Less(t, l.attempts, deals*5/2)
				require.Less(t, l.tookMs[deals*99/100], int64(journalPatienceMs/3))
				w := cutWorld{l.world}
				a, b := w.entriesOn("a"), w.entriesOn("b")
				require.NotEmpty(t, b)
				require.Equal(t, alsoIn(a, b), alsoIn(b, a))
			})
		}
	}
}

func alsoIn(entries, others []string) (both []string) {
	for _, entry := range entries {
		if slices.Contains(others, entry) {
			both = append(both, entry)
		}
	}
	return both
}
