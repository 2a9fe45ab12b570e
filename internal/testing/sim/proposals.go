package sim

import (
	"bytes"
	"fmt"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/reason"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/internal/testing/testbed"
	"harbourline.example/calltree/wire"
)

// Where its format allows, a ledger gets two of every three changes in a proposal that stays open, and that also admits a
// bystander. The bystander shows whether the proposal has taken effect.

func (n *node) bystander() string { return fmt.Sprint("bystander-", n.enacted) }

// withBystander returns the proposal to sign for the change that is next.
func (n *node) withBystander(change *wire.Proposal) *wire.Proposal {
	view := n.View()
	if !rule.OpenProposals.In(view.Format) || !request.Joinable(change) || n.enacted%3 == 2 {
		needsExpiry := rule.OpenProposals.In(view.Format) && !rule.ProposalsNameEra.In(view.Format)
		if n.world.fleet != nil && needsExpiry && n.switching && !n.isOld() {
			change.ExpiresMs, change.Epoch = n.clockMs()+30*dayMs, view.Validators.Epoch
		}
		return change
	}
	admission := &wire.Proposal_Member{Member: &wire.Member{Name: n.bystander(), PublicKey: testbed.KeyOf(n.bystander())}}
	return &wire.Proposal{
		ExpiresMs: n.clockMs() + 30*dayMs, Epoch: view.Validators.Epoch,
		Change: &wire.Proposal_Changes{Changes: &wire.Changes{Parts: []*wire.Proposal{{Change: admission}, change}}},
	}
}

// checkWhole is given a block that has judged a proposal for the first time.
func (n *node) checkWhole(payload *wire.Payload, result *ledger.Result) {
	for _, raw := range payload.Decrees {
		decree, err := request.ParseDecree(testbed.Consortium, raw)
		if err != nil || decree.GetChanges() == nil || decree.Number != n.enacted {
			continue
		}
		for _, leaf := range result.Leaves {
			answer := leaf.GetAnswer()
			if !bytes.Equal(answer.GetDigest(), decree.Digest[:]) {
				continue
			}
			n.world.tally["open proposals"]++
			if admitted := result.View.Members[n.bystander()] != nil; admitted != (answer.Fault == nil) ||
				answer.Fault.GetCause() == string(reason.ChangedSince) {
				n.world.violate(Answered, "%s answered a proposal with %v, and whether it took effect is %v", n.Name, answer.Fault, admitted)
			}
		}
	}
}
