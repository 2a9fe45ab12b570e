package cli

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/wire"
)

// expelShunned has a new ledger expel the peers that the other named ledgers have.
func (now standing) expelShunned() (parts []*wire.Proposal) {
	for _, peer := range now.Peers {
		if !peer.Expelled && now.shunned(peer.Ledger) {
			parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: peer.Ledger}})
		}
	}
	return parts
}

// expelShunnedFirst adds that to a new ledger's first proposal, whatever else it changes, since the ledger trusts every other
// founder from then on.
func (now standing) expelShunnedFirst(proposal *wire.Proposal) error {
	s := now.session
	isIt := func(founder *wire.LedgerGenesis) bool { return founder.Validators.Ledger == now.Ledger }
	if now.NextProposal > 0 || slices.ContainsFunc(s.network.Genesis.Ledgers, isIt) {
		return nil
	}
	found := charters{now.Ledger: now.Inspection}
	s.askCharters(now.ctx, found, s.Trust().Ledgers(), false)
	now.named = nil
	for _, charter := range found {
		now.named = append(now.named, standing{Inspection: charter})
	}
	return now.joinExpulsions(proposal)
}

func (now standing) joinExpulsions(proposal *wire.Proposal) error {
	for _, expulsion := range now.expelShunned() {
		parts := proposal.Parts()
		if slices.ContainsFunc(parts, func(part *wire.Proposal) bool { return request.Subject(part) == request.Subject(expulsion) }) {
			continue
		}
		if slices.ContainsFunc(parts, func(part *wire.Proposal) bool { return !request.Joinable(part) }) {
			return fmt.Errorf("the other ledgers have expelled %s, so %s must first do so with `propose expel`",
				expulsion.GetExpulsion(), now.Ledger)
		}
		proposal.Change = govern.Join(expulsion, proposal).Change
	}
	return nil
}
