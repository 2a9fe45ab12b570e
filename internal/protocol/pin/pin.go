// Package pin sets up TLS in which a validator is known by its node key, with no certificate authority.
package pin

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"errors"
	"fmt"
	"time"
)

// Certificate wraps a node key in a self-signed certificate. Only the key in it means anything.
func Certificate(key crypto.Signer) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:  pkix.Name{CommonName: "calltree"}, // Java refuses to parse a certificate with no issuer.
		DNSNames: []string{"calltree"},
		NotAfter: time.Date(9999, time.December, 31, 23, 59, 59, 0, time.UTC),
	}
	der, err := x509.CreateCertificate(rand.Reader, template, template, key.Public(), key)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("make a TLS certificate: %w", err)
	}
	return tls.Certificate{Certificate: [][]byte{der}, PrivateKey: key}, nil
}

// Client returns a configuration that talks only to the holder of one node key.
func Client(nodeKey []byte) *tls.Config {
	return &tls.Config{
		MinVersion:         tls.VersionTLS13,
		InsecureSkipVerify: true, // The pinned key takes the place of a chain and a host name.
		VerifyConnection: func(state tls.ConnectionState) error {
			key, err := Key(state)
			if err == nil && !bytes.Equal(key, nodeKey) {
				return fmt.Errorf("the server has node key %x, not %x", []byte(key), nodeKey)
			}
			return err
		},
	}
}

// Key returns the node key that the other end presented.
func Key(state tls.ConnectionState) (ed25519.PublicKey, error) {
	if len(state.PeerCertificates) > 0 {
		if key, ok := state.PeerCertificates[0].PublicKey.(ed25519.PublicKey); ok {
			return key, nil
		}
	}
	return nil, errors.New("the other end presented no Ed25519 node key")
}
