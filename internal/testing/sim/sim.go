// Package sim runs the real ledger code of a whole consortium from one seed, and checks every promise throughout.
//
// A seed chooses the ledgers, their limits and clocks, random call trees over a few hot keys, and the faults: lost,
// repeated, late and forged batches, cut links, stalls, restarts, leaps in time and handovers. In some seeds one
// ledger's blocks come from real Simplex replicas, which lose power and disks. Then the faults stop, and every call must
// end and every ledger fall idle. The same seed always gives the same run.
package sim

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"runtime/debug"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/testing/testbed"
)

const (
	// Once the faults stop, every call must end within this time.
	recoveryMs = 15 * 60_000
	// A run in which this many things happen is not going to fall idle.
	eventLimit = 2_000_000
	auditMs    = 500
)

// Tally counts what happened in a run, so that a test can tell that the seeds reach every case.
type Tally map[string]int

// Run simulates one seed. The error is a *ViolationError.
func Run(seed uint64) (Tally, error) { return run(seed, flaws{}) }

// flaws are where tests plant bugs for the checks to catch. Any may be nil.
type flaws struct {
	verifier ledger.Verifier
	host     func(*node, contract.Host) contract.Host
	block    func(*node, *ledger.Result)
}

type world struct {
	*rand.Rand
	plan
	flaws flaws
	// nowMs is real time. The ledgers' clocks differ from it.
	nowMs int64
	// aheadMs is the largest skew at the start, plus every leap since.
	aheadMs int64
	agenda  []event // latest first

	// nodes are the healthy ledgers. ledgers adds the rogue's, if there is a rogue.
	nodes, ledgers []*node
	rogue          *rogue
	calls          []*call
	byID           map[string]*call
	scripts        map[string]*script // by path
	// trees has those that the rogue can name, and foreign those of them that no healthy root began.
	trees   map[tree.ID]*attempt
	foreign []*attempt
	grafts  int
	// The attempts that are undecided, and those that committed, in the order that they did.
	running, committed []*attempt

	tally     Tally
	violation *ViolationError
}

type event struct {
	atMs int64
	do   func()
}

func run(seed uint64, flaws flaws) (tally Tally, err error) {
	w := &world{Rand: rand.New(rand.NewPCG(seed, 0)), flaws: flaws, nowMs: testbed.StartMs, tally: Tally{}}
	w.byID, w.scripts, w.trees = map[string]*call{}, map[string]*script{}, map[tree.ID]*attempt{}
	defer func() {
		if cause := recover(); cause != nil {
			w.violate(Liveness, "a ledger stopped: %v\n%s", cause, debug.Stack())
		}
		if tally = w.tally; w.violation != nil {
			w.violation.Seed, err = seed, w.violation
		}
	}()
	w.plan = w.drawPlan()
	w.startNodes()
	w.scheduleCalls()
	w.scheduleFaults()
	w.after(auditMs, w.audit)
	w.runUntilIdle()
	w.checkEnd()
	w.probe()
	w.replayForgottenCalls()
	w.checkEnd()
	return w.tally, nil
}

func (w *world) runUntilIdle() {
	for events := 0; len(w.agenda) > 0 && w.violation == nil; events++ {
		next := w.agenda[len(w.agenda)-1]
		w.agenda = w.agenda[:len(w.agenda)-1]
		w.nowMs = next.atMs
		next.do()
		if events > eventLimit {
			w.violate(Liveness, "the ledgers or their engines are still busy, after %d blocks", w.tally["blocks"])
		}
	}
}

// after schedules something. Things that fall due together happen in the order that they were scheduled.
func (w *world) after(delayMs int64, do func()) {
	atMs := w.nowMs + max(delayMs, 0)
	i, _ := slices.BinarySearchFunc(w.agenda, atMs, func(e event, atMs int64) int { return cmp.Compare(atMs, e.atMs) })
	w.agenda = slices.Insert(w.agenda, i, event{atMs, do})
}

func (w *world) violate(promise Promise, format string, args ...any) {
	if w.violation == nil {
		w.violation = &ViolationError{Promise: promise, AtMs: w.nowMs - testbed.StartMs, Detail: fmt.Sprintf(format, args...)}
	}
}

func (w *world) chance(percent int) bool { return w.IntN(100) < percent }

func (w *world) between(low, high int64) int64 { return low + w.Int64N(high-low+1) }

func pick[T any](w *world, choices ...T) T { return choices[w.IntN(len(choices))] }

func must(err error) {
	if err != nil {
		panic(err)
	}
}
