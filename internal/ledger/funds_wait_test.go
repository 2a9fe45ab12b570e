package ledger_test

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// passRetrying lets time pass, and sends each of the calls again as soon as it is refused.
func (w *world) passRetrying(ms int64, calls []*wire.Call) {
	sent := map[string]uint32{}
	for range ms / 50 {
		w.pass(50)
		for _, call := range calls {
			if last := w.outcomes[call.Id]; last.GetStatus() == wire.Status_STATUS_REFUSED && last.Attempt >= sent[call.Id] {
				sent[call.Id] = last.Attempt + 1
				w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(call, last.Attempt+1)}})
			}
		}
	}
}

// fundsQueue has older calls take turns at a lock that a younger one needs, while each waits for the younger one's change to a
// balance. That one is sent only once.
type fundsQueue struct {
	waiters              int
	spend, fund          string
	spendersMs, funderMs uint32
	// funder is the root of the younger call, if that is not the ledger with the lock.
	funder string
}

// run also sends the other changes, which have long deadlines and then need the same lock.
func (c fundsQueue) run(t *testing.T, others ...string) (w *world, spends []*wire.Call) {
	w = newWorld(t, fmt.Sprintf("a f 0\nb f 0\nb full %d", math.MaxInt64), nil)
	w.restarts = c.waiters < 10
	for n := range c.waiters {
		spends = append(spends, w.fresh(fmt.Sprint("spend", n), "a", "update order call c [ ] "+c.spend))
		spends[n].DeadlineMs = c.spendersMs
	}
	fund := w.fresh("fund", "a", c.fund+" update order")
	if c.funder != "" {
		fund = w.fresh("fund", c.funder, c.fund+" call c [ call a [ update order ] ]")
	}
	fund.DeadlineMs = c.funderMs
	w.cut["a>c"] = true
	w.submit(spends[0])
	w.pass(700) // The waiters must not all reach their deadlines together.
	w.submit(spends[1:]...)
	w.pass(50)
	w.submit(fund)
	for n, other := range others {
		w.submit(w.patient(fmt.Sprint("other", n), "a", other+" update order"))
	}
	w.settle()
	clear(w.cut)
	w.passRetrying(12_000, spends)
	return w, spends
}

func TestDebitsThatWaitForACreditDoNotStarveIt(t *testing.T) {
	for name, c := range map[string]fundsQueue{
		"two":                      {2, "call b [ add f -10 ]", "call b [ add f 1000 ]", limits.DeadlineMs, 0, ""},
		"six":                      {6, "call b [ add f -10 ]", "call b [ add f 1000 ]", limits.DeadlineMs, 0, ""},
		"twenty":                   {20, "call b [ add f -10 ]", "call b [ add f 1000 ]", 0, 0, ""},
		"short deadlines":          {2, "call b [ add f -10 ]", "call b [ add f 1000 ]", 1500, 0, ""},
		"a short one for a credit": {2, "call b [ add f -10 ]", "call b [ add f 1000 ]", 0, 1500, ""},
		"on the root":              {6, "add f -10", "add f 1000", 0, 0, ""},
		"credits that need room":   {6, "call b [ add full 10 ]", "call b [ add full -1000 ]", 0, 0, ""},
	} {
		t.Run(name, func(t *testing.T) {
			w, spends := c.run(t)
			w.wantCommitted("fund")
			for _, spend := range spends {
				w.wantCommitted(spend.Id)
			}
		})
	}
}

// A second tree, which has plenty of time, would be enough for any one waiter. So none of them needs the first.
func TestASecondCreditDoesNotLetDebitsStarveTheFirst(t *testing.T) {
	for name, c := range map[string]struct {
		spend, fund, second string
	}{
		"either is enough":       {"call b [ add f -10 ]", "call b [ add f 1000 ]", "call b [ add f 10 ]"},
		"the first is too small": {"call b [ add f -10 ]", "call b [ add f 5 ]", "call b [ add f 1000 ]"},
		"on the root":            {"add f -10", "add f 1000", "add f 10"},
		"credits that need room": {"call b [ add full 10 ]", "call b [ add full -1000 ]", "call b [ add full -10 ]"},
	} {
		t.Run(name, func(t *testing.T) {
			w, spends := fundsQueue{waiters: 8, spend: c.spend, fund: c.fund, spendersMs: limits.DeadlineMs}.run(t, c.second)
			w.wantCommitted("fund")
			for _, spend := range spends {
				w.wantCommitted(spend.Id)
			}
		})
	}
}

// The lock is on the root of the debits. The credit's root, the balance and the lock may be on three ledgers.
func TestNoQueueOfDebitsUsesUpTheDeadlineOfTheirCredit(t *testing.T) {
	for name, c := range map[string]fundsQueue{
		"forty":                  {waiters: 40, spend: "call b [ add f -10 ]", fund: "call b [ add f 1000 ]"},
		"a hundred":              {waiters: 100, spend: "call b [ add f -10 ]", fund: "call b [ add f 1000 ]", funderMs: 2500},
		"on the root":            {waiters: 60, spend: "add f -10", fund: "add f 1000"},
		"credits that need room": {waiters: 60, spend: "call b [ add full 10 ]", fund: "call b [ add full -1000 ]"},
		"from another root":      {waiters: 60, spend: "call b [ add f -10 ]", fund: "call b [ add f 1000 ]", funder: "d"},
		"with restarts":          {waiters: 9, spend: "call b [ add f -10 ]", fund: "call b [ add f 1000 ]", funder: "d"},
	} {
		t.Run(name, func(t *testing.T) {
			w, spends := c.run(t)
			w.wantCommitted("fund")
			if fund := w.outcomes["fund"]; fund.GetDecidedMs()-fund.GetStartedMs() > limits.FundsWaitMs {
				t.Errorf("the credit has waited out a debit: %v", fund)
			}
			for _, spend := range spends {
				w.wantCommitted(spend.Id)
			}
		})
	}
}

// Two credits of 10 stay undecided, since each of their calls to c takes a second. The later one begins just before the debit.
func TestADebitWaitsItsWholeTimeUnlessItNeedsATreeThatIsShortOfTime(t *testing.T) {
	for name, c := range map[string]struct {
		debit, afterSeconds int
		waits               bool
	}{
		"both credits have time":    {15, 1, true},
		"one has used half":         {15, 6, false},
		"the other would be enough": {10, 6, true},
	} {
		t.Run(name, func(t *testing.T) {
			w := newWorld(t, "b f 0", nil)
			w.restarts, w.cut["a>c"] = true, true
			credit := "call b [ add f 10 ]" + strings.Repeat(" call c [ ]", 20)
			w.submit(w.fresh("earlier", "a", credit))
			for range c.afterSeconds {
				w.pass(1000)
				w.deliver(w.ledger("a"), w.ledger("c"))
			}
			w.submit(w.fresh("later", "a", credit))
			w.submit(w.fresh("debit", "a", fmt.Sprintf("call b [ add f -%d ]", c.debit)))
			for range 3 {
				w.pass(1000)
				w.deliver(w.ledger("a"), w.ledger("c"))
			}
			got := w.outcomes["debit"]
			waited := got.GetDecidedMs() - got.GetStartedMs()
			if got.GetFault().GetCause() != string(reason.FundsDepend) || (waited >= limits.FundsWaitMs) != c.waits {
				t.Errorf("after %d ms: %v", waited, got)
			}
		})
	}
}

// Two slow credits of 1 have used half of their time when a debit arrives that needs only a third credit. It is older than one of
// the two, and may be in its way. Its retry is younger than both.
func TestADebitGivesWayOnlyOnceToATreeThatItDoesNotNeed(t *testing.T) {
	w := newWorld(t, "b f 0", nil)
	w.restarts, w.cut["a>c"] = true, true
	crawl := func(seconds int) {
		for range seconds {
			w.pass(1000)
			w.deliver(w.ledger("a"), w.ledger("c"))
			w.settle()
		}
	}
	slow := strings.Repeat(" call c [ ]", 30)
	debit := w.patient("debit", "a", "get gate call b [ add f -10 ]")
	w.submit(w.fresh("oldest", "a", "call b [ add f 1 ]"+slow))
	w.submit(w.patient("gate", "a", "update gate"+strings.Repeat(" call c [ ]", 6)), debit)
	w.submit(w.fresh("small", "a", "call b [ add f 1 ]"+slow), w.patient("large", "a", "call b [ add f 10 ]"+slow))
	crawl(7)
	first := w.outcomes["debit"]
	if first.GetFault().GetCause() != string(reason.FundsDepend) || first.DecidedMs-w.outcomes["gate"].DecidedMs > limits.TickMs {
		t.Fatalf("the first attempt: %v", first)
	}
	w.block(w.ledger("a"), &wire.Payload{Calls: [][]byte{testbed.SignCall(debit, 2)}})
	crawl(3)
	if got := w.outcomes["debit"]; got.Attempt != 2 || got.DecidedMs-got.StartedMs < limits.FundsWaitMs {
		t.Errorf("the retry: %v", got)
	}
}
