package sim

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// Twins are calls with equal trees, each on balances of its own that begin equal. Only timing and faults tell them apart.
const (
	twinCount    = 4
	twinBalances = 2
)

// RunTwins simulates one seed whose calls are all twins, with many changes to small balances. The error is a *ViolationError.
func RunTwins(seed uint64) (Tally, error) { return run(seed, &world{twinSeed: seed + 1}) }

// planTwins keeps the faults, the clocks and the network that the seed has chosen.
func (w *world) planTwins() {
	w.healthyCount, w.faulty, w.limits = 2, false, nil
	w.callCount, w.balances = 3*twinCount, 3*twinCount*twinBalances
	w.depth, w.transfers, w.stepCount, w.refundPercent = 2, 8, 0, 50
}

// equalizeTwins gives every call one balance that has room for one debit, and one that has room for one credit.
func (w *world) equalizeTwins(first state) {
	for n := range w.balances {
		first.setAmount(balanceKey(n), [twinBalances]int64{largestAmount, math.MaxInt64 - largestAmount}[n%twinBalances])
	}
}

// drawTwin returns the same tree for all the calls of a group, but for the names of its balances. All its changes are of one
// size.
func (w *world) drawTwin(id string, number int) []*script {
	random := w.Rand
	defer func() { w.Rand = random }()
	w.Rand = rand.New(rand.NewPCG(w.twinSeed, uint64(1+number/twinCount)))
	w.twinsFirstBalance = number * twinBalances
	scripts := w.drawTree(id)
	for tries := 0; len(scripts[0].children) < 2 && tries < 10; tries++ {
		scripts = w.drawTree(id)
	}
	for _, s := range scripts {
		for i := range s.steps {
			s.steps[i].amount = int64(cmp.Compare(s.steps[i].amount, 0)) * largestAmount
		}
	}
	return scripts
}

// checkTwins demands that no call is rejected over a balance while its twin commits.
func (w *world) checkTwins() {
	ended := func(code string, status wire.Status) func(*call) bool {
		return func(c *call) bool {
			return slices.ContainsFunc(c.outcomes, func(o *wire.Outcome) bool { return o.Status == status && o.Fault.GetCode() == code })
		}
	}
	for twins := range slices.Chunk(w.calls[:w.callCount], twinCount) {
		committed := slices.ContainsFunc(twins, ended("", wire.Status_STATUS_COMMITTED))
		short := slices.ContainsFunc(twins, ended(contract.Insufficient, wire.Status_STATUS_REJECTED)) ||
			slices.ContainsFunc(twins, ended(contract.Invalid, wire.Status_STATUS_REJECTED))
		if committed && short {
			w.violate(Arrival, "of %s and its twins, one committed and one was rejected over a balance", twins[0].id)
		}
		switch {
		case !slices.ContainsFunc(twins, (*call).hasCompeted):
		case committed:
			w.tally["twins that committed in turn"]++
		case short:
			w.tally["twins that were rejected in turn"]++
		}
	}
}

func (c *call) hasCompeted() bool {
	competed := func(o *wire.Outcome) bool { return o.Fault.GetCause() == string(reason.BranchesCompete) }
	return slices.ContainsFunc(c.outcomes, competed)
}

// mayRunAgain returns the undecided tree that the call's root may replace by another, or nil. Two of its segments must change one
// balance, unless a faulty ledger has a part in it. That happens once if it is in turn, and once before that if it is co-signed.
func (c *call) mayRunAgain() *attempt {
	allowed := 0
	if len(c.signed.Signers) > 1 {
		allowed = 2
	} else if c.hasCompeted() || c.signed.DryRun {
		allowed = 1
	}
	if first := slices.Index(c.ranAgain, len(c.sent)); first >= 0 {
		allowed -= len(c.ranAgain) - first
	}
	if allowed <= 0 || len(c.attempts) == 0 || !rule.RootsRunAgain.In(c.root.before.Format) {
		return nil
	}
	if a := c.attempts[len(c.attempts)-1]; !a.decided && (c.exposed || a.sharesABalance()) {
		return a
	}
	return nil
}

func (a *attempt) sharesABalance() bool {
	changers := map[string]*segment{}
	for _, s := range a.segments {
		for _, each := range s.steps {
			if key := s.node.Name + "/" + each.key; each.operation == add {
				if other := changers[key]; other != nil && other != s {
					return true
				}
				changers[key] = s
			}
		}
	}
	return false
}
