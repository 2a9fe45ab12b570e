package validator

import (
	"bytes"

	"harbourline.example/calltree/internal/protocol/limits"
	"harbourline.example/calltree/internal/validator/mesh"
)

// speaks returns the newest format of the binary that runs a validator of this ledger, or 0 if there is no link to it.
func (n *node) speaks(nodeKey []byte) uint32 {
	if bytes.Equal(nodeKey, n.self[:]) {
		return limits.Format
	}
	return n.mesh.Speaks(n.ledgerName, mesh.Key(nodeKey))
}
