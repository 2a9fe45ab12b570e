package sim

import (
	"errors"
	"testing"

	"harbourline.example/calltree/contract"
	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Each planted bug must break its own promise within this many seeds.
const plantedSeeds = 200

func TestPlantedBugsAreCaught(t *testing.T) {
	for _, planted := range []struct {
		name   string
		breaks Promise
		flaws  flaws
	}{
		{"a ledger applies all of a tree but its deletes", Atomic, flaws{host: hostOf[undeleting]}},
		{"provisional writes go to the store", Isolated, flaws{host: hostOf[writingThrough]}},
		{"four signatures make a certificate", Unforgeable, flaws{verifier: contentWithFour{}}},
		{"an idle ledger sets no timer", Deadline, flaws{block: loseTimer}},
		{"a conflicting call gets no outcome", Answered, flaws{block: dropConflicts}},
		{"a checkpoint's store is older than the rest of it", Durable, flaws{block: tearCheckpoints}},
		{"reads take no lock", Serializable, flaws{host: hostOf[unlockedReads]}},
		{"a debit that must wait is rejected", Rejection, flaws{host: hostOf[impatientDebits]}},
	} {
		t.Run(planted.name, func(t *testing.T) {
			t.Parallel()
			for seed := range uint64(plantedSeeds) {
				_, err := run(seed, &world{flaws: planted.flaws})
				if violation, ok := errors.AsType[*ViolationError](err); ok && violation.Promise == planted.breaks {
					t.Log(violation)
					return
				}
			}
			t.Errorf("no seed breaks %q", planted.breaks)
		})
	}
}

type flawedHost = struct {
	contract.Host
	node *node
}

func hostOf[H interface {
	~flawedHost
	contract.Host
}](n *node, host contract.Host) contract.Host {
	return H(flawedHost{host, n})
}

type undeleting flawedHost

func (h undeleting) Delete(key string) { h.Get(key, contract.ForUpdate) }

type writingThrough flawedHost

func (h writingThrough) Put(key string, value []byte) {
	if h.Host.Put(key, value); value != nil {
		must(ledger.Import(h.node.Store, contractName+"/"+key, value))
	}
}

type unlockedReads flawedHost

func (h unlockedReads) Get(key string, _ contract.Lock) []byte {
	return h.Host.Get(key, contract.Unlocked)
}

type impatientDebits flawedHost

func (h impatientDebits) Add(key string, amount int64) {
	least := h.node.state().amount(key) + amount
	for _, other := range h.node.Holds(contractName+"/"+key, "") {
		least += min(other.Amount, 0)
	}
	if amount < 0 && least < 0 && !h.Replaying() {
		h.Reject(contract.Insufficient, "it may be too low")
	}
	h.Host.Add(key, amount)
}

type contentWithFour struct{ testbed.Verifier }

func (v contentWithFour) Certificates(claims []certify.Claim) []bool {
	valid := v.Verifier.Certificates(claims)
	for i, claim := range claims {
		valid[i] = valid[i] || claim.Certificate.Signers == oneShort(claim.Set)
	}
	return valid
}

func loseTimer(_ *node, result *ledger.Result) { result.View.WakeAtMs = 0 }

func dropConflicts(n *node, result *ledger.Result) {
	for i, leaf := range result.Leaves {
		if outcome := leaf.GetOutcome(); outcome.GetFault().GetCode() == contract.Conflict {
			n.world.end(n.world.byID[outcome.Id].attemptAt(outcome.StartedMs))
			result.Leaves[i].Leaf = &wire.Leaf{}
		}
	}
}

func tearCheckpoints(n *node, _ *ledger.Result) {
	for height := range n.checkpoints {
		n.checkpoints[height] = testbed.Checkpoint{Store: n.checkpoints[0].Store, Saved: n.checkpoints[height].Saved}
	}
}
