package main

import (
	"crypto"
	"crypto/ed25519"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// The test needs Debian's softhsm2 and opensc.
func TestAKeyInSoftHSMSignsUntilItIsDestroyed(t *testing.T) {
	settings := filepath.Join(t.TempDir(), "softhsm2.conf")
	if err := os.WriteFile(settings, []byte("directories.tokendir = "+t.TempDir()), 0o600); err != nil {
		t.Fatal(err)
	}
	t.Setenv("SOFTHSM2_CONF", settings)
	t.Setenv("PKCS11_MODULE", "/usr/lib/softhsm/libsofthsm2.so")
	t.Setenv("PKCS11_PIN", "1234")
	output, err := exec.Command("sh", "-ec", `
		softhsm2-util --init-token --free --label test --so-pin 5678 --pin $PKCS11_PIN
		pkcs11-tool --module $PKCS11_MODULE --pin $PKCS11_PIN --keypairgen --key-type EC:edwards25519 --label node`).CombinedOutput()
	if err != nil {
		t.Fatalf("%v: %s", err, output)
	}

	key, err := openKey("node")
	if err != nil {
		t.Fatal(err)
	}
	if err := token.session.Close(); err != nil { // As when the token restarts.
		t.Fatal(err)
	}
	if key, err = openKey("node"); err != nil {
		t.Fatal(err)
	}
	message := []byte("a block")
	signature, err := key.Sign(nil, message, crypto.Hash(0))
	if err != nil || !ed25519.Verify(key.Public().(ed25519.PublicKey), message, signature) {
		t.Fatalf("the signature is wrong: %v", err)
	}
	if err := key.(tokenKey).Destroy(); err != nil {
		t.Fatal(err)
	}
	if _, err := openKey("node"); err == nil {
		t.Error("the key is still in the token")
	}
}
