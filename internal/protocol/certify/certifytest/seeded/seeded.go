// Package seeded makes repeatable Ed25519 keys for tests. Unlike certifytest, it needs no cgo.
package seeded

import (
	"crypto/ed25519"

	"harbourline.example/calltree/identity"
)

// Key returns the key that a name always gives.
func Key(name string) ed25519.PrivateKey {
	seed := identity.Hash("certifytest/ed25519", []byte(name))
	return ed25519.NewKeyFromSeed(seed[:])
}
