package mesh

import (
	"slices"
	"sync"

	"golang.org/x/time/rate"
	"google.golang.org/protobuf/proto"

	"harbourline.example/calltree/wire"
)

// Roster is what a validator's ledger says about who is who. Nothing in it may change once it has been handed over.
type Roster struct {
	// Validators are this ledger's.
	Validators *wire.ValidatorSet
	// Guests follow this ledger without a seat: an approved newcomer, or those who have yet to certify a handover.
	Guests []*wire.Validator
	// Observers follow it too, but the ledger waits for none of them.
	Observers []*wire.Validator
	// Handovers[n] ended this ledger's epoch n. The last may be one that is certified and not yet in the log.
	Handovers []*wire.Certificate
	// Format is the one that this ledger is in.
	Format uint32
	// Peers are the other ledgers.
	Peers []*wire.ValidatorSet
	// Expelled names those of them that this ledger has expelled.
	Expelled []string
}

// id names a validator. A key alone would not, because a faulty ledger can list any key as one of its own.
type id struct {
	ledger string
	key    Key
}

func (p Peer) id() id { return id{p.Ledger, p.Key} }

type entry struct {
	Peer
	address string
}

// directory knows the validators in the roster, and those to whom handovers lead from there. Without the second kind, a
// validator that missed some rotations could never hear from those who can tell it about them.
type directory struct {
	mu      sync.RWMutex
	roster  Roster
	listed  map[string]*wire.ValidatorSet // by the roster
	proven  map[string]*wire.ValidatorSet // the same, or newer
	entries map[Key][]entry               // one for each ledger that lists the key
	// ended has the last few handovers that have led past the roster, for each ledger.
	ended   map[string][]ending
	rations map[string]*rate.Limiter
}

// ending is the handover that ended an epoch.
type ending struct {
	epoch    uint64
	handover *wire.Certificate
}

func newDirectory() *directory {
	return &directory{
		listed: map[string]*wire.ValidatorSet{}, proven: map[string]*wire.ValidatorSet{}, ended: map[string][]ending{},
		rations: map[string]*rate.Limiter{},
	}
}

// update reports whether the entries may have changed.
func (d *directory) update(roster Roster) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	changed := !slices.EqualFunc(roster.Guests, d.roster.Guests, same) ||
		!slices.EqualFunc(roster.Observers, d.roster.Observers, same) || !slices.Equal(roster.Expelled, d.roster.Expelled)
	d.roster = roster
	for _, set := range append([]*wire.ValidatorSet{roster.Validators}, roster.Peers...) {
		ledger := set.GetLedger()
		if same(set, d.listed[ledger]) {
			continue
		}
		changed = true
		d.listed[ledger] = set
		if set.GetEpoch() >= d.proven[ledger].GetEpoch() {
			d.proven[ledger] = set
		}
	}
	if changed {
		d.index()
	}
	return changed
}

func same[M interface {
	comparable
	proto.Message
}](a, b M) bool {
	return a == b || proto.Equal(a, b)
}

// index rebuilds the entries. Of two for one validator, the later counts.
func (d *directory) index() {
	d.entries = map[Key][]entry{}
	own := d.roster.Validators.GetLedger()
	add := func(ledger string, validators []*wire.Validator) {
		for _, v := range validators {
			if len(v.GetNodeKey()) == len(Key{}) {
				key := Key(v.GetNodeKey())
				others := slices.DeleteFunc(d.entries[key], func(e entry) bool { return e.Ledger == ledger })
				d.entries[key] = append(others, entry{Peer{key, ledger, v.GetName()}, v.GetPeerAddress()})
			}
		}
	}
	for _, peer := range d.roster.Peers {
		add(peer.GetLedger(), d.proven[peer.GetLedger()].GetValidators())
	}
	add(own, slices.Concat(d.roster.Observers, d.roster.Guests, d.roster.Validators.GetValidators(), d.proven[own].GetValidators()))
}

// observes reports whether a key is listed as an observer's.
func (d *directory) observes(key Key) bool {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return slices.ContainsFunc(d.roster.Observers, func(o *wire.Validator) bool { return string(o.GetNodeKey()) == string(key[:]) })
}

// learn takes a set that handovers have led to, and reports whether it is newer than what was known.
func (d *directory) learn(set *wire.ValidatorSet) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	newer := set.GetEpoch() > d.proven[set.GetLedger()].GetEpoch()
	if newer {
		d.proven[set.GetLedger()] = set
		d.index()
	}
	return newer
}

// keep takes a handover that has been checked, unless the set that it ended is no longer the newest.
func (d *directory) keep(ended *wire.ValidatorSet, handover *wire.Certificate) {
	d.mu.Lock()
	defer d.mu.Unlock()
	ledger, epoch := ended.GetLedger(), ended.GetEpoch()
	if epoch >= d.proven[ledger].GetEpoch() {
		kept := d.ended[ledger]
		d.ended[ledger] = append(kept[max(len(kept)+1-helloHandovers, 0):], ending{epoch, handover})
	}
}

func (d *directory) handoverOf(ledger string, epoch uint64) *wire.Certificate {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, e := range d.ended[ledger] {
		if e.epoch == epoch {
			return e.handover
		}
	}
	return nil
}

func (d *directory) newest(ledger string) *wire.ValidatorSet {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.proven[ledger]
}

// listings returns a key's entries, which must not be changed.
func (d *directory) listings(key Key) []entry {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.entries[key]
}

func (d *directory) find(who id) (entry, bool) {
	for _, e := range d.listings(who.key) {
		if e.Ledger == who.ledger {
			return e, true
		}
	}
	return entry{}, false
}

func (d *directory) all() (entries []entry) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, listings := range d.entries {
		entries = append(entries, listings...)
	}
	return entries
}

func (d *directory) handovers() []*wire.Certificate {
	d.mu.RLock()
	defer d.mu.RUnlock()
	return d.roster.Handovers
}

// trading returns the newest sets of this ledger, and of the others that it has not expelled.
func (d *directory) trading() (own *wire.ValidatorSet, others []*wire.ValidatorSet) {
	d.mu.RLock()
	defer d.mu.RUnlock()
	for _, peer := range d.roster.Peers {
		if !slices.Contains(d.roster.Expelled, peer.GetLedger()) {
			others = append(others, d.proven[peer.GetLedger()])
		}
	}
	return d.proven[d.roster.Validators.GetLedger()], others
}

// Directory is what a Mesh knows of who is who. A simulation, whose links are not sockets, uses it by itself.
type Directory struct{ known *directory }

// NewDirectory returns a Directory that starts from a roster.
func NewDirectory(roster Roster) Directory {
	d := Directory{newDirectory()}
	d.Update(roster)
	return d
}

// Update takes a new roster, and reports whether those who are listed may have changed.
func (d Directory) Update(roster Roster) bool { return d.known.update(roster) }

// Learn takes a set that handovers have led to, and reports whether it is newer than what was known.
func (d Directory) Learn(set *wire.ValidatorSet) bool { return d.known.learn(set) }

// Validators returns the newest proven set of a ledger, or nil for a stranger.
func (d Directory) Validators(ledger string) *wire.ValidatorSet { return d.known.newest(ledger) }

// Handovers are those that this validator can show.
func (d Directory) Handovers() []*wire.Certificate { return d.known.handovers() }

// Trading returns the sets whose seats may relay for each other.
func (d Directory) Trading() (own *wire.ValidatorSet, others []*wire.ValidatorSet) {
	return d.known.trading()
}

// Lists reports whether there may be a link to a validator.
func (d Directory) Lists(peer Peer) bool {
	_, listed := d.known.find(peer.id())
	return listed
}
