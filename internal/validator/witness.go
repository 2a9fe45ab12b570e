package validator

import (
	"harbourline.example/calltree/internal/validator/blockpath"
	"harbourline.example/calltree/wire"
)

// witness implements mesh.Witness. It knows nothing while the node has no replica.
type witness struct{ node *node }

func (w witness) look(read func(*blockpath.Machine)) {
	if r := w.node.current.Load(); r != nil {
		r.driver.Look(read)
	}
}

func (w witness) Current() (current bool) {
	w.look(func(m *blockpath.Machine) { current = m.Current() })
	return current
}

func (w witness) LatestOf(ledger string) (latest *wire.Certificate) {
	w.look(func(m *blockpath.Machine) { latest = m.LatestOf(ledger) })
	return latest
}

func (w witness) HandoverOf(ledger string, epoch uint64) (handover *wire.Certificate) {
	w.look(func(m *blockpath.Machine) { handover = m.HandoverOf(ledger, epoch) })
	return handover
}

func (w witness) Shown(ledger string, seen *wire.Certificate) {
	if r := w.node.current.Load(); r != nil {
		r.driver.Shown(ledger, seen)
	}
}
