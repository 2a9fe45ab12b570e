package cli

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/ops/govern"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A new ledger trusts every founder that its first proposal does not expel. So that proposal expels those that the other ledgers
// have. Where their answers do not settle it, nothing is drafted until operators name the ledgers to expel.
//
// A founder's silence holds up only a proposal that would change whom the ledger deals with.

// opinions are the states of the other ledgers that have answered.
type opinions []standing

func (now standing) askOthers() (heard opinions) {
	found := charters{now.Ledger: now.Inspection}
	for _, other := range now.named {
		found[other.Ledger] = other.Inspection
	}
	now.session.askCharters(now.ctx, found, now.session.Trust().Ledgers(), false)
	for _, charter := range found {
		heard = append(heard, standing{Inspection: charter})
	}
	return heard.without(func(ledger string) bool { return ledger == now.Ledger })
}

func (o opinions) without(passed func(ledger string) bool) opinions {
	return slices.DeleteFunc(slices.Clone(o), func(other standing) bool { return passed(other.Ledger) })
}

func (o opinions) count(ledger string) (known, expelled int) {
	for _, other := range o {
		if peer, _ := other.peer(ledger); peer != nil {
			if known++; peer.Expelled {
				expelled++
			}
		}
	}
	return known, expelled
}

// castOut reports whether two or more know a ledger, and all of those have expelled it. It then has no say.
func (o opinions) castOut(ledger string) bool {
	known, expelled := o.count(ledger)
	return expelled > 1 && expelled == known
}

// shun reports whether at least half of the ledgers that know one have expelled it. It cannot take all, since two that have been
// expelled may still trust each other.
func (o opinions) shun(ledger string) bool {
	known, expelled := o.without(o.castOut).count(ledger)
	return expelled > 0 && 2*expelled >= known
}

// expelShunned returns the expulsions to add to some that operators have chosen. After an error they are only a guess.
func (now standing) expelShunned(all opinions, chosen []string) (parts []*wire.Proposal, err error) {
	out := func(ledger string) bool {
		peer, _ := now.peer(ledger)
		return peer.GetExpelled() || slices.Contains(chosen, ledger)
	}
	heard := all.without(out)
	if len(all) == 0 { // No other ledger answers the new one's own validators, and they must be able to admit its members.
		return nil, nil
	}
	changes := func(peer *wire.PeerState) bool {
		dealsWith := (peer.Received > 0 || peer.HeardBefore) && !peer.Unvouched
		return !out(peer.Ledger) && (!dealsWith || heard.shun(peer.Ledger))
	}
	if !slices.ContainsFunc(now.Peers, changes) {
		return nil, nil
	}
	for _, peer := range now.Peers {
		name := peer.Ledger
		if out(name) {
			continue
		}
		if !all.castOut(name) && !slices.ContainsFunc(heard, func(other standing) bool { return other.Ledger == name }) {
			err = fmt.Errorf("%[1]s does not answer, so it is not known which ledgers %[2]s should trust: try again when it does, "+
				"or begin with `propose expel %[2]s %[1]s`", name, now.Ledger)
		}
		if !heard.shun(name) {
			continue
		}
		parts = append(parts, &wire.Proposal{Change: &wire.Proposal_Expulsion{Expulsion: name}})
		if _, accusers := heard.without(heard.shun).count(name); accusers == 0 && err == nil {
			err = fmt.Errorf("%[1]s has been expelled only by ledgers that are expelled themselves, so the operators of %[2]s must "+
				"choose which to expel: begin with `propose expel %[2]s LEDGER...`", name, now.Ledger)
		}
	}
	return parts, err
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
	if now.hasEnacted() || slices.ContainsFunc(now.session.network.Genesis.Ledgers, isIt) {
		return nil
	}
	if !rule.FitToRun.In(now.Format) { // It has trusted every founder from its start, and can change that only after its switch.
		now.note("check after the switch that %s expels the founders that the others have: see `propose expel`", now.Ledger)
		return nil
	}
	heard := now.askOthers()
	if len(heard) == 0 && len(now.Peers) > 1 {
		now.note("no other ledger has answered, so check that %s expels the founders that they have: see `propose expel`", now.Ledger)
	}
	return now.joinExpulsions(proposal, heard)
}

func (now standing) joinExpulsions(proposal *wire.Proposal, heard opinions) error {
	var chosen []string
	for _, part := range proposal.Parts() {
		chosen = append(chosen, part.GetExpulsion())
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
