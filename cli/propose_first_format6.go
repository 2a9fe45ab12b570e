package cli

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// This file is only for a new ledger of format 6, which trusts every founder that its first proposal does not expel.

func (now standing) registerInFormat6(proposal *wire.Proposal, parts []*wire.Proposal, heard opinions) error {
	expulsions, err := now.expelShunned(heard, nil)
	if len(expulsions) > 0 && err != nil {
		return err
	}
	parts = append(parts, expulsions...)
	if len(parts) == 0 && now.lacksFoundersWord() {
		parts = append(parts, now.restateLimits())
	}
	if len(parts) == 0 {
		return errOwnPeer
	}
	proposal.Change = govern.Join(parts...).Change
	return nil
}

// lacksFoundersWord reports whether a new ledger would refuse calls, though all the named ledgers had registered it.
func (now standing) lacksFoundersWord() bool {
	if now.hasEnacted() || len(now.Peers) == 1 {
		return false
	}
	return slices.ContainsFunc(now.Peers, func(founder *wire.PeerState) bool {
		vouches := func(other standing) bool {
			expels := slices.ContainsFunc(other.Peers, (*wire.PeerState).GetExpelled)
			return other.Ledger == founder.Ledger && rule.DepositsKept.In(other.Format) && !expels
		}
		return !slices.ContainsFunc(now.named, vouches)
	})
}

// hasEnacted is false for a ledger that still refuses a founder, since every proposal that it has counted was refused.
func (now standing) hasEnacted() bool {
	return now.NextProposal > 0 && !slices.ContainsFunc(now.Peers, (*wire.PeerState).GetUnvouched)
}

// restateLimits is a first proposal for a ledger that needs one, and has nothing to change.
func (now standing) restateLimits() *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Limits{Limits: now.Limits}}
}

// expelShunnedFirst adds the expulsions to a new ledger's first proposal, whatever else it changes.
func (now standing) expelShunnedFirst(proposal *wire.Proposal) error {
	isIt := func(founder *wire.LedgerGenesis) bool { return founder.Validators.Ledger == now.Ledger }
	if rule.FoundersNamed.In(now.Format) || now.hasEnacted() || slices.ContainsFunc(now.session.network.Genesis.Ledgers, isIt) {
		return nil
	}
	if !rule.FitToRun.In(now.Format) { // It has trusted every founder from its start, and can change that only after its switch.
		now.note("check after the switch that %s expels the founders that the others have: see `propose expel`", now.Ledger)
		return nil
	}
	return now.joinExpulsions(proposal, now.askOthers())
}

func (now standing) joinExpulsions(proposal *wire.Proposal, heard opinions) error {
	var chosen []string
	for _, part := range proposal.Parts() {
		chosen = append(chosen, part.GetExpulsion())
	}
	expels := slices.ContainsFunc(chosen, func(name string) bool { return name != "" })
	if len(heard) == 0 && len(now.Peers) > 1 && !expels && proposal.GetUpgrade() == nil {
		return fmt.Errorf("no other ledger has answered, and %[1]s would trust every founder: ask with a member's key, "+
			"or begin with `propose format %[1]s`, after which it trusts only those that it names", now.Ledger)
	}
	expulsions, err := now.expelShunned(heard, chosen)
	if err != nil {
		return err
	}
	for _, expulsion := range expulsions {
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
