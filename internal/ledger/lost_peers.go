package ledger

import (
	"slices"

	"harbourline.example/calltree/internal/ledger/ledgerpb"
	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/protocol/request"
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A cut can undo the proposal that registered a ledger, let it back or expelled it. Such proposals are enacted on every ledger,
// so each peer says which others it deals with, and which it has expelled. A ledger that may have lost blocks then takes the safe
// side of each difference, until a proposal of its own names the ledger in question. It stays closed for one that a peer deals
// with, since that may have lost commits to show. And it expels one that a peer has expelled.

func (v peerLosses) namePeers(standing *ledgerpb.Standing) {
	if !v.l.has(rule.PeersCompared) {
		return
	}
	standing.KeptDeposit = v.Restart.KeptDeposit
	for _, other := range v.l.peers {
		switch {
		case other == v.peer:
		case !other.Expelled:
			standing.Trusted = append(standing.Trusted, other.Peer())
		case v.l.disowns(other.Peer()):
			standing.Expelled = append(standing.Expelled, &ledgerpb.ExpelledPeer{Ledger: other.Peer(), Cuts: other.Cuts})
		}
	}
}

// notePeers counts, as a peer's word, the expulsions that it has lost in a cut of its own and is about to get back from here.
func (v peerLosses) notePeers(theirs *ledgerpb.Standing) {
	if v.l.closed() && v.l.has(rule.PeersCompared) {
		if theirs.OwnCut && v.Deposit.GetVersion() > theirs.KeptDeposit {
			theirs.Expelled = append(theirs.Expelled, v.Deposit.Expelled...)
		}
		expelled := slices.DeleteFunc(theirs.Expelled, func(e *ledgerpb.ExpelledPeer) bool { return !request.ValidName(e.Ledger) })
		expelled = slices.Clone(expelled[:min(len(expelled), limits.Latecomers)])
		v.Standing = &ledgerpb.Standing{Trusted: soundNames(theirs.Trusted), Expelled: expelled}
	}
}

// forgottenPeers names the ledgers that peers deal with, and that this one may have dealt with in lost blocks.
func (l *losses) forgottenPeers() (names []string) {
	for _, p := range l.peers {
		for _, name := range p.Standing.GetTrusted() {
			other := l.streams[name]
			if !p.Expelled && name != l.name && (other == nil || other.Expelled) && !slices.Contains(l.judgedSinceCut(), name) {
				names = append(names, name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// judgedSinceCut names the ledgers that this one has registered or expelled while it has been closed.
func (l *losses) judgedSinceCut() []string {
	names := slices.Clip(l.charter.Cut.Named)
	for _, adopted := range l.charter.Cut.Adopted {
		if p := l.streams[adopted.Ledger]; l.mustBeReopened() && p.Restart.GetTheirs() != nil {
			names = append(names, adopted.Ledger)
		}
	}
	return names
}

// adoptLate is for the expulsions in a deposit that returns once the ledger is open. Accepting a later cut has overruled one.
func (v levelling) adoptLate(expelled []*ledgerpb.ExpelledPeer) {
	v.Standing = &ledgerpb.Standing{Expelled: slices.DeleteFunc(slices.Clone(expelled), func(e *ledgerpb.ExpelledPeer) bool {
		other := v.l.streams[e.Ledger]
		return other == nil || other == v.peer || other.Cuts > e.Cuts
	})}
	v.l.adoptExpulsions()
}

// adoptExpulsions comes once every peer has answered, and again as the ledger opens. It takes all the peers' words at once, so
// that a faulty one cannot silence those that have expelled it.
func (l *cuts) adoptExpulsions() {
	state := l.changeCut()
	before := len(state.Adopted)
	for _, p := range l.peers {
		for _, expelled := range p.Standing.GetExpelled() {
			if !p.Expelled && l.mayHaveLost(expelled) && !slices.ContainsFunc(state.Adopted[before:], isExpulsionOf(expelled.Ledger)) {
				state.Adopted = append(state.Adopted, &wire.AdoptedExpulsion{Ledger: expelled.Ledger, Peer: p.Peer()})
			}
		}
	}
	for _, p := range l.peers {
		p.Standing, p.AcceptedWhileClosed = nil, p.AcceptedWhileClosed && l.unconfirmed()
	}
	for _, adopted := range state.Adopted[before:] {
		other := l.streams[adopted.Ledger]
		other.Expelled = true
		l.lose(other)
	}
}

// mayHaveLost reports whether a peer's expulsion may be one that the cut has undone. Accepting a cut lets its ledger back, so
// this ledger has overruled a peer that had yet to accept one which it has just accepted itself.
func (l *losses) mayHaveLost(expelled *ledgerpb.ExpelledPeer) bool {
	other := l.streams[expelled.Ledger]
	if other == nil || other.Expelled || slices.Contains(l.charter.Cut.Named, expelled.Ledger) {
		return false
	}
	return !other.AcceptedWhileClosed || other.Cuts <= expelled.Cuts
}

// notePeerChange follows a proposal that has registered a ledger, let it back or expelled it.
func (l *losses) notePeerChange(name string) {
	if l.charter.Cut == nil || !l.has(rule.PeersCompared) {
		return
	}
	state := l.changeCut()
	state.Adopted = slices.DeleteFunc(state.Adopted, isExpulsionOf(name))
	if !slices.Contains(state.Named, name) {
		state.Named = append(state.Named, name)
	}
}

func isExpulsionOf(name string) func(*wire.AdoptedExpulsion) bool {
	return func(adopted *wire.AdoptedExpulsion) bool { return adopted.Ledger == name }
}
