package main

import (
	"crypto"
	"crypto/ed25519"
	"encoding/asn1"
	"errors"
	"io"
	"os"
	"sync"

	"github.com/miekg/pkcs11"
	"github.com/miekg/pkcs11/p11"
)

const mechanismEdDSA = 0x1057 // CKM_EDDSA

// token holds the one session that all keys share. A p11.Session may be used from many goroutines.
var token struct {
	sync.Mutex
	session p11.Session
}

// login opens the first token.
func login() (p11.Session, error) {
	module, err := p11.OpenModule(os.Getenv("PKCS11_MODULE"))
	if err != nil {
		return nil, err
	}
	slots, err := module.Slots()
	if err != nil || len(slots) == 0 {
		return nil, errors.Join(errors.New("found no token"), err)
	}
	session, err := slots[0].OpenWriteSession()
	if err != nil {
		return nil, err
	}
	err = session.Login(os.Getenv("PKCS11_PIN"))
	if err != nil && !errors.Is(err, pkcs11.Error(pkcs11.CKR_USER_ALREADY_LOGGED_IN)) {
		return nil, errors.Join(err, session.Close())
	}
	return session, nil
}

type tokenKey struct {
	private p11.Object
	public  ed25519.PublicKey
}

// openKey is called again when a key has failed to sign. The token may have restarted and forgotten the session, so it tries a
// new one.
func openKey(label string) (_ crypto.Signer, err error) {
	token.Lock()
	defer token.Unlock()
	if token.session != nil {
		if key, err := findKey(token.session, label); err == nil {
			return key, nil
		}
		_ = token.session.Close() // The token may not know it.
	}
	if token.session, err = login(); err != nil {
		return nil, err
	}
	return findKey(token.session, label)
}

func findKey(session p11.Session, label string) (crypto.Signer, error) {
	find := func(class uint) (p11.Object, error) {
		return session.FindObject([]*pkcs11.Attribute{
			pkcs11.NewAttribute(pkcs11.CKA_CLASS, class), pkcs11.NewAttribute(pkcs11.CKA_LABEL, label),
		})
	}
	private, privateErr := find(pkcs11.CKO_PRIVATE_KEY)
	public, publicErr := find(pkcs11.CKO_PUBLIC_KEY)
	if err := errors.Join(privateErr, publicErr); err != nil {
		return nil, err
	}
	encoded, err := public.Attribute(pkcs11.CKA_EC_POINT)
	if err != nil {
		return nil, err
	}
	var point []byte
	if _, err := asn1.Unmarshal(encoded, &point); err != nil || len(point) != ed25519.PublicKeySize {
		return nil, errors.New("it is not an Ed25519 key")
	}
	return tokenKey{private, point}, nil
}

func (k tokenKey) Public() crypto.PublicKey { return k.public }

func (k tokenKey) Sign(_ io.Reader, message []byte, _ crypto.SignerOpts) ([]byte, error) {
	return p11.PrivateKey(k.private).Sign(*pkcs11.NewMechanism(mechanismEdDSA, nil), message)
}

// Destroy is called when a validator has handed its seat over.
func (k tokenKey) Destroy() error { return k.private.Destroy() }
