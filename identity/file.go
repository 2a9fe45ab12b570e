package identity

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"fmt"
	"io"
	"os"

	"harbourline.example/calltree/internal/durable"
)

const (
	privateKeyLabel = "PRIVATE KEY"
	keyFileBytes    = 16 << 10
	ownerOnly       = 0o600
)

// GenerateKey returns a new Ed25519 key.
func GenerateKey() ed25519.PrivateKey {
	var seed [ed25519.SeedSize]byte
	rand.Read(seed[:])
	return ed25519.NewKeyFromSeed(seed[:])
}

// WriteKey saves a private key as PKCS #8 with WriteSecret.
func WriteKey(path string, key crypto.Signer) error {
	der, err := x509.MarshalPKCS8PrivateKey(key)
	if err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return WriteSecret(path, privateKeyLabel, der)
}

// ReadKey loads an Ed25519 or P-256 private key from a PKCS #8 file, such as `openssl genpkey` writes.
func ReadKey(path string) (crypto.Signer, error) {
	der, err := ReadSecret(path, privateKeyLabel)
	if err != nil {
		return nil, err
	}
	key, err := x509.ParsePKCS8PrivateKey(der)
	if err != nil {
		return nil, fmt.Errorf("%s is not a PKCS #8 private key: %w", path, err)
	}
	signer, ok := key.(crypto.Signer)
	if !ok {
		return nil, fmt.Errorf("%s holds a key that cannot sign", path)
	}
	if _, err := PublicKey(signer); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return signer, nil
}

// WriteSecret saves one PEM block in a new file that only its owner can read. It never overwrites a file.
func WriteSecret(path, label string, secret []byte) error {
	return durable.WriteNew(path, pem.EncodeToMemory(&pem.Block{Type: label, Bytes: secret}), ownerOnly)
}

// ReadSecret loads the PEM block that WriteSecret saved. It refuses a file that other users can read.
func ReadSecret(path, label string) ([]byte, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, keyFileBytes))
	if err != nil {
		return nil, err
	}
	block, _ := pem.Decode(bytes.TrimPrefix(text, []byte("\ufeff")))
	if block == nil || block.Type != label {
		return nil, fmt.Errorf("%s is not a PEM file that begins with -----BEGIN %s-----", path, label)
	}
	if err := CheckPrivate(path); err != nil {
		return nil, err
	}
	return block.Bytes, nil
}
