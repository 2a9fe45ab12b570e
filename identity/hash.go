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

const (
	lengthBytes   = 4
	gatheredBytes = 384
)

// Hash is the SHA-256 of the domain and the parts, each preceded by its length as four big-endian bytes. A digest made
// for one purpose therefore never stands for another.
func Hash(domain string, parts ...[]byte) Digest {
	size := lengthBytes + len(domain)
	for _, part := range parts {
		size += lengthBytes + len(part)
	}
	// Each write to a hash costs about as much as a block of input, so a small input is gathered on the stack.
	if size <= gatheredBytes {
		input := append(binary.BigEndian.AppendUint32(make([]byte, 0, gatheredBytes), uint32(len(domain))), domain...)
		for _, part := range parts {
			input = append(binary.BigEndian.AppendUint32(input, uint32(len(part))), part...)
		}
		return sha256.Sum256(input)
	}
	hash := sha256.New()
	var length [lengthBytes]byte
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
