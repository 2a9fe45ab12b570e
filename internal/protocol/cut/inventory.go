package cut

import (
	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/wire"
)

// Confirm returns the change that reopens a ledger with exactly this inventory.
func Confirm(inventory *wire.Inventory) *wire.Reopening {
	var parts [][]byte
	for _, list := range [][]string{inventory.Grants, inventory.Held, inventory.Unheard} {
		for _, line := range list {
			parts = append(parts, []byte(line))
		}
		parts = append(parts, nil) // No line is empty.
	}
	digest := identity.Hash("calltree inventory", parts...)
	return &wire.Reopening{Digest: digest[:], Guess: len(inventory.Unheard) > 0}
}
