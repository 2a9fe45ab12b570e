package config

import (
	"bytes"
	"crypto"
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"harbourline.example/calltree/identity"
	"harbourline.example/calltree/internal/protocol/certify"
)

// keyPatience is how long a key may go on failing before it counts as lost to this process.
const keyPatience = 10 * time.Second

// reopeningKey is a key in a vault, which is opened again whenever it fails. An HSM forgets its sessions when it restarts.
// A vault may log in only once, so that nothing but a new process helps. Errors therefore say when the patience has run out.
type reopeningKey struct {
	public crypto.PublicKey
	open   func() (crypto.Signer, error)

	mu           sync.Mutex
	current      *Key
	failingSince time.Time
}

func (k *reopeningKey) Public() crypto.PublicKey { return k.public }

func (k *reopeningKey) Sign(random io.Reader, message []byte, options crypto.SignerOpts) ([]byte, error) {
	k.mu.Lock()
	key := k.current
	k.mu.Unlock()
	signature, err := key.Sign(random, message, options)
	if err != nil {
		if fresh, shut := k.replace(key); shut != nil {
			err = fmt.Errorf("%w; %w", err, shut)
		} else {
			signature, err = fresh.Sign(random, message, options)
		}
	}
	return signature, k.note(err)
}

// replace opens the key again, unless another goroutine has done so since it failed.
func (k *reopeningKey) replace(failed *Key) (*Key, error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if k.current != failed {
		return k.current, nil
	}
	fresh, err := k.open()
	if err != nil {
		return nil, err
	}
	was, _ := identity.PublicKey(k)
	if is, _ := identity.PublicKey(fresh); !bytes.Equal(is, was) {
		return nil, errors.New("its reference now names another key")
	}
	k.current = &Key{Signer: fresh}
	return k.current, nil
}

func (k *reopeningKey) note(err error) error {
	k.mu.Lock()
	defer k.mu.Unlock()
	switch {
	case err == nil:
		k.failingSince = time.Time{}
	case k.failingSince.IsZero():
		k.failingSince = time.Now()
	case time.Since(k.failingSince) >= keyPatience:
		return fmt.Errorf("%w: %w", certify.ErrKeyLost, err)
	}
	return err
}
