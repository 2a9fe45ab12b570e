// Package sealed hides what a dry run would hold on one ledger from the other ledgers that its trace passes through.
//
// A box is an ephemeral X25519 public key, followed by AES-256-GCM under a key that is used once. What is encrypted is a
// length in four bytes, the message, and zeros up to a multiple of 64 bytes.
package sealed

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/ecdh"
	"encoding/binary"
	"errors"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/limits"
)

const (
	lengthBytes  = 4
	paddingBytes = 64
)

// Secret is an X25519 private key.
type Secret = [limits.SealingKeyBytes]byte

var errMalformed = errors.New("the sealed box is malformed")

// PublicKey returns the key to seal to.
func PublicKey(secret Secret) []byte { return privateKey(secret).PublicKey().Bytes() }

// Seal returns a box that only the secret of a public key opens. The ephemeral secret must never be used again.
func Seal(public []byte, ephemeral Secret, message []byte) ([]byte, error) {
	sender := privateKey(ephemeral)
	box := sender.PublicKey().Bytes()
	aead, err := agree(sender, public, box, public)
	if err != nil {
		return nil, err
	}
	padded := make([]byte, (lengthBytes+len(message)+paddingBytes-1)/paddingBytes*paddingBytes)
	binary.BigEndian.PutUint32(padded, uint32(len(message)))
	copy(padded[lengthBytes:], message)
	return aead.Seal(box, make([]byte, aead.NonceSize()), padded, nil), nil
}

// Open returns the message in a box.
func Open(secret Secret, box []byte) ([]byte, error) {
	if len(box) < limits.SealingKeyBytes {
		return nil, errMalformed
	}
	receiver, sender := privateKey(secret), box[:limits.SealingKeyBytes]
	aead, err := agree(receiver, sender, sender, receiver.PublicKey().Bytes())
	if err != nil {
		return nil, err
	}
	padded, err := aead.Open(nil, make([]byte, aead.NonceSize()), box[len(sender):], nil)
	if err != nil {
		return nil, err
	}
	if len(padded) < lengthBytes || uint64(binary.BigEndian.Uint32(padded)) > uint64(len(padded)-lengthBytes) {
		return nil, errMalformed
	}
	return padded[lengthBytes:][:binary.BigEndian.Uint32(padded)], nil
}

func privateKey(secret Secret) *ecdh.PrivateKey {
	key, _ := ecdh.X25519().NewPrivateKey(secret[:]) // Any 32 bytes are a key.
	return key
}

func agree(own *ecdh.PrivateKey, other, sender, receiver []byte) (cipher.AEAD, error) {
	peer, err := ecdh.X25519().NewPublicKey(other)
	if err != nil {
		return nil, err
	}
	shared, err := own.ECDH(peer)
	if err != nil {
		return nil, err
	}
	key := identity.Hash("calltree/v1/sealed", shared, sender, receiver)
	block, err := aes.NewCipher(key[:])
	if err != nil {
		return nil, err
	}
	return cipher.NewGCM(block)
}
