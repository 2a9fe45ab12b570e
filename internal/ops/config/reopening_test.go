package config

import (
	"crypto"
	"errors"
	"io"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
)

// sessionKey signs until its token has restarted.
type sessionKey struct {
	crypto.Signer
	openedAfter int
	restarts    *int
}

func (k sessionKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	if k.openedAfter != *k.restarts {
		return nil, errors.New("no such session")
	}
	return k.Signer.Sign(random, message, options)
}

func TestAKeyInAVaultIsOpenedAgainAndGivenUpOnlyIfThatNeverHelps(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var kept crypto.Signer = identity.GenerateKey()
		restarts, logsInOnce, file := 0, false, filepath.Join(t.TempDir(), "node.key")
		vault := Vault(func(string) (crypto.Signer, error) {
			if logsInOnce {
				return sessionKey{kept, 0, &restarts}, nil
			}
			return sessionKey{kept, restarts, &restarts}, nil
		})
		written := Key{kept, "node"}.write(file)
		key, err := vault.read(file)
		if err = errors.Join(written, err); err != nil {
			t.Fatal(err)
		}
		sign := func() error {
			_, err := identity.Sign(key, identity.Digest{})
			return err
		}
		for range 2 {
			restarts, logsInOnce = restarts+1, true
			if err := sign(); err == nil || errors.Is(err, certify.ErrKeyLost) {
				t.Fatal("its first failure is", err)
			}
			time.Sleep(keyPatience)
			if err := sign(); !errors.Is(err, certify.ErrKeyLost) {
				t.Fatal("a lasting failure is", err)
			}
			logsInOnce = false
			if err := sign(); err != nil {
				t.Fatal("a new session does not help:", err)
			}
		}
		restarts, kept = restarts+1, identity.GenerateKey()
		wantError(t, sign(), "another key")
	})
}
