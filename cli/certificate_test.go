package cli

import (
	"bytes"
	"crypto/ed25519"
	"crypto/rand"
	"crypto/x509"
	"encoding/pem"
	"os"
	"path/filepath"
	"testing"
	"time"
)

func TestARenewedCertificateIsServedOnceItHasItsKey(t *testing.T) {
	r := &renewable{certificateFile: filepath.Join(t.TempDir(), "crt"), keyFile: filepath.Join(t.TempDir(), "key")}
	save := func(path, kind string, der []byte, err error) {
		if err != nil || os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: kind, Bytes: der}), 0o600) != nil {
			t.Fatal(path, err)
		}
	}
	serves := func(want []byte) bool {
		r.readAt = time.Time{}
		pair, err := r.get(nil)
		return err == nil && bytes.Equal(pair.Certificate[0], want)
	}
	var last []byte
	for range 2 {
		public, private, _ := ed25519.GenerateKey(nil)
		next, err := x509.CreateCertificate(rand.Reader, new(x509.Certificate), new(x509.Certificate), public, private)
		save(r.certificateFile, "CERTIFICATE", next, err)
		if last != nil && !serves(last) {
			t.Error("the old certificate is dropped before the new one has its key")
		}
		key, err := x509.MarshalPKCS8PrivateKey(private)
		save(r.keyFile, "PRIVATE KEY", key, err)
		if !serves(next) {
			t.Error("the new certificate is not served")
		}
		last = next
	}
}
