package ledger

import (
	"harbourline.example/calltree/internal/protocol/rule"
	"harbourline.example/calltree/wire"
)

// A restored ledger learns that its backup lacks a block only from a peer that holds a certificate of it. So a block that others
// rely on, without having been sent anything, sends every peer a batch.
//
// A backup from before a registration does not know that it must ask the new peer what that has seen. One from before a fence or
// a guess could take the root's commit after all, so no other ledger acts on those until the batch has been acknowledged.

// mayWitness reports whether a peer would take a batch.
func (l *peering) mayWitness(p *peer) bool {
	return l.has(rule.Witnesses) && !p.Expelled && !l.unheard(p)
}

func (l *settlements) announceRegistration() {
	for _, p := range l.peers {
		if l.mayWitness(p) && !p.Jammed() {
			p.Ask()
		}
	}
}

// noteSettling returns the height of a block that fences or settles a tree, or zero if its format keeps none.
func (l *settlements) noteSettling() uint64 {
	if l.has(rule.Witnesses) {
		l.charter.SettledAt = l.chain.Height
	}
	return l.charter.SettledAt
}

// seekWitnesses shows the last fence or settlement to each peer, as soon as that peer can be sent a batch.
func (l *settlements) seekWitnesses() {
	for _, p := range l.peers {
		if l.charter.SettledAt == 0 && len(p.fates.Settled) > 0 { // It is from format 3.
			l.noteSettling()
		}
		if p.ShownAt < l.charter.SettledAt && l.mayWitness(p) && !p.Jammed() {
			p.WitnessedAt = p.witnessed()
			p.Ask()
			p.ShownAt, p.ShownIn = l.chain.Height, p.Filling()
		}
	}
}

// witnessed returns a height up to which the peer is known to hold a certificate.
func (p *peer) witnessed() uint64 {
	if p.Acknowledged() >= p.ShownIn {
		return p.ShownAt
	}
	return p.WitnessedAt
}

// nameWitnesses says who has seen the block of a fence or a settlement. The height is zero for one of format 3.
func (l *settlements) nameWitnesses(answer *wire.FateResponse, height uint64) {
	for _, p := range l.peers {
		if p.witnessed() >= max(height, 1) {
			answer.Witnesses = append(answer.Witnesses, p.Peer())
		} else if l.mayWitness(p) {
			answer.Awaited = append(answer.Awaited, p.Peer())
		}
	}
}
