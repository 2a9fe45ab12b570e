// Package sim runs the real ledger code of a whole consortium from one seed, and checks every promise throughout.
//
// A seed chooses the ledgers, their limits and clocks, random call trees over a few hot keys, and the faults: lost,
// repeated, late and forged batches, cut links, stalls, restarts, leaps in time and handovers. Then the faults stop, and every
// call must end and every ledger fall idle. The same seed always gives the same run.
//
// Run gives each ledger stand-ins for its validators, which is quick and allows the wildest clocks and a wholly faulty
// ledger. RunWhole gives it seven whole validators from package fleet, with their own faults and lies.
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ledger/tree"
	"harbourline.example/calltree/internal/testing/agenda"
	"harbourline.example/calltree/internal/testing/fleet"
	"harbourline.example/calltree/internal/testing/geography"
	"harbourline.example/calltree/internal/testing/testbed"
)

const (
	// A run in which this many things happen is not going to fall idle.
	eventLimit = 2_000_000
	auditMs    = 500
)

// Tally counts what happened in a run, so that a test can tell that the seeds reach every case.
type Tally map[string]int

// Run simulates one seed. The error is a *ViolationError.
func Run(seed uint64) (Tally, error) { return run(seed, &world{}) }

// flaws are where tests plant bugs for the checks to catch. Any may be nil.
type flaws struct {
	verifier ledger.Verifier
	host     func(*node, contract.Host) contract.Host
	block    func(*node, *ledger.Result)
}

type world struct {
	*rand.Rand
	plan
	replicaPlan
	flaws flaws
	// nowMs is real time. The ledgers' clocks differ from it.
	nowMs int64
	// aheadMs is the largest skew at the start, plus every leap since.
	aheadMs int64
	agenda  agenda.Agenda
	// auditing is set while another audit is due.
	auditing bool
	// keys and fleet are nil unless the validators are whole.
	keys  fleet.Keys
	fleet *fleet.Fleet
	story io.Writer
	// mixed asks for ledgers of two formats.
	mixed bool
	// older and newer are those two, if they are not the last two. A world that is not mixed has only the newer.
	older, newer uint32
	// hasty has another proposal follow each switch at once.
	hasty bool
	// rotating asks for liars and rotations, and no other fault.
	rotating bool
	// sized asks for ledgers of any size.
	sized bool
	// sharpBurst asks for a world with no fault, whose clients send megabytes all at once. Few seeds draw one by themselves.
	sharpBurst bool
	// slowest puts that burst, or one of many smaller calls, on the slowest machines, where nothing fails and nobody lies.
	slowest bool
	// twinSeed is set if the calls are twins. The one that is being drawn has the balances from twinsFirstBalance on.
	twinSeed          uint64
	twinsFirstBalance int
	// tariffs has many trees read a few records, which others write on one ledger alone.
	tariffs bool
	// logs has scripts use numbered logs.
	logs bool
	// staff is set if members have delegates.
	staff *staff
	// ports gives each ledger an outside system.
	ports bool
	// observed gives each ledger observers.
	observed bool
	// sited puts whole validators at uneven distances, as in layout, and has whole sites fall silent.
	sited  bool
	layout *geography.Layout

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

func run(seed uint64, w *world) (tally Tally, err error) {
	w.Rand, w.nowMs, w.tally = rand.New(rand.NewPCG(seed, 0)), testbed.StartMs, Tally{}
	w.byID, w.scripts, w.trees = map[string]*call{}, map[string]*script{}, map[tree.ID]*attempt{}
	defer func() {
		if cause := recover(); cause != nil {
			w.violate(Liveness, "a ledger stopped: %v\n%s", cause, debug.Stack())
		}
		tally = w.tally
		if w.violation != nil {
			w.violation.Seed, err = seed, w.violation
		}
	}()
	if w.keys == nil {
		w.plan = w.drawPlan()
		if w.twinSeed != 0 {
			w.planTwins()
		}
		w.drawReplicaPlan(seed)
		w.startNodes()
	} else {
		w.plan = w.drawWholePlan()
		w.startNodes()
		w.startFleet()
		defer w.fleet.Close()
	}
	if w.ports {
		w.openPorts()
	}
	w.scheduleSwitches()
	w.scheduleCalls()
	w.scheduleStaff()
	w.addResizes()
	w.scheduleFaults()
	w.scheduleAudit()
	w.runUntilIdle()
	w.checkEnd()
	w.checkFormatsKnown()
	if w.twinSeed != 0 {
		w.checkTwins()
	}
	w.checkSizes()
	w.probe()
	if w.keys == nil {
		w.replayForgottenCalls()
	} else {
		w.tally["trace"] = int(w.fleet.Trace())
	}
	w.checkEnd()
	return w.tally, nil
}

// runUntilIdle returns when nothing is left to do. Whole validators never stop, so the audits say when that is.
func (w *world) runUntilIdle() {
	for events := 0; w.violation == nil && (w.fleet == nil || w.auditing); events++ {
		do := w.agenda.Next()
		if do == nil {
			return
		}
		w.nowMs = testbed.StartMs + w.agenda.Now().Milliseconds()
		do()
		if events > eventLimit && w.fleet == nil || events > 10*eventLimit {
			w.violate(Liveness, "the ledgers or their validators are still busy, after %d blocks", w.tally["blocks"])
		}
	}
}

func (w *world) after(delayMs int64, do func()) { w.agenda.After(milliseconds(delayMs), do) }

func (w *world) violate(promise Promise, format string, args ...any) {
	if w.violation == nil {
		w.violation = &ViolationError{Promise: promise, AtMs: w.nowMs - testbed.StartMs, Detail: fmt.Sprintf(format, args...)}
		if w.fleet != nil {
			w.violation.Detail += "\n" + w.fleet.String()
		}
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
