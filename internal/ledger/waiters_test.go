package ledger_test

import (
	"fmt"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// stepsEach covers decoding one batch, ending one wait, and running one segment that can then go on.
const stepsEach = 250

func (w *world) lastSteps() int { return w.executed[len(w.executed)-1].result.Steps }

// d takes a hold, and queues its own trees behind that. It then aborts some of them, in one batch each.
func TestEndingAPeersWaitsTakesStepsInProportion(t *testing.T) {
	const waiters, aborted, budget = 2000, 1000, 40_000
	for name, scripts := range map[string][2]string{
		"writers behind a writer":       {"update k", "update k"},
		"readers behind a writer":       {"update k", "get k"},
		"readers who want to write":     {"get k", "get k put k 1"},
		"scans behind a writer":         {"update k", "scan k"},
		"writers behind a scan":         {"scan k", "put k# 1"},
		"credits behind a scan":         {"scan f", "add f 1"},
		"debits that depend on a debit": {"add f -100", "add f -1"},
	} {
		for _, order := range []string{"youngest", "oldest"} {
			w := newWorld(t, "b k \"0\"\nb f 100", &wire.Limits{BlockSteps: budget})
			d, b := newRogue(w), w.ledger("b")
			calls := []*ledgerpb.Call{d.call(d.tree(0), "b/s.run", scripts[0], 0)}
			for serial := range uint64(waiters) {
				calls = append(calls, d.call(d.tree(serial+1), "b/s.run", strings.ReplaceAll(scripts[1], "#", fmt.Sprint(serial)), 0))
			}
			d.start(calls...)
			w.drain(b, &wire.Payload{})
			for n := range uint64(aborted) {
				serial := map[string]uint64{"youngest": waiters - n, "oldest": n + 1}[order]
				d.batches["b"] = append(d.batches["b"], testbed.Encode(&ledgerpb.Batch{Version: limits.Version, Aborts: []uint64{serial}}))
			}
			if d.send("b", &ledgerpb.Batch{}); w.lastSteps() > stepsEach*aborted {
				t.Errorf("%s: %d aborts of the %s took %d steps", name, aborted, order, w.lastSteps())
			}
		}
	}
}

func (w *world) many(prefix, script string, count int) *wire.Payload {
	payload := &wire.Payload{}
	for n := range count {
		payload.Calls = append(payload.Calls, testbed.SignCall(w.call(fmt.Sprint(prefix, n), "a", script), 1))
	}
	return payload
}

// One member's debits wait for funds that an undecided tree has reserved. A block of credits then commits, one by one. It
// runs out of its allowance long before the last credit, which is the one that lets a debit go on.
func TestCreditsBesideManyWaitingDebitsTakeStepsInProportion(t *testing.T) {
	const debits, credits = 2000, 1000
	w := newWorld(t, "a f 1000000", nil)
	a := w.ledger("a")
	w.submit(w.call("pending", "a", "add f -1000000 call b [ ]"))
	w.drain(a, w.many("debit", fmt.Sprint("add f ", -credits), debits))
	if steps := w.block(a, w.many("credit", "add f 1", credits)).Steps; steps > 400*credits {
		t.Errorf("%d credits took %d steps", credits, steps)
	}
	w.nowMs += limits.SweepMs
	w.drain(a, &wire.Payload{})
	w.wantCommitted("debit0")
}

func TestDealsThatOpenOneBalanceGoOnTogetherOnceItExists(t *testing.T) {
	const deals = 200
	for _, script := range []string{"open f add f 1 call b [ ]", "add f 1 call b [ ]"} {
		// The small budget leaves most of the woken deals waiting for their turn.
		for _, budget := range []uint32{0, 10_000} {
			w := newWorld(t, "", &wire.Limits{BlockSteps: budget})
			a, b := w.ledger("a"), w.ledger("b")
			w.submit(w.call("first", "a", "open f call b [ ]"))
			w.drain(a, w.many("deal", script, deals))
			w.deliver(a, b)
			w.deliver(b, a)
			w.drain(a, &wire.Payload{})
			if held := strings.Count(strings.Join(w.holds(), "\n")+"\n", " reservation s/f +1\n"); held != deals {
				t.Errorf("%q: %d of %d deals have their reservations", script, held, deals)
			}
		}
	}
}
