package testbed

import "harbourline.example/calltree/wire"

// Trust is the change by which a ledger that has joined later names a founder.
func Trust(founder string) *wire.Proposal {
	return &wire.Proposal{Change: &wire.Proposal_Trust{Trust: founder}}
}

// TrustFounders names, in one block, every founder that the ledger has yet to.
func (l *Ledger) TrustFounders(timeMs int64) error {
	now, changes := l.Inspect(), new(wire.Changes)
	for _, peer := range now.Peers {
		if peer.Unvouched {
			changes.Parts = append(changes.Parts, Trust(peer.Ledger))
		}
	}
	proposal := &wire.Proposal{ExpiresMs: timeMs + 1, Epoch: now.Validators.Epoch, Change: &wire.Proposal_Changes{Changes: changes}}
	_, err := l.Execute(&wire.Payload{Readings: l.Readings(timeMs), Decrees: [][]byte{l.Decree(proposal)}})
	return err
}
