package wire

// Parts returns a proposal for each change that this one makes.
func (p *Proposal) Parts() []*Proposal {
	if changes := p.GetChanges(); changes != nil {
		return changes.Parts
	}
	return []*Proposal{p}
}

// StaysOpen reports whether other proposals may be enacted before this one.
func (p *Proposal) StaysOpen() bool { return p.GetExpiresMs() != 0 }
