package govern_test

import (
	"cmp"
	"flag"
	"fmt"
	"math/rand/v2"
	"testing"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

var (
	revocationSeeds = flag.Uint64("revocations", 60, "how many random histories of proposals to try")
	firstRevocation = flag.Uint64("revocations-from", 0, "the seed of the first of those")
)

// history is one ledger with every proposal that has been approved for it. It knows what happened in blocks that a cut has lost.
type history struct {
	*testbed.Ledger
	t        *testing.T
	seed     uint64
	approved [][]byte
	// voidBefore has, for each name, how many proposals had been approved when it was last revoked. Cuts are under the empty name.
	voidBefore map[string]int
	seen       map[string]int
}

var names = []string{"member0", "member1", "member2", "node0", "node1"}

func (h *history) check(err error) {
	if h.t.Helper(); err != nil {
		h.t.Fatalf("seed %d: %v", h.seed, err)
	}
}

func (h *history) hasAccess(name string) bool {
	view := h.View()
	return view.Members[name] != nil || view.IsObserver(testbed.KeyOf(name)) ||
		string(view.Rotation.GetNewcomer().GetNodeKey()) == string(testbed.KeyOf(name))
}

// approve returns the place of the new proposal.
func (h *history) approve(parts ...*wire.Proposal) int {
	now, changes := h.Inspect(), govern.Join(parts...)
	round, err := govern.Draft(testbed.Consortium, now, changes, expiry)
	if !rule.FitToRun.In(now.Format) && changes.GetUpgrade() == nil { // This is what 397c831 drafted.
		round, err = govern.Propose(testbed.Consortium,
			&wire.Proposal{Ledger: h.Name, Number: now.NextProposal, Change: parts[0].Change})
	}
	h.check(err)
	for _, validator := range h.View().Validators.Validators {
		h.check(round.Approve(testbed.Key(validator.NodeKey)))
	}
	decree, err := round.Marshal()
	h.check(err)
	h.approved = append(h.approved, decree)
	return len(h.approved) - 1
}

// enact gives a proposal to an honest validator, and reports whether the ledger says that it is enacted.
func (h *history) enact(place int) bool {
	view, had := h.View(), map[string]bool{}
	decree, err := view.Parsers().Decree(testbed.Consortium, h.approved[place])
	if err != nil || view.CheckTaken(decree) != nil ||
		view.CheckDecree(decree, func([]byte) uint32 { return limits.Format }) != nil {
		return false
	}
	for _, name := range names {
		had[name] = h.hasAccess(name)
	}
	var answer *wire.Answer
	for _, leaf := range h.block(h.approved[place]).Leaves {
		answer = cmp.Or(answer, leaf.GetAnswer())
	}
	if answer == nil {
		h.check(fmt.Errorf("a validator has taken %v, and the ledger does not answer it", decree.Proposal))
	}
	for _, name := range names {
		if !had[name] && h.hasAccess(name) && place < max(h.voidBefore[name], h.voidBefore[""]) {
			h.check(fmt.Errorf("in format %d, %s has got in by the outdated %v", view.Format, name, decree.Proposal))
		}
	}
	h.seen[answer.GetFault().GetCause()]++
	return answer.GetFault() == nil
}

func (h *history) block(decrees ...[]byte) *ledger.Result {
	result, err := h.Execute(&wire.Payload{Readings: h.Readings(testbed.StartMs), Decrees: decrees})
	h.check(err)
	return result
}

func grant(random *rand.Rand, name string) *wire.Proposal {
	node := testbed.Validator(name)
	switch kind := random.IntN(3); {
	case name[0] == 'm':
		return &wire.Proposal{Change: &wire.Proposal_Member{Member: &wire.Member{Name: name, PublicKey: testbed.KeyOf(name)}}}
	case kind > 0:
		return &wire.Proposal{Change: &wire.Proposal_Observer{Observer: node}}
	}
	return &wire.Proposal{Change: &wire.Proposal_Rotation{Rotation: &wire.Rotation{Newcomer: node}}}
}

func (h *history) revoke(name string) {
	change := &wire.Proposal{Change: &wire.Proposal_Observer{Observer: &wire.Validator{Name: name}}}
	if name[0] == 'm' {
		change.Change = &wire.Proposal_Member{Member: &wire.Member{Name: name}}
	}
	enacted, final := h.enact(h.approve(change)), h.View().Format == limits.Format
	if enacted != final || enacted && h.hasAccess(name) {
		h.check(fmt.Errorf("in format %d, the revocation of %s is enacted: %t", h.View().Format, name, enacted))
	}
	if enacted {
		h.voidBefore[name] = len(h.approved)
	}
}

func (h *history) step(random *rand.Rand, kept *testbed.Checkpoint) {
	order := random.Perm(len(names))
	switch name, other, kind := names[order[0]], names[order[1]], random.IntN(30); {
	case kind < 5:
		h.approve(grant(random, name))
	case kind < 8 && other[0] == 'm':
		h.approve(grant(random, other), grant(random, name))
	case kind < 12:
		h.revoke(name)
	case kind == 12 && h.View().Format < limits.Format:
		rival := testbed.UpgradeProposal()
		rival.GetUpgrade().Without = []string{"a-6"}
		h.approve(rival)
		h.enact(h.approve(testbed.UpgradeProposal()))
	case kind == 13:
		*kept = h.Checkpoint()
	case kind == 14:
		_, err := h.Cut(*kept, ledger.CutTerms{})
		h.check(err)
		h.block()
		h.voidBefore[""], *kept = len(h.approved), h.Checkpoint()
	case kind == 15: // A cut that loses this epoch gives its number to another.
		set, scheme := h.View().Validators, wire.Scheme_SCHEME_BLS
		if set.Scheme == scheme {
			scheme = wire.Scheme_SCHEME_ED25519
		}
		h.enact(h.approve(&wire.Proposal{Change: &wire.Proposal_Successors{Successors: set.Successors(scheme)}}))
		h.block()
	case len(h.approved) > 0:
		h.enact(max(0, len(h.approved)-1-random.IntN(8)))
	}
}

func TestNoEarlierApprovalGivesAccessBack(t *testing.T) {
	seen := map[string]int{}
	for n := range *revocationSeeds {
		h := &history{t: t, seed: *firstRevocation + n, voidBefore: map[string]int{}, seen: seen}
		format := []uint32{limits.Format, limits.SharedFormat}[h.seed%2]
		ledgers, err := testbed.New(testbed.Config{Ledgers: []testbed.LedgerConfig{{Name: "a", Format: format}}})
		h.check(err)
		h.Ledger = ledgers[0]
		h.block()
		h.Format = limits.Format // Its validators now run this release.
		random, kept := rand.New(rand.NewPCG(h.seed, 0)), h.Checkpoint()
		for range 150 {
			h.step(random, &kept)
		}
	}
	if t.Log(seen); seen[""] == 0 || seen["changed_since"] == 0 || seen["other_era"] == 0 {
		t.Error("some proposals should be enacted, and some refused for each kind of staleness")
	}
}
