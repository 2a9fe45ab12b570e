package cli

import (
	"errors"
	"fmt"
	"slices"

	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// lacksName reports whether a ledger that has joined later has yet to say that it trusts a founder.
func (now standing) lacksName(founder *wire.PeerState) bool {
	return rule.FoundersNamed.In(now.Format) && founder.GetUnvouched()
}

func trustOf(founder string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Trust{Trust: founder}}
}

// judgeFounders has a new ledger trust the founders that the other ledgers do, and expel the rest. If their answers do not settle
// that, it trusts only those that the operators have listed and no such answer accuses, expels none, and says why.
func (now standing) judgeFounders(heard opinions) (parts []*wire.Proposal, doubt error) {
	expulsions, doubt := now.expelShunned(heard, nil)
	if len(heard) == 0 && slices.ContainsFunc(now.Peers, now.lacksName) {
		doubt = errors.New("no other ledger has answered")
	}
	for _, founder := range now.Peers {
		isIt := func(other standing) bool { return other.Ledger == founder.Ledger }
		settled := doubt == nil && slices.ContainsFunc(heard, isIt)
		if now.lacksName(founder) && !heard.shun(founder.Ledger) && (settled || slices.ContainsFunc(now.named, isIt)) {
			parts = append(parts, trustOf(founder.Ledger))
		}
	}
	if doubt != nil {
		return parts, fmt.Errorf("%w; `propose ledger %s FOUNDER...` names those that it trusts", doubt, now.Ledger)
	}
	return append(parts, expulsions...), nil
}
