package validator

import (
	"slices"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/protocol/certify"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// rosterOf says whom the mesh links to. Until a handover's certificate is in the log, the old set is still needed to
// make it, so the roster stays at the old epoch and has the new set as guests.
func rosterOf(view *ledger.View) mesh.Roster {
	roster := mesh.Roster{Validators: view.Validators, Handovers: view.Handovers}
	if view.Unsealed != nil {
		roster.Validators, roster.Guests = view.Previous, view.Validators.GetValidators()
	} else if newcomer := view.Rotation.GetNewcomer(); newcomer != nil {
		roster.Guests = []*wire.Validator{newcomer}
	}
	for _, peer := range view.Peers {
		roster.Peers = append(roster.Peers, peer.Validators)
	}
	return roster
}

func (n *node) follow(view *ledger.View) {
	roster := rosterOf(view)
	n.mesh.Update(roster)
	n.noteSeat(roster.Validators)
}

func (n *node) noteSeat(set *wire.ValidatorSet) {
	if set.Seat(n.self[:]) >= 0 {
		n.seatedIn.Store(set)
	}
}

// newestValidators may be ahead of this validator's state, since peers show their handovers when they connect.
func (n *node) newestValidators() *wire.ValidatorSet {
	return n.mesh.Validators(n.ledgerName)
}

// audience returns everyone else who follows the ledger.
func (r *replica) audience() []mesh.Key {
	view := r.view.Load()
	validators := slices.Concat(view.Validators.GetValidators(), r.newestValidators().GetValidators())
	if newcomer := view.Rotation.GetNewcomer(); newcomer != nil {
		validators = append(validators, newcomer)
	}
	return r.othersAmong(validators)
}

func (r *replica) otherSeats() []mesh.Key {
	return r.othersAmong(r.view.Load().Validators.GetValidators())
}

func (n *node) othersAmong(validators []*wire.Validator) (keys []mesh.Key) {
	for _, validator := range validators {
		if key := mesh.Key(validator.GetNodeKey()); key != n.self && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

// validatorsOf returns the set of a past or present epoch, or nil.
func (r *replica) validatorsOf(epoch uint64) *wire.ValidatorSet {
	handovers := r.view.Load().Handovers
	if epoch == 0 {
		return r.Ledger.GetValidators()
	}
	if epoch > uint64(len(handovers)) {
		return nil
	}
	header, _ := certify.ParseHeader(r.consortium, r.ledgerName, handovers[epoch-1].GetHeader()) // The ledger has checked it.
	return header.GetNext()
}
