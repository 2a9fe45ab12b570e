package migrate

import "harbourline.example/calltree/wire"

// Fate says what became of a tree on this ledger.
func (l *Ledger) Fate(root string, serial uint64) *wire.FateResponse {
	return l.inspected().Fate(root, serial)
}
