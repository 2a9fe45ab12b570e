package blockpath

// LeaderOf returns the seat that leads another ledger, or -1 if too few of its seats have named one.
func (m *Machine) LeaderOf(ledger string) int {
	if p := m.carrier.peer(ledger); p != nil {
		return p.out.leader
	}
	return -1
}

// Resign has a leader ask its followers for another.
func (m *Machine) Resign() {
	if m.leads() {
		m.judge.complain(resigning)
	}
}
