package pin_test

import (
	"crypto/ed25519"
	"crypto/x509"
	"testing"

	"harbourline.example/calltree/internal/protocol/pin"
)

// RFC 5280 requires an issuer, and Java will not parse a certificate without one.
func TestACertificateNamesItsIssuer(t *testing.T) {
	certificate, err := pin.Certificate(ed25519.NewKeyFromSeed(make([]byte, ed25519.SeedSize)))
	if err != nil {
		t.Fatal(err)
	}
	parsed, err := x509.ParseCertificate(certificate.Certificate[0])
	if err != nil || parsed.Issuer.String() == "" {
		t.Fatalf("no issuer: %v", err)
	}
}
