package cli

import (
	"fmt"
	"slices"

	"harbourline.example/calltree/wire"
)

// A new ledger's first proposal expels the founders that the other ledgers have. One of format 6 then trusts all the rest, so
// where their answers do not settle it, nothing is drafted for that one until operators name the ledgers to expel.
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
			known++
			if peer.Expelled {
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
	if len(all) == 0 { // The callers see to it that no founder is trusted on that account.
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
