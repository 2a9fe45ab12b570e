package driver

import (
	"bytes"
	"slices"
	"sync"

	"harbourline.example/calltree/internal/ledger"
	"harbourline.example/calltree/internal/validator/mesh"
	"harbourline.example/calltree/wire"
)

// rosterOf says whom the mesh links to. Until a handover's certificate is in the log, the old set is still needed to
// make it, so the roster stays at the old epoch and has the new set as guests.
func rosterOf(self mesh.Key, view *ledger.View) mesh.Roster {
	roster := mesh.Roster{Validators: view.Validators, Handovers: view.Handovers, Format: view.Format}
	if view.Unsealed != nil {
		roster.Validators, roster.Guests = view.Previous, view.Validators.GetValidators()
	} else if newcomer := view.Rotation.GetNewcomer(); newcomer != nil {
		roster.Guests = []*wire.Validator{newcomer}
	}
	if !view.OnlyObserves(self[:]) { // Observers have nothing to say to each other.
		roster.Observers = view.Observers
	}
	for name, peer := range view.Peers {
		roster.Peers = append(roster.Peers, peer.Validators)
		if peer.Expelled {
			roster.Expelled = append(roster.Expelled, name)
		}
	}
	return roster
}

// following is what the host was last told to follow. The engine's thread and the one that publishes both add to it.
type following struct {
	mu     sync.Mutex
	roster mesh.Roster
	// certified is the last handover that has been published.
	certified *wire.Certificate
}

func (d *Driver) follow(view *ledger.View) {
	roster := rosterOf(d.config.Self, view)
	published := d.progress.height.Load()
	d.ended = slices.DeleteFunc(d.ended, func(e endedEpoch) bool { return e.last <= published })
	for _, e := range d.ended {
		roster.Guests = slices.Concat(roster.Guests, e.validators.GetValidators())
	}
	d.following.mu.Lock()
	defer d.following.mu.Unlock()
	d.view.Store(view)
	d.following.roster = roster
	d.tellHost()
}

// keepHandover syncs a handover's certificate, and lets the mesh show it, without waiting until it is in the log. Getting it
// there takes five of the new set. Those could not make it again after a power cut, and some of them may be so far behind that
// they need a snapshot, for which they must know that the newcomer's word counts.
func (d *Driver) keepHandover(certificate *wire.Certificate) {
	syncArchive := d.host.SyncPublished()
	d.syncing.Go(func() {
		if err := syncArchive(); err != nil {
			d.stop(err)
		}
	})
	d.following.mu.Lock()
	defer d.following.mu.Unlock()
	d.following.certified = certificate
	d.tellHost()
}

// tellHost is called with the lock.
func (d *Driver) tellHost() {
	roster, certified := d.following.roster, d.following.certified
	if certified != nil && bytes.Equal(certified.GetHeader(), d.View().Unsealed) {
		roster.Handovers = append(slices.Clip(roster.Handovers), certified)
	}
	d.host.Follow(roster)
}

// endedEpoch is one whose last block has been executed and not yet published. A replay can get past the block that seals
// the handover while earlier blocks still lack their certificates. Only the old set can make those again, so its leaver
// stays a guest until then.
type endedEpoch struct {
	validators *wire.ValidatorSet
	last       uint64
}

// newestValidators may be ahead of this validator's state, since peers show their handovers when they connect.
func (d *Driver) newestValidators() *wire.ValidatorSet {
	return d.config.Validators(d.View().Validators.GetLedger())
}

// audience returns everyone else who follows the ledger.
func (d *Driver) audience() []mesh.Key {
	view := d.View()
	validators := slices.Concat(view.Validators.GetValidators(), d.newestValidators().GetValidators())
	if newcomer := view.Rotation.GetNewcomer(); newcomer != nil {
		validators = append(validators, newcomer)
	}
	return Others(d.config.Self, validators)
}

// Others returns the keys of some validators, each once, and without one's own.
func Others(self mesh.Key, validators []*wire.Validator) (keys []mesh.Key) {
	for _, validator := range validators {
		if key := mesh.Key(validator.GetNodeKey()); key != self && !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}
