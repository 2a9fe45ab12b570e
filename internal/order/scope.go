package order

import "slices"

// Scope is what an engine's signatures are bound to, beside the ledger and the epoch: the consortium, and the latest cut.
// Blocks that were ordered after a rival cut, by the same keys and in the same epoch, then count for nothing.
func (c *Config) Scope() []byte { return slices.Concat(c.Consortium, c.Cut) }
