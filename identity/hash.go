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
	// Small parts are gathered on the stack, since each write to a hash costs about as much as a block of input.
	hash := sha256.New()
	gathered := append(binary.BigEndian.AppendUint32(make([]byte, 0, 512), uint32(len(domain))), domain...)
	for _, part := range parts {
		if gathered = binary.BigEndian.AppendUint32(gathered, uint32(len(part))); len(gathered)+len(part) <= cap(gathered) {
			gathered = append(gathered, part...)
			continue
		}
		hash.Write(gathered)
		hash.Write(part)
		gathered = gathered[:0]
	}
	hash.Write(gathered)
	var digest Digest
	hash.Sum(digest[:0])
	return digest
}
