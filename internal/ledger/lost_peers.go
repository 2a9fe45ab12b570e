package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut can undo the proposal that registered a ledger, let it back or expelled it. Such proposals are enacted on every ledger,
// so each peer says which others it deals with, and which it has expelled. A ledger that may have lost blocks then takes the safe
// side of each difference, until a proposal of its own names the ledger in question. It stays closed for one that a peer deals
// with, since that may have lost commits to show. And as it opens, it expels one that a peer has expelled.

func (v levelling) namePeers(standing *ledgerpb.Standing) {
	if !v.l.has(rule.PeersCompared) {
		return
	}
	for _, other := range v.l.peers {
		switch {
		case other == v.peer:
		case !other.Expelled:
			standing.Trusted = append(standing.Trusted, other.Peer())
		case v.l.disowns(other.Peer()):
			standing.Expelled = append(standing.Expelled, other.Peer())
		}
	}
}

func (v levelling) notePeers(theirs *ledgerpb.Standing) {
	if v.l.closed() && v.l.has(rule.PeersCompared) {
		v.Standing = &ledgerpb.Standing{Trusted: soundNames(theirs.Trusted), Expelled: soundNames(theirs.Expelled)}
	}
}

// forgottenPeers names the ledgers that peers deal with, and that this one may have dealt with in lost blocks.
func (l *Ledger) forgottenPeers() (names []string) {
	for _, p := range l.peers {
		for _, name := range p.Standing.GetTrusted() {
			other := l.streams[name]
			if !p.Expelled && name != l.name && (other == nil || other.Expelled) && !slices.Contains(l.charter.Cut.Named, name) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// adoptExpulsions comes as the ledger opens. It takes all the peers' words at once, so that a faulty one cannot silence those
// that have expelled it.
func (l *Ledger) adoptExpulsions() {
	state := l.changeCut()
	before := len(state.Adopted)
	for _, p := range l.peers {
		for _, name := range p.Standing.GetExpelled() {
			other := l.streams[name]
			if !p.Expelled && other != nil && !other.Expelled && !slices.Contains(state.Named, name) {
				state.Adopted = append(state.Adopted, &wire.AdoptedExpulsion{Ledger: name, Peer: p.Peer()})
			}
		}
		p.Standing = nil
	}
	for _, adopted := range state.Adopted[before:] {
		other := l.streams[adopted.Ledger]
		other.Expelled = true
		l.lose(other)
	}
}

// notePeerChange follows a proposal that has registered a ledger, let it back or expelled it.
func (l *Ledger) notePeerChange(name string) {
	if l.charter.Cut == nil || !l.has(rule.PeersCompared) {
		return
	}
	state := l.changeCut()
	if state.Adopted = slices.DeleteFunc(state.Adopted, isExpulsionOf(name)); state.Closed && !slices.Contains(state.Named, name) {
		state.Named = append(state.Named, name)
	}
}

func isExpulsionOf(name string) func(*wire.AdoptedExpulsion) bool {
	return func(adopted *wire.AdoptedExpulsion) bool { return adopted.Ledger == name }
}
