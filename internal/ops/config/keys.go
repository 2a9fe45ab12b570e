package config

import (
	"bytes"
	"crypto"
	"crypto/ed25519"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/durable"
)

const referenceLabel = "CALLTREE KEY REFERENCE"

// Vault opens a key that is kept elsewhere, such as in an HSM, and of which a key file holds only a reference.
// It is nil in a program that knows only plain key files.
type Vault func(reference string) (crypto.Signer, error)

// Key is a private key on its way to a key file.
type Key struct {
	crypto.Signer
	// reference is what the file holds, if not the key itself.
	reference string
}

// Open returns the key that a reference names.
func (open Vault) Open(reference string) (Key, error) {
	if open == nil {
		return Key{}, fmt.Errorf("this program was built with no way to open the key %.200q", reference)
	}
	signer, err := open(reference)
	if err != nil {
		return Key{}, fmt.Errorf("opening the key %.200q: %w", reference, err)
	}
	return Key{signer, reference}, nil
}

func (k Key) write(path string) error {
	if k.reference != "" {
		return identity.WriteSecret(path, referenceLabel, []byte(k.reference))
	}
	return identity.WriteKey(path, k.Signer)
}

func holdsReference(path string) bool {
	text, _ := os.ReadFile(path) // Whoever goes on to read it says why that fails.
	return bytes.Contains(text, []byte(referenceLabel))
}

func (open Vault) read(path string) (crypto.Signer, error) {
	if !holdsReference(path) {
		return identity.ReadKey(path)
	}
	key, err := open.named(path)
	if _, inMemory := key.(ed25519.PrivateKey); inMemory || err != nil {
		return key, err
	}
	again := func() (crypto.Signer, error) { return open.named(path) }
	return &reopeningKey{public: key.Public(), open: again, current: &Key{Signer: key}}, nil
}

// named opens the key whose reference a file holds.
func (open Vault) named(path string) (crypto.Signer, error) {
	reference, err := identity.ReadSecret(path, referenceLabel)
	if err != nil {
		return nil, err
	}
	key, err := open.Open(string(reference))
	return key.Signer, err
}

// erase destroys the key of a file, if it is still there. The file of a key that cannot be destroyed is kept.
func (open Vault) erase(path string) error {
	if holdsReference(path) {
		key, err := open.named(path)
		if err != nil {
			return err
		}
		destroyer, ok := key.(interface{ Destroy() error })
		if !ok {
			return fmt.Errorf("the key that %s names is retired, and this program cannot destroy it: do so by hand", path)
		}
		if err := destroyer.Destroy(); err != nil {
			return err
		}
	}
	_ = os.Chmod(path, 0o600) // Keys are often read-only. If the mode cannot be changed, it may still allow writing.
	file, err := os.OpenFile(path, os.O_WRONLY, 0)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil {
		return err
	}
	const moreThanAnyKey = 4096
	_, err = file.Write(make([]byte, moreThanAnyKey))
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := os.Remove(path); errors.Is(err, fs.ErrPermission) {
		return nil // The folder is read-only, and the file holds nothing now.
	} else if err != nil {
		return err
	}
	return durable.SyncDir(filepath.Dir(path))
}

// erased reports whether a key's file is gone, or has been overwritten.
func erased(path string) bool {
	contents, err := os.ReadFile(path)
	return errors.Is(err, fs.ErrNotExist) || err == nil && !slices.ContainsFunc(contents, func(b byte) bool { return b != 0 })
}
