// Package identity is how members and validators sign: one way to hash, one rule for verifying, and key files.
//
// A key is Ed25519 or P-256, behind a crypto.Signer so that it can live in an HSM. What it signs is always a Digest.
package identity

import (
	"crypto/sha256"
	"encoding/binary"
)

// Digest is a SHA-256 hash.
type Digest = [32]byte

// Hash is the SHA-256 of the domain and the parts, each preceded by its length as four big-endian bytes. A digest made
// for one purpose therefore never stands for another.
func Hash(domain string, parts ...[]byte) Digest {
	hash := sha256.New()
	var length [4]byte
	write := func(part []byte) {
		hash.Write(binary.BigEndian.AppendUint32(length[:0], uint32(len(part))))
		hash.Write(part)
	}
	write([]byte(domain))
	for _, part := range parts {
		write(part)
	}
	var digest Digest
	hash.Sum(digest[:0])
	return digest
}
