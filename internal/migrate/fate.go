package migrate

import "harbourline.example/calltree/internal/ledger"

// Read shows the ledger in the present format to a function that only reads it.
func (l *Ledger) Read(look func(*ledger.Ledger)) { look(l.inspected()) }
